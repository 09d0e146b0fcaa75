"""A killed writer shares its open file description with a process that survives."""
import errno
import os
import subprocess
import sys
import time

import pytest

from local_cluster import pause_processes
from mount_support import LIBC

FILE_BYTES = 64 << 20
WRITER_SCRIPT = """
import os, signal, sys
if sys.argv[2] == "True":
    signal.signal(signal.SIGTERM, lambda *_: os._exit(0))
print(flush=True)
for _ in range(10_000):
    os.write(int(sys.argv[1]), b"x" * 5000)
"""


@pytest.mark.parametrize("handles_signal", [False, True])
def test_bytes_below_the_position_of_a_killed_writer_are_stored(directories, handles_signal):
    gaps = []
    for name in map(str, range(20)):
        with open(directories[0] / name, "wb", buffering=0) as file:
            file.truncate(FILE_BYTES)
            command = [sys.executable, "-Sc", WRITER_SCRIPT, str(file.fileno()), str(handles_signal)]
            with subprocess.Popen(command, stdout=subprocess.PIPE, pass_fds=[file.fileno()]) as writer:
                assert writer.stdout.readline() == b"\n"
                time.sleep(0.03)
                writer.terminate()
            file.write(b"x" * 100)
            os.fsync(file.fileno())
            position = file.tell()
        with open(directories[1] / name, "rb") as file:
            content = file.read(position)
        if 0 in content:
            gaps.append((content.index(0), content.count(0), position))
    assert gaps == []


@pytest.mark.native_only
@pytest.mark.parametrize("outage_seconds", [2, 6])
def test_killed_write_that_waits_for_buffer_space_leaves_no_unreported_gap(start_cluster, outage_seconds):
    def start_writer(output, length):
        script = f"import os; print(file=os.sys.stderr); os.read(0, 1); os.write(1, b'x' * {length}); os.read(0, 1)"
        process = subprocess.Popen([sys.executable, "-Sc", script], bufsize=0, stdin=subprocess.PIPE, stdout=output,
                                   stderr=subprocess.PIPE)
        assert process.stderr.readline() == b"\n"
        return process

    cluster = start_cluster(1, 2)
    descriptors = [os.open(cluster.get_mount(0) / str(index), os.O_WRONLY | os.O_CREAT) for index in range(6)]
    shared = descriptors[0]
    os.ftruncate(shared, 1 << 20)
    os.write(shared, b"header")
    writers = [start_writer(descriptor, 10_000 if descriptor == shared else 60 << 20) for descriptor in descriptors]
    with pause_processes(cluster.get_server_pid(0)):
        for writer in writers[1:]:
            writer.stdin.write(b"\n")
        time.sleep(3)  # They fill the mount's write buffer.
        writers[0].stdin.write(b"\n")
        time.sleep(0.5)
        writers[0].kill()
        time.sleep(outage_seconds)
    for writer in writers:
        writer.communicate(timeout=120)
    try:
        os.write(shared, b"trailer")
        os.fsync(shared)
    except OSError as error:
        assert error.errno == errno.EIO
    else:
        assert (cluster.get_mount(1) / "0").read_bytes()[:os.lseek(shared, 0, os.SEEK_CUR)].count(0) == 0
    finally:
        for descriptor in descriptors:
            LIBC.close(descriptor)


def test_position_after_a_killed_appender_is_the_end_of_the_file(directories):
    for name in map(str, range(30)):
        with open(directories[0] / name, "a+b", buffering=0) as file:
            command = [sys.executable, "-Sc", WRITER_SCRIPT, str(file.fileno()), "False"]
            with subprocess.Popen(command, stdout=subprocess.PIPE, pass_fds=[file.fileno()]) as writer:
                assert writer.stdout.readline() == b"\n"
                time.sleep(0.03)
                writer.terminate()
            file.write(b"record")
            assert os.pread(file.fileno(), 6, file.tell() - 6) == b"record"
