"""The kernel checks the current mode of an open file that another mount has changed and unlinked."""
import sys

import pytest

from mount_support import requires_fuse
from test_mount_isolation import AS_NOBODY, run_command
from test_mount_isolation import has_fusectl, require_namespaces, user_cluster, user_directory  # noqa: F401

CHECK_ACCESS = """
import os, sys
local, remote, old_mode, new_mode = sys.argv[1:]
descriptor = os.open(f"{local}/file", os.O_CREAT, int(old_mode, 8))
os.chmod(f"{remote}/file", int(new_mode, 8))
os.unlink(f"{remote}/file")
print(os.access(f"/proc/self/fd/{descriptor}", os.W_OK))
"""
CHECK_ACCESS_IN_CHILD = """
import os, subprocess, sys
local, remote = sys.argv[1:]
os.mknod(f"{local}/file", 0o644)
descriptor = os.open(f"{local}/file", os.O_PATH)
os.chmod(f"{remote}/file", 0o444)
os.unlink(f"{remote}/file")
print(subprocess.run(["test", "-w", f"/proc/{os.getpid()}/fd/{descriptor}"]).returncode)
"""


@requires_fuse
@pytest.mark.parametrize("old_mode, new_mode, is_writable", [("444", "644", True), ("644", "444", False)])
def test_user_mount_checks_the_mode_of_an_unlinked_file(user_cluster, old_mode, new_mode, is_writable):  # noqa: F811
    mounts = map(user_cluster.get_mount, range(2))
    output = run_command(*AS_NOBODY, sys.executable, "-c", CHECK_ACCESS, *mounts, old_mode, new_mode)
    assert output.decode().strip() == str(is_writable)


@requires_fuse
def test_other_process_gets_the_mode_of_an_unlinked_path_descriptor(user_cluster):  # noqa: F811
    mounts = map(user_cluster.get_mount, range(2))
    output = run_command(*AS_NOBODY, sys.executable, "-c", CHECK_ACCESS_IN_CHILD, *mounts)
    assert int(output) == 1
