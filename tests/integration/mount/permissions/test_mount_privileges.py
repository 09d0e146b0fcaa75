"""The mount's permission checks have the results of the kernel's, under this machine's fs.protected_* settings."""
import json
import os
import pathlib
import stat
import subprocess
import sys

import pytest

import permission_probe
from test_mount_permissions import OTHER, OWNER, PROJECT_GROUP

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="switching users requires root")

DIRECTORY_OWNER = 2003


def as_user(user_id, capability=None):
    capabilities = [f"--inh-caps=+{capability}", f"--ambient-caps=+{capability}"] if capability else []
    return ["setpriv", f"--reuid={user_id}", f"--regid={user_id}", "--clear-groups", *capabilities]


CALLERS = {
    "owner": as_user(OWNER),
    "other": as_user(OTHER),
    **{name: as_user(OTHER, name) for name in ("dac_read_search", "dac_override", "fowner", "chown")},
    "fsetid": as_user(OWNER, "fsetid"),
    "setuid_root": ["setpriv", f"--ruid={OTHER}"],
    "root_without_capabilities": ["setpriv", "--bounding-set=-all"],
    "root_in_user_namespace": ["unshare", "--map-root-user"],
    "owner_in_user_namespace": ["setpriv", f"--reuid={OWNER}", f"--regid={PROJECT_GROUP}", "--clear-groups",
                                "unshare", "--map-root-user"],
}
# The call, the mode of its directory and the mode of its file.
CASES = [(name, directory_mode, file_mode) for names, directory_mode, file_mode in [
    ("read write truncate access link chmod chown chgrp touch setxattr listxattr", 0o777, 0o000),
    ("write chgrp link touch utime", 0o777, 0o2666),
    ("write truncate chown link access", 0o777, 0o6777),
    ("search list chdir create unlink", 0o700, 0o666),
    ("create", 0o2777, 0o666),
    ("unlink rename label open_or_create open_or_create_fifo", 0o1777, 0o666),
    ("follow_symlink traverse_symlink read_symlink", 0o1777, 0o666),
    ("open_or_create", 0o1775, 0o666),
] for name in names.split()]


def create_case(directory, call_name, directory_mode, file_mode):
    directory.mkdir()
    path = directory / "file"
    if call_name.endswith("symlink"):
        path.symlink_to(".")
        os.lchown(path, OWNER, PROJECT_GROUP)
    else:
        os.mknod(path, stat.S_IFIFO if call_name.endswith("fifo") else stat.S_IFREG)
        os.chown(path, OWNER, PROJECT_GROUP)
        path.chmod(file_mode)
    if call_name == "listxattr":
        os.setxattr(path, "trusted.name", b"value")
    os.chown(directory, DIRECTORY_OWNER, PROJECT_GROUP)
    directory.chmod(directory_mode)


def run_probe(root, command):
    """Returns the outcome of each case, with the modes and owners that it has left."""
    root.chmod(0o755)
    for call_name, directory_mode, file_mode in CASES:
        create_case(root / f"{call_name}:{directory_mode:o}:{file_mode:o}", call_name, directory_mode, file_mode)
    script = pathlib.Path(permission_probe.__file__).read_text()  # The caller may have no access to the repository.
    outcomes = json.loads(subprocess.check_output([*command, sys.executable, "-c", script], cwd=root))
    return {name: (outcome, {path.name: (oct((status := path.lstat()).st_mode), status.st_uid, status.st_gid)
                             for path in (root / name).iterdir()}) for name, outcome in outcomes.items()}


@pytest.mark.parametrize("caller", CALLERS)
def test_calls_have_the_results_of_a_local_file_system(directories, tmp_path, caller):
    actual, expected = (run_probe(root, CALLERS[caller]) for root in (directories[0], tmp_path))
    assert len(expected) == len(CASES)
    assert not {name: (actual[name], outcome) for name, outcome in expected.items() if actual[name] != outcome}
