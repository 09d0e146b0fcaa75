"""A forked child reconnects although it has the process id of its parent."""
import sys

from fault_support import skip_unless_command_succeeds
from test_library_process import run_program  # noqa: F401

SCRIPT = """
import ctypes, hlfs, os, sys

CLONE_NEWPID = 0x20000000
client, parent_id = hlfs.Client(), os.getpid()
assert ctypes.CDLL(None).unshare(CLONE_NEWPID) == 0
if os.fork() == 0:
    assert os.getpid() == parent_id
    client.write_bytes(sys.argv[1], b"child")
    os._exit(0)
os._exit(os.wait()[1] != 0)
"""


def test_child_in_a_new_pid_namespace_reconnects(run_program):  # noqa: F811
    skip_unless_command_succeeds("unshare", "--pid", "--fork", "true")
    assert run_program("unshare", "--pid", "--fork", "--kill-child", sys.executable, "-B", "-c", SCRIPT) == "child"
