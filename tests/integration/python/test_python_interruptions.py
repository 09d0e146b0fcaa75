"""Python files and copies that an outage, a signal handler or another thread interrupts."""
import contextlib
import importlib
import itertools
import sys

import fsspec
import pytest

from local_cluster import import_hlfs

hlfs = import_hlfs()
importlib.import_module("hlfs.filesystem")


@contextlib.contextmanager
def call_at_python_returns(callback):
    """Calls `callback` whenever a function of the package returns. A signal handler or another thread can run there."""
    def handle_event(frame, event, argument):
        if event == "return" and frame.f_globals.get("__package__") == "hlfs":
            callback()

    sys.setprofile(handle_event)
    try:
        yield
    finally:
        sys.setprofile(None)


@pytest.mark.parametrize("mode", ["wb", "ab"])
def test_lost_write_fails_every_later_flush(start_cluster, mode):
    cluster = start_cluster(1)
    with hlfs.Client(cluster.client_config, timeout=5) as client:
        file = client.open("/result", mode)
        cluster.stop()
        file.write(b"lost")
        with pytest.raises(OSError):
            file.flush()
        cluster.start()
        for method in (file.flush, file.flush, file.close):
            with pytest.raises(OSError):
                method()


def test_exception_in_any_python_frame_keeps_the_offsets(shared_cluster):
    original = bytes(range(256)) * 2000
    with hlfs.Client(shared_cluster.client_config) as client:
        for return_index in itertools.count():
            return_indexes = itertools.count()

            def raise_interruption():
                if next(return_indexes) == return_index:
                    raise KeyboardInterrupt

            client.write_bytes("/table", original)
            with client.open("/table", "r+b") as file:
                file.seek(300_000)
                file.read(10)
                file.write(b"record")
                with contextlib.suppress(KeyboardInterrupt), call_at_python_returns(raise_interruption):
                    file.seek(1000)
                    file.read(10)
                    file.read()
                for offset in (2000, 2100):
                    file.seek(offset)
                    assert file.read(10) == original[offset:offset + 10], return_index
            assert client.read_bytes("/table") == original[:300_010] + b"record" + original[300_016:], return_index
            if next(return_indexes) <= return_index:
                break
    assert return_index > 5


def test_exclusive_copy_starts_no_transaction_for_other_threads(shared_cluster, tmp_path):
    filesystem = fsspec.filesystem("hlfs", config=str(shared_cluster.client_config))
    (tmp_path / "source").write_text("copied")
    missing_paths, indexes = [], itertools.count()

    def write_other_file():
        path = f"/other{next(indexes)}"
        filesystem.pipe_file(path, b"written")
        if not filesystem.client.exists(path):
            missing_paths.append(path)

    with call_at_python_returns(write_other_file):
        filesystem.put_file(str(tmp_path / "source"), "/exclusive", mode="create")
    assert next(indexes) > 0 and missing_paths == []
    assert filesystem.cat_file("/exclusive") == b"copied"


def test_copy_in_a_failed_nested_block_leaves_the_transaction(shared_cluster, tmp_path):
    filesystem = fsspec.filesystem("hlfs", config=str(shared_cluster.client_config))
    (tmp_path / "source").write_text("copied")
    filesystem.mkdir("/nested")
    with filesystem.transaction:
        filesystem.pipe_file("/nested/before", b"")
        with contextlib.suppress(KeyError), filesystem.transaction:
            filesystem.put_file(str(tmp_path / "source"), "/nested/discarded")
            raise KeyError
        filesystem.pipe_file("/nested/after", b"")
    assert sorted(filesystem.client.listdir("/nested")) == ["after", "before"]
