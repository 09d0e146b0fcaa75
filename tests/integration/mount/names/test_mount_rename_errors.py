"""A rename fails with the error of a state that existed, although the kernel looks up its operands one by one."""
import concurrent.futures
import ctypes
import errno
import json
import os
import sys

import pytest

from known_issues import expect_failure
from mount_support import LIBC, requires_fuse
from test_mount_isolation import AS_NOBODY, mount_in_pid_namespace, run_command
from test_mount_isolation import has_fusectl, require_namespaces, user_cluster, user_directory  # noqa: F401

pytestmark = [requires_fuse, pytest.mark.native_only]

RENAME_NOREPLACE = 1

# Prints the distinct results of renames on the first mount. Their sources and targets never exist at the same time.
RACING_RENAMES = """
import concurrent.futures, ctypes, errno, json, os, sys, time
first, second, scenario = sys.argv[1:]
AT_FDCWD, RENAME_NOREPLACE, PR_SET_DUMPABLE = -100, 1, 4
libc = ctypes.CDLL(None, use_errno=True)
libc.prctl(PR_SET_DUMPABLE, scenario != "unreadable")

def rename_path(source, target):
    result = libc.renameat2(AT_FDCWD, source.encode(), AT_FDCWD, target.encode(), RENAME_NOREPLACE)
    return "success" if result == 0 else errno.errorcode[ctypes.get_errno()]

def change_remotely(source, target):
    if rename_path(source, target) == "success" and scenario == "round_trip":
        rename_path(target, source)

for name in ("queued", "running"):
    os.mkdir(f"{first}/{name}")
results = set()
with concurrent.futures.ThreadPoolExecutor(1) as executor:
    for index in range(400):
        source, target = f"queued/{index}", f"running/{index}" if index % 2 else f"queued/new-{index}"
        if scenario == "repeated_name":
            source, target = f"queued/{index}/{index}", f"running/{index}/{index}"
            for path in (source, target):
                os.mkdir(f"{first}/{os.path.dirname(path)}")
        (os.mkdir if scenario == "directory" else os.mknod)(f"{first}/{source}")
        change = executor.submit(change_remotely, f"{second}/{source}", f"{second}/{target}")
        time.sleep(index % 31 / 50000)
        results.add(rename_path(f"{first}/{source}", f"{first}/{target}"))
        change.result()
print(json.dumps(sorted(results)))
"""


def run_racing_renames(command_prefix: list[str], directories, scenario: str) -> set[str]:
    return set(json.loads(run_command(*command_prefix, sys.executable, "-c", RACING_RENAMES, *directories, scenario)))


@pytest.mark.parametrize("scenario", ["file", "directory", "round_trip", "repeated_name"])
def test_rename_never_sees_both_names(directories, scenario):
    assert run_racing_renames([], directories, scenario) <= {"success", "ENOENT"}


@pytest.mark.parametrize("create_file", [os.mknod, os.mkdir])
def test_rename_finds_the_target_of_a_failed_call_with_the_same_arguments(directories, create_file):
    def rename_job(source_directory, target_directory):
        os.dup2(descriptors[source_directory], descriptors["source"])
        os.dup2(descriptors[target_directory], descriptors["target"])
        result = LIBC.renameat2(descriptors["source"], b"job", descriptors["target"], b"job", RENAME_NOREPLACE)
        return 0 if result == 0 else ctypes.get_errno()

    first, second = directories
    descriptors = {}
    try:
        for name in ("queued", "running", "done", "source", "target"):
            (first / name).mkdir()
            descriptors[name] = os.open(first / name, os.O_RDONLY)
        create_file(first / "queued/job")
        create_file(first / "running/job")
        assert rename_job("queued", "running") == errno.EEXIST
        os.rename(second / "queued/job", second / "running/job")
        assert rename_job("running", "done") == 0
    finally:
        for descriptor in descriptors.values():
            os.close(descriptor)


def rename_to_itself(path) -> int:
    return 0 if LIBC.rename(bytes(path), bytes(path)) == 0 else ctypes.get_errno()


def test_rename_of_a_name_to_itself_sees_one_type(directories):
    def recreate_name():
        for create_file, remove_file in [(os.mknod, os.unlink), (os.mkdir, os.rmdir)] * 300:
            create_file(remote / "name")
            remove_file(remote / "name")

    local, remote = directories
    error_numbers = set()
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        changes = executor.submit(recreate_name)
        while not changes.done():
            error_numbers.add(rename_to_itself(local / "name"))
        changes.result()
    assert error_numbers <= {0, errno.ENOENT}


def test_rename_of_a_name_to_itself_ignores_the_type_of_an_earlier_call(directories):
    local, remote = directories
    for create_file, remove_file in [(os.mknod, os.unlink), (os.mkdir, os.rmdir)] * 3:
        create_file(remote / "name")
        assert rename_to_itself(local / "name") == 0
        remove_file(remote / "name")


def test_unreadable_rename_never_sees_both_names(user_cluster):  # noqa: F811
    results = run_racing_renames(AS_NOBODY, map(user_cluster.get_mount, range(2)), "unreadable")
    assert results <= {"success", "ENOENT"}


@pytest.mark.parametrize("scenario", ["file", "directory"])
def test_rename_outside_the_pid_namespace_never_sees_both_names(start_cluster, tmp_path, scenario):
    cluster = start_cluster(1, 1)
    with mount_in_pid_namespace(cluster, tmp_path):
        results = run_racing_renames([], [tmp_path, cluster.get_mount(0)], scenario)
    assert results <= {"success", "ENOENT", "EEXIST"}
    with expect_failure("unreadable-rename-sees-both-names", is_intermittent=True):
        assert "EEXIST" not in results
