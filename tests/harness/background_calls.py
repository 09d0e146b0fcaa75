"""Runs the other side of a race."""
import concurrent.futures
import contextlib
import itertools
import threading


@contextlib.contextmanager
def repeat_in_background(function):
    """Calls `function` with 0, 1, 2 and so on until the block ends."""
    is_finished = threading.Event()

    def repeat_function():
        for index in itertools.takewhile(lambda _: not is_finished.is_set(), itertools.count()):
            function(index)

    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        future = executor.submit(repeat_function)
        try:
            yield
        finally:
            is_finished.set()
        future.result()
