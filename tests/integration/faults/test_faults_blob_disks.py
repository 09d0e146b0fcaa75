"""The blob directories of a server fail, hang, fill up, and are unmounted, exchanged and replaced."""
import contextlib
import os
import re
import shutil
import signal
import subprocess

import pytest

from fault_support import count_events, run_checked_load, skip_unless_command_succeeds
from local_cluster import kill_process, run_hlfs, wait_until
from loop_disk import LoopDisk
from mount_support import requires_fuse


def restart_with_blob_directories(cluster, server_id, directories):
    kill_process(cluster.get_server_pid(server_id), signal.SIGTERM)
    cluster.server_options[server_id] = [f"--blob-directory={directory}" for directory in directories]
    process = cluster.start_server(server_id)
    cluster.wait_until_healthy()
    return process


def list_blobs(directory):
    return [name for path, _, names in os.walk(directory) if re.search("/blobs/..$", path) for name in names]


def get_disk_failures(cluster):
    problems = cluster.run_json("status")["problems"]
    return "".join(problem["cause"] for problem in problems if problem["code"] == "DISK_FAILED")


def put_files(cluster, directory, count, size=40_000):
    directory.mkdir()
    for index in range(count):
        (directory / str(index)).write_bytes(os.urandom(size))
    cluster.run("put", "-r", directory, f"/{directory.name}")


def check_all_copies(cluster):
    cluster.wait_until_healthy()
    cluster.wait_for_rebalance()
    cluster.run("fsck", "--verify-content", "--compare-replicas", "--timeout", 120)


def mount_tmpfs(stack, directory, options):
    directory.mkdir(exist_ok=True)
    skip_unless_command_succeeds("mount", "-t", "tmpfs", "-o", options, "tmpfs", directory)
    stack.callback(subprocess.run, ["umount", "--quiet", "--lazy", directory])


@requires_fuse
def test_hung_failed_unmounted_and_replaced_disk_causes_no_error(start_cluster, tmp_path):
    cluster = start_cluster(3, 2)
    directories = [tmp_path / "disk 0", tmp_path / "disk 1"]
    directories[1].mkdir()
    disk = LoopDisk(tmp_path / "disk.image", directories[1], 512 << 20)
    with contextlib.ExitStack() as stack:
        mount_tmpfs(stack, directories[0], "size=1g")
        disk.mount()
        stack.callback(subprocess.run, ["umount", "--quiet", "--lazy", directories[1]])
        load = stack.enter_context(run_checked_load(cluster, tmp_path))
        process = restart_with_blob_directories(cluster, 0, directories)
        load.wait_until(lambda: len(list_blobs(directories[1])) > 50)

        with contextlib.ExitStack() as frozen_stack:
            subprocess.run(["fsfreeze", "--freeze", directories[1]], check=True)
            frozen_stack.callback(subprocess.run, ["fsfreeze", "--unfreeze", directories[1]], check=True)
            load.wait_until(lambda: "has not responded" in get_disk_failures(cluster))
            load.wait_for_progress()
            cluster.wait_until_healthy()
            # The old process cannot end before the disk responds.
            process.terminate()
            load.wait_until(lambda: "exiting without waiting" in (cluster.directory / "log/server-0.log").read_text())
            for directory in (cluster.get_data_directory(0), directories[0]):
                subprocess.run(["flock", "--nonblock", directory, "true"], check=True)
        process = cluster.start_server(0)
        cluster.wait_until_healthy()
        load.wait_until(lambda: not get_disk_failures(cluster))
        # The other directory has received a copy of each blob. Until it removes them, a failure loses no blob.
        load.wait_until(lambda: len(set(list_blobs(directories[1])) - set(list_blobs(directories[0]))) > 50)

        disk.cut_power()
        load.wait_until(lambda: str(directories[1]) in get_disk_failures(cluster))
        assert f'hlfs_directory_failed{{directory="{directories[1]}"}} 1' in cluster.run("metrics", 0).stdout
        load.wait_until(lambda: subprocess.run(["umount", directories[1]], capture_output=True).returncode == 0)
        load.wait_until(lambda: "is not mounted" in get_disk_failures(cluster))
        cluster.wait_until_healthy()
        assert not list(directories[1].iterdir())

        mount_tmpfs(stack, directories[1], "size=1g")
        load.wait_until(lambda: len(list_blobs(directories[1])) > 50)
        assert process.poll() is None and count_events(cluster, "replication.missing_blob_restored") > 0


