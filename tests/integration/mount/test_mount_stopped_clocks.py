"""The machine of a client is paused with stopped clocks, while a directory that it has leased is replaced."""
import concurrent.futures
import errno
import multiprocessing
import os
import stat
import time

import pytest

from local_cluster import import_hlfs
from mount_support import expect_errno, requires_fuse

pytestmark = requires_fuse

SERVER_COUNT = 4
NOBODY_ID = 65534


def check_stat(run):
    assert os.stat(run / "file").st_size == len("newer")


def check_open(run):
    assert (run / "file").read_text() == "newer"


def check_fstat(run):
    assert os.fstat(os.open(run / "file", os.O_PATH)).st_size == len("newer")


def check_access(run):
    assert not os.access(run / "old", os.F_OK)


def check_readlink(run):
    assert os.readlink(run / "link") == "new"


def check_listing(run):
    assert sorted(os.listdir(run)) == ["file", "link", "new"]


def check_missing_name(run):
    os.stat(run / "new")


def check_search_permission(run):
    os.setuid(NOBODY_ID)
    expect_errno(errno.EACCES, os.stat, run.parent / "closed/child")


def check_granted_permission(run):
    os.setuid(NOBODY_ID)
    os.stat(run.parent / "opened/child")


def check_chdir(run):
    expect_errno(errno.ENOENT, os.chdir, run / "old")


def check_path_descriptor(run):
    expect_errno(errno.ENOENT, os.open, run / "old", os.O_PATH)


def check_parent(run):
    assert stat.S_ISREG(os.stat("../marker").st_mode)


def check_mkdir(run):
    os.mkdir(run / "old")


def check_create(run):
    os.close(os.open(run / "old", os.O_CREAT | os.O_WRONLY))


def check_create_through_symlink(run):
    os.close(os.open("link-to-old", os.O_CREAT | os.O_WRONLY))


def check_rename(run):
    os.rename(run / "file", run / "old")


def check_link(run):
    os.link(run / "file", run / "old")


def check_link_into_directory(run):
    os.link(run.parent / "parent/marker", run / "marker")


def check_symlink(run):
    os.symlink("target", run / "created")


def check_mknod(run):
    os.mknod(run / "old")


def check_rmdir(run):
    expect_errno(errno.ENOENT, os.rmdir, run / "old")


def check_exclusive_create(run):
    (run / "old").open("x").close()


def check_unlink(run):
    os.unlink(run / "file")


def create_tree(root):
    for path in ("run/old", "closed/child", "opened/child", "former-parent/working", "parent"):
        (root / path).mkdir(parents=True)
    (root / "opened").chmod(0o700)
    (root / "run/file").write_text("old")
    (root / "run/link").symlink_to("old")
    (root / "parent/marker").touch()
    (root / "former-parent/working/link-to-old").symlink_to("../../run/old")


def replace_run(root):
    (root / "run").rename(root / "archive")
    (root / "run/new").mkdir(parents=True)
    (root / "run/file").write_text("newer")
    (root / "run/link").symlink_to("new")


def change_trees(cluster, roots):
    """Each change waits out the lease of a paused client, so they run concurrently."""
    with import_hlfs().Client(cluster.directory / "client.conf") as client:
        with concurrent.futures.ThreadPoolExecutor(4 * len(roots)) as executor:
            futures = [future for root in roots for future in (
                executor.submit(replace_run, root),
                executor.submit(os.chmod, root / "closed", 0o700),
                executor.submit(os.chmod, root / "opened", 0o755),
                executor.submit(client.rename, f"/{root.name}/former-parent/working", f"/{root.name}/parent/working"))]
    for future in futures:
        future.result()


def restart_servers(cluster):
    """New leaders wait out the leases, and send no recall that a mount could read after its pause."""
    for server_id in range(SERVER_COUNT):
        cluster.kill_server(server_id)
    for server_id in range(SERVER_COUNT):
        cluster.start_server(server_id)
    cluster.wait_until_healthy()


def test_open_sees_the_writes_that_follow_the_pause(pause_machine, start_cluster):
    cluster = start_cluster(1, 2)
    local, remote = (cluster.get_mount(index) / "file" for index in range(2))
    with open(local, "wb", buffering=0) as file:
        with pause_machine(cluster.get_mount_pid(0)):
            assert remote.read_bytes() == b""  # Waits until the delegation has expired.
        local.stat()  # Until it has exchanged a message, the mount counts as silent.
        for length in range(1, 50):
            file.write(b"x")
            assert remote.read_bytes() == b"x" * length


def run_caller(root, check, barrier):
    # The prefix spares user nobody the search of the cluster's directory.
    root = type(root)(f"/proc/self/fd/{os.open(root.parent, os.O_PATH)}") / root.name
    if check in (check_parent, check_create_through_symlink):
        os.chdir(root / "former-parent/working")
    for _ in range(8):
        barrier.wait()
        for path in ("run/old", "run/file", "run/link", "closed/child", "opened/child"):
            os.lstat(root / path)
    barrier.wait()
    barrier.wait()
    check(root / "run")


@pytest.mark.skipif(os.geteuid() != 0, reason="the test changes its user")
@pytest.mark.parametrize("pauses_server", [False, True], ids=["mount", "mount_and_server"])
@pytest.mark.parametrize("checks", [
    [check_stat, check_open, check_fstat, check_access, check_readlink, check_listing],
    [check_missing_name, check_search_permission, check_granted_permission, check_chdir, check_path_descriptor,
     check_parent],
    [check_mkdir, check_create, check_create_through_symlink, check_rename, check_link, check_unlink],
    [check_link_into_directory, check_symlink, check_mknod, check_rmdir, check_exclusive_create],
], ids=["reads", "resolutions", "changes", "other_changes"])
def test_first_call_after_the_pause_is_current(pause_machine, start_cluster, checks, pauses_server):
    """Each call has its own mount, because the first one makes a mount drop its leases."""
    cluster = start_cluster(SERVER_COUNT, len(checks) + 1)
    roots = [cluster.get_mount(len(checks)) / check.__name__ for check in checks]
    for root in roots:
        create_tree(root)
    context = multiprocessing.get_context("fork")
    barrier = context.Barrier(len(checks) + 1, timeout=300)
    callers = [context.Process(target=run_caller, args=(cluster.get_mount(index) / check.__name__, check, barrier),
                               name=check.__name__, daemon=True) for index, check in enumerate(checks)]
    for caller in callers:
        caller.start()
    pids = [*map(cluster.get_mount_pid, range(len(checks))), *[cluster.get_server_pid(1)] * pauses_server]
    for _ in range(9):
        barrier.wait()
    with pause_machine(*pids):
        if not pauses_server:
            restart_servers(cluster)
        change_trees(cluster, roots)
        # The requests wait in the kernel, so a mount reads them together with the recalls.
        barrier.wait()
        time.sleep(0.2)
    for caller in callers:
        caller.join()
    assert [caller.name for caller in callers if caller.exitcode != 0] == []
    for root in roots:
        assert sorted(os.listdir(root / "archive")) == ["file", "link", "old"]
        assert (root / "archive/file").stat().st_nlink == 1
