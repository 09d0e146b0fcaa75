"""A killed writer shares its open file description with a process that survives."""
import os
import subprocess
import sys
import time

import pytest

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
