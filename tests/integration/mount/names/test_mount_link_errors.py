"""A link fails with the error of a state that existed, although the kernel looks up its operands one by one."""
import concurrent.futures
import errno
import os
import random
import time

import pytest

from background_calls import repeat_in_background
from known_issues import expect_failure
from mount_support import requires_fuse
from test_mount_isolation import mount_in_pid_namespace

pytestmark = [requires_fuse, pytest.mark.native_only]


def link_file(source, target, **descriptors) -> int:
    """Returns the errno of the link, or 0."""
    try:
        os.link(source, target, **descriptors)
    except OSError as error:
        return error.errno
    return 0


def run_racing_links(local, remote, source_format, target_format) -> set[int]:
    """Returns the results of links whose source another mount meanwhile renames to their target."""
    for name in ("queued", "running"):
        (remote / name).mkdir()
    error_numbers = set()
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        for index in range(400):
            source, target = source_format.format(index), target_format.format(index)
            os.mknod(local / source)
            rename = executor.submit(os.rename, remote / source, remote / target)
            time.sleep(index % 31 / 50000)
            error_numbers.add(link_file(local / source, local / target))
            rename.result()
    return error_numbers


def test_link_never_sees_both_names(directories):
    assert run_racing_links(*directories, "source-{}", "target-{}") <= {0, errno.ENOENT}


def test_link_with_equal_last_components_never_sees_both_names(directories):
    assert run_racing_links(*directories, "queued/{}", "running/{}") <= {0, errno.ENOENT}


def test_link_outside_the_pid_namespace_never_sees_both_names(start_cluster, tmp_path):
    cluster = start_cluster(1, 1)
    with mount_in_pid_namespace(cluster, tmp_path):
        error_numbers = run_racing_links(tmp_path, cluster.get_mount(0), "source-{}", "target-{}")
    assert error_numbers <= {0, errno.ENOENT, errno.EEXIST}
    with expect_failure("unreadable-rename-sees-both-names"):
        assert errno.EEXIST not in error_numbers


def claim_jobs(directory, job_count) -> list[int]:
    error_numbers = []
    for name in map(str, range(job_count)):
        error_numbers.append(link_file(directory / "queued" / name, directory / "running" / name))
        if error_numbers[-1] == 0:
            os.unlink(directory / "queued" / name)
        time.sleep(random.random() / 200)
    return error_numbers


def test_workers_claim_jobs_by_links_without_estale(mounted_cluster, directories, tmp_path):
    job_count = 300
    for name in ("queued", "running"):
        (directories[0] / name).mkdir()
    for index in range(job_count):
        os.mknod(directories[0] / f"queued/{index}")
    worker_directories = [*directories, tmp_path / directories[0].name] * 3
    with mount_in_pid_namespace(mounted_cluster, tmp_path):
        with concurrent.futures.ProcessPoolExecutor(len(worker_directories)) as executor:
            workers = [executor.submit(claim_jobs, directory, job_count) for directory in worker_directories]
    error_numbers = [error_number for worker in workers for error_number in worker.result()]
    assert set(error_numbers) <= {0, errno.ENOENT, errno.EEXIST}
    assert error_numbers.count(0) == job_count


def test_link_of_a_name_to_itself_never_succeeds(directories):
    def recreate_name(_):
        link_file(remote / "other", remote / "name")
        os.unlink(remote / "name")

    local, remote = directories
    os.mknod(remote / "other")
    with repeat_in_background(recreate_name):
        error_numbers = set()
        for _ in range(3000):
            os.stat(local / "other")  # The thread's previous lookup finds the same file.
            error_numbers.add(link_file(local / "name", local / "name"))
    assert error_numbers <= {errno.ENOENT, errno.EEXIST, errno.ESTALE}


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
