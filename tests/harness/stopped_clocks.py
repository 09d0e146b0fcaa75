"""Pauses that stop the monotonic clocks of processes, as the pause of a virtual machine does."""
import contextlib
import pathlib
import struct
import time

import pytest

from local_cluster import HLFS_BINARY, pause_processes

PRELOAD_LIBRARY = pathlib.Path(HLFS_BINARY).with_name("libstopped_clocks.so")


def make_machine_pauser(directory):
    """Returns a context manager (*pids) that pauses processes together, and stops their clocks.

    They must have PRELOAD_LIBRARY, and `directory` as $HLFS_LOST_TIME_DIRECTORY.
    The kernel's timers, such as FUSE entry timeouts and TCP retransmissions, keep running.
    """
    @contextlib.contextmanager
    def pause_with_stopped_clocks(*pids):
        with pause_processes(*pids):
            start_time_ns = time.monotonic_ns()
            yield
            duration_ns = time.monotonic_ns() - start_time_ns
            for pid in pids:
                with open(directory / str(pid), "r+b") as file:
                    (lost_time_ns,) = struct.unpack("q", file.read())
                    file.seek(0)
                    file.write(struct.pack("q", lost_time_ns + duration_ns))

    assert PRELOAD_LIBRARY.exists()
    return pause_with_stopped_clocks


@pytest.fixture
def pause_machine(monkeypatch, tmp_path_factory):
    """Returns the result of make_machine_pauser for the processes of this test."""
    directory = tmp_path_factory.mktemp("lost-time")
    monkeypatch.setenv("HLFS_LOST_TIME_DIRECTORY", str(directory))
    monkeypatch.setenv("LD_PRELOAD", str(PRELOAD_LIBRARY), prepend=":")
    return make_machine_pauser(directory)