def test_killed_server_starts_while_a_blob_disk_hangs(start_cluster, tmp_path):
    cluster = start_cluster(3, 0, 1)
    directories = [tmp_path / "healthy", tmp_path / "hung"]
    directories[1].mkdir()
    disk = LoopDisk(tmp_path / "disk.image", directories[1], 64 << 20)
    disk.mount()
    with contextlib.ExitStack() as stack:
        stack.callback(disk.unmount)
        killed_process = restart_with_blob_directories(cluster, 0, directories)
        subprocess.run(["fsfreeze", "--freeze", directories[1]], check=True)
        stack.callback(subprocess.run, ["fsfreeze", "--unfreeze", directories[1]], check=True)
        wait_until(lambda: "has not responded" in get_disk_failures(cluster))
        killed_process.kill()
        # The kernel releases the lock once every thread that does not wait for the hung disk has ended.
        subprocess.run(["flock", cluster.get_data_directory(0), "true"], check=True, timeout=120)
        process = cluster.start_server(0)
        wait_until(lambda: process.poll() is not None or "in use by another server" in get_disk_failures(cluster))
        assert (process.poll(), killed_process.poll()) == (None, None)
        put_files(cluster, tmp_path / "files", 10)
        wait_until(lambda: len(list_blobs(directories[0])) == 10)


def test_disk_without_space_or_inodes_causes_no_error(start_cluster, tmp_path):
    cluster = start_cluster(1)
    directories = [tmp_path / name for name in ("full", "few_inodes", "free")]
    with contextlib.ExitStack() as stack:
        for directory, options in zip(directories, ["size=64m", "size=64m,nr_inodes=16", "size=64m"]):
            mount_tmpfs(stack, directory, options)
        restart_with_blob_directories(cluster, 0, directories)
        assert cluster.run_json("status")["servers"][0]["capacity_bytes"] == 3 * 64 << 20
        with pytest.raises(OSError):
            (directories[0] / "filler").write_bytes(bytes(64 << 20))
        put_files(cluster, tmp_path / "files", 100)
        check_all_copies(cluster)
        assert not get_disk_failures(cluster) and len(list_blobs(directories[2])) >= 90
        (tmp_path / "large").write_bytes(os.urandom(64 << 20))
        assert "space" in cluster.run("put", tmp_path / "large", "/large", check=False).stderr


def test_foreign_and_duplicate_directories_are_named_and_unchanged(start_cluster, tmp_path):
    cluster = start_cluster(3)
    own, foreign, copy, link = (tmp_path / name for name in ("own", "foreign", "copy", "link"))
    restart_with_blob_directories(cluster, 0, [own])
    restart_with_blob_directories(cluster, 1, [tmp_path / "peer"])
    put_files(cluster, tmp_path / "files", 30)
    check_all_copies(cluster)
    shutil.copytree(tmp_path / "peer", foreign)
    shutil.copytree(own, copy)
    link.symlink_to(own)
    foreign_blobs = list_blobs(foreign)
    restart_with_blob_directories(cluster, 0, [own, foreign, copy])
    failures = get_disk_failures(cluster)
    assert "belongs to server 1" in failures and "is a duplicate of" in failures
    restart_with_blob_directories(cluster, 0, [own, link])
    assert "is in use" in get_disk_failures(cluster)
    assert cluster.run_json("status")["servers"][0]["capacity_bytes"] == shutil.disk_usage(own).total
    check_all_copies(cluster)
    assert list_blobs(foreign) == foreign_blobs


def test_sole_server_moves_its_log_and_rows_and_refuses_wrong_directories(start_cluster, tmp_path):
    cluster = start_cluster(1)
    put_files(cluster, tmp_path / "files", 40)
    cluster.kill_server(0)
    data_directory, old, new = cluster.get_data_directory(0), tmp_path / "old", tmp_path / "new"
    (old / "replicas").mkdir(parents=True)
    shutil.copy(data_directory / "identity", old)
    for blobs in list(data_directory.glob("replicas/*/blobs")):
        shutil.move(blobs, old / blobs.relative_to(data_directory))
    cluster.server_options[0] = ["--blob-directory", old, "--blob-directory", new]
    cluster.start_server(0)
    wait_until(lambda: list_blobs(new))
    check_all_copies(cluster)
    assert cluster.run_json("status")["servers"][0]["capacity_bytes"] == shutil.disk_usage(old).total
    cluster.kill_server(0)
    for arguments, expected_error in [
            ([data_directory], "no blob directory is configured"),
            ([old, "--blob-directory", data_directory], "is a blob directory"),
            ([data_directory, "--blob-directory", old, "--blob-directory", f"{old}/"], "is given twice"),
            ([data_directory, "--blob-directory", data_directory / "blobs"], "contains the other")]:
        result = run_hlfs("--config", cluster.directory / "server.conf", "server", "run", "--listen",
                          cluster.get_server_address(0), "--data-directory", *arguments, check=False)
        assert result.returncode == 1 and expected_error in result.stderr
