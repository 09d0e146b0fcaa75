"""Data directories are emptied, rolled back, corrupted and filled, and lose power, under fault_support's load."""
import contextlib
import errno
import itertools
import os
import shutil
import threading

import pytest

from fault_support import ROUND_COUNT, iterate_rounds, run_checked_load
from local_cluster import kill_process, pause_processes, wait_until
from loop_disk import LoopDisk
from mount_support import requires_fuse

pytestmark = requires_fuse


def corrupt_files(paths, interval):
    """Inverts one byte in every `interval` bytes."""
    paths = list(paths)
    assert paths
    for path in paths:
        content = bytearray(path.read_bytes())
        for offset in range(min(100, len(content) // 2), len(content), interval):
            content[offset] ^= 0xff
        path.write_bytes(content)


def empty_directory(directory, old_directory):
    shutil.rmtree(directory)


def roll_back_directory(directory, old_directory):
    shutil.rmtree(directory)
    shutil.copytree(old_directory, directory)


def corrupt_log(directory, old_directory):
    corrupt_files(directory.glob("log/*.segment"), 50_000)


def corrupt_rows(directory, old_directory):
    corrupt_files(directory.glob("replicas/*/rows/*/*.sst"), 50_000)


def corrupt_manifests(directory, old_directory):
    corrupt_files(directory.glob("replicas/*/rows/*/MANIFEST-*"), 50_000)


def corrupt_blobs(directory, old_directory):
    corrupt_files(directory.glob("replicas/*/blobs/??/*"), 10_000)


def start_supervised_server(cluster, server_id):
    """A server that reads a corrupt RocksDB block exits with status 1, and relies on its service's Restart=."""
    def restart_on_failure(process):
        while process.wait() == 1:
            process = cluster.start_server(server_id)
    threading.Thread(target=restart_on_failure, args=[cluster.start_server(server_id)], daemon=True).start()


@pytest.mark.parametrize("damage_directory", [
    empty_directory, roll_back_directory, corrupt_log, corrupt_rows, corrupt_manifests, corrupt_blobs])
def test_damaged_directory_causes_no_error(start_cluster, tmp_path, damage_directory):
    cluster = start_cluster(4, 2)
    directory = cluster.get_data_directory(0)
    with run_checked_load(cluster, tmp_path) as load:
        cluster.kill_server(0)
        shutil.copytree(directory, tmp_path / "old")
        cluster.start()
        cluster.wait_until_healthy()
        load.start_rebalance(lambda: cluster.add_servers(2))
        for _ in iterate_rounds():
            cluster.kill_server(0)
            damage_directory(directory, tmp_path / "old")
            start_supervised_server(cluster, 0)
            load.wait_for_progress()
            cluster.wait_until_healthy()


def test_leader_that_cannot_store_blobs_blocks_no_write(start_cluster):
    cluster = start_cluster(3)
    for shard in cluster.run_json("status")["servers"][1]["shards"]:
        (cluster.get_data_directory(1) / f"replicas/{shard}/blobs").write_text("not a directory")
    report = cluster.run_json("bench", "--workload", "create", "--file-size", "64K", "--operations", 100,
                              "--workers", 4, "--seconds", 200)
    assert report["error_count"] == 0
    assert "REPLICA_BLOCKED" in cluster.get_problem_codes()


@pytest.fixture
def move_to_loop_disk(tmp_path):
    """Returns a function (directory, size) that replaces `directory` by a LoopDisk with a copy of it."""
    with contextlib.ExitStack() as stack:
        def create_disk(directory, size):
            disk = LoopDisk(tmp_path / f"{directory.name}.image", directory, size)
            stack.callback(disk.image.unlink)
            disk.mount()
            stack.callback(disk.unmount)
            return disk
        yield create_disk


def cut_power_of_all_servers(cluster, disk):
    pids = [cluster.get_server_pid(server_id) for server_id in range(6)]
    with pause_processes(*pids):
        disk.cut_power()
        for pid in pids:
            kill_process(pid)
    disk.unmount()
    disk.mount()


@pytest.mark.parametrize("is_server_lost", [False, True])
def test_power_loss_drops_only_unacknowledged_writes(start_cluster, move_to_loop_disk, tmp_path, is_server_lost):
    cluster = start_cluster(4, 2)
    cluster.stop()
    disk = move_to_loop_disk(cluster.directory / "server", ROUND_COUNT * 4 << 30)
    cluster.start()
    with run_checked_load(cluster, tmp_path) as load:
        load.start_rebalance(lambda: cluster.add_servers(2))
        for _ in iterate_rounds():
            cut_power_of_all_servers(cluster, disk)
            for server_id in range(6):
                cluster.start_server(server_id)
            load.wait_for_progress()
        if is_server_lost:
            cluster.wait_until_healthy()
            cut_power_of_all_servers(cluster, disk)
            for server_id in range(1, 6):
                cluster.start_server(server_id)
            wait_until(lambda: "SHARD_BLOCKED" in cluster.get_problem_codes())
            cluster.run("cluster", "recover", 0, "--accept-data-loss")
            cluster.run("server", "remove", 0)
        cluster.wait_until_healthy()
    cluster.stop()


def test_each_acknowledged_change_flushes_the_device_cache(start_cluster, move_to_loop_disk):
    """cut_power keeps direct writes, so it cannot detect a log write that lacks its sync."""
    cluster = start_cluster(1, 1)
    cluster.stop()
    disk = move_to_loop_disk(cluster.get_data_directory(0), 1 << 30)
    cluster.start()
    for index in range(2000):
        flush_count = disk.get_flush_count()
        (cluster.get_mount(0) / str(index)).mkdir()
        assert disk.get_flush_count() > flush_count, f"index={index}"
    cluster.stop()


def write_until_full(directory, content):
    """Returns the files that were written completely."""
    paths = []
    with pytest.raises(OSError) as raised:
        for index in itertools.count():
            (directory / str(index)).write_bytes(content)
            paths.append(directory / str(index))
    assert raised.value.errno == errno.ENOSPC
    return paths


def test_full_cluster_reads_and_deletes(start_cluster, move_to_loop_disk):
    cluster = start_cluster(3, 2)
    cluster.stop()
    for server_id in range(3):
        move_to_loop_disk(cluster.get_data_directory(server_id), 128 << 20)
    cluster.start()
    content = os.urandom(1 << 20)
    for _ in iterate_rounds():
        paths = write_until_full(cluster.get_mount(0), content)
        assert len(paths) > 50
        assert "DISK_FULL" in cluster.get_problem_codes()
        cluster.kill_server(0)
        cluster.start()
        assert all((cluster.get_mount(1) / path.name).read_bytes() == content for path in paths)
        for path in cluster.get_mount(1).iterdir():
            path.unlink()
        wait_until(lambda: min(server["available_bytes"] for server in cluster.run_json("status")["servers"]) > 6e7)
        cluster.wait_until_healthy()
    (cluster.get_mount(0) / "new").write_bytes(content)
    cluster.run("fsck", "--verify-content", "--compare-replicas", "--timeout", 120)
    cluster.stop()


def test_disk_that_another_program_fills_loses_nothing(start_cluster, move_to_loop_disk, tmp_path):
    cluster = start_cluster(4, 2)
    for server_id in range(4):
        cluster.run("server", "set", server_id, "--weight", 1)
    cluster.stop()
    disk = move_to_loop_disk(cluster.get_data_directory(1), 1 << 30)
    cluster.start()
    with run_checked_load(cluster, tmp_path) as load:
        for _ in iterate_rounds():
            with open(disk.mount_point / "filler", "wb") as filler, pytest.raises(OSError):
                os.posix_fallocate(filler.fileno(), 0, 1 << 30)
            load.wait_until(lambda: "DISK_FULL" in cluster.get_problem_codes())
            load.wait_for_progress()
            (disk.mount_point / "filler").unlink()
            cluster.wait_until_healthy()
    cluster.stop()
