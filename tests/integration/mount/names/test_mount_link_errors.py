"""A link fails with the error of a state that existed, although the kernel looks up its operands one by one."""
import concurrent.futures
import errno
import os
import time

import pytest

from known_issues import expect_failure
from mount_support import requires_fuse

pytestmark = [requires_fuse, pytest.mark.native_only]


def link_file(source, target, **descriptors) -> int:
    """Returns the errno of the link, or 0."""
    try:
        os.link(source, target, **descriptors)
    except OSError as error:
        return error.errno
    return 0


def test_link_never_sees_both_names(directories):
    local, remote = directories
    error_numbers = set()
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        for index in range(400):
            source, target = f"source-{index}", f"target-{index}"
            os.mknod(local / source)
            rename = executor.submit(os.rename, remote / source, remote / target)
            time.sleep(index % 31 / 50000)
            error_numbers.add(link_file(local / source, local / target))
            rename.result()
    assert error_numbers <= {0, errno.ENOENT, errno.EEXIST}
    with expect_failure("mount-link-sees-both-names"):
        assert errno.EEXIST not in error_numbers


def test_link_finds_the_target_of_a_failed_call_with_the_same_arguments(directories):
    def link_job(source_directory, target_directory):
        os.dup2(descriptors[source_directory], descriptors["source"])
        os.dup2(descriptors[target_directory], descriptors["target"])
        return link_file(b"job", b"job", src_dir_fd=descriptors["source"], dst_dir_fd=descriptors["target"])

    local, remote = directories
    descriptors = {}
    try:
        for name in ("queued", "running", "done", "source", "target"):
            (local / name).mkdir()
            descriptors[name] = os.open(local / name, os.O_RDONLY)
        os.mknod(local / "queued/job")
        os.mknod(local / "running/job")
        assert link_job("queued", "running") == errno.EEXIST
        os.rename(remote / "queued/job", remote / "running/job")
        assert link_job("running", "done") == 0
    finally:
        for descriptor in descriptors.values():
            os.close(descriptor)
