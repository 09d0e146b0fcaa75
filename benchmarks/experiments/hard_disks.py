#!/usr/bin/env python3
"""Measures servers whose blobs are on emulated hard disks. Needs root, loop devices and FUSE."""

import argparse
import contextlib
import json
import shutil
import socket
import subprocess
import tempfile
import time
from collections import Counter
from pathlib import Path

from harness.disk_limit import read_device_counters
from harness.load import UNLIMITED_SECONDS, run_bench, start_bench, start_together, summarize_window
from harness.processes import DEFAULT_PROGRAM, Json, start_process
from local_cluster import LocalCluster, wait_until

DISK_BYTES = 16 << 30
SERVER_COUNT = 3


class HardDiskCluster(LocalCluster):
    """Each blob disk is a file system on a loop device, whose file is behind `hard_disk_mock`."""

    def __init__(self, stack: contextlib.ExitStack, options: argparse.Namespace, server_count: int) -> None:
        work_directory = stack.enter_context(tempfile.TemporaryDirectory(prefix="hlfs-", dir=options.directory))
        super().__init__(Path(work_directory, "cluster"), options.program)
        self.stack = stack
        self.options = options
        self.addresses = [self.reserve_address() for _ in range(server_count)]
        self.run("cluster", "init", self.directory, *self.addresses[:SERVER_COUNT])
        self.disks = [[self.mount_disk(f"disk-{server_id}-{index}") for index in range(options.disks)]
                      for server_id in range(server_count)]
        for server_id in range(server_count):
            self.start_server_with_disks(server_id)
        self.run("cluster", "create", *self.addresses[:SERVER_COUNT])

    def reserve_address(self) -> str:
        reservation = self.stack.enter_context(socket.socket())
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        return f"127.0.0.1:{reservation.getsockname()[1]}"

    def mount_disk(self, name: str) -> Path:
        mount_point = self.directory.parent / name
        image, slow_image = mount_point.with_suffix(".image"), mount_point.with_suffix(".slow")
        mount_point.mkdir()
        slow_image.touch()
        with open(image, "wb") as image_file:
            image_file.truncate(DISK_BYTES)
        subprocess.run(["mkfs.ext4", "-q", "-E", "assume_storage_prezeroed=1", image], check=True)
        subprocess.run([self.options.program.with_name("hard_disk_mock"), image, slow_image,
                        str(self.options.operations_per_second), str(self.options.mb_per_second)], check=True)
        self.stack.callback(subprocess.check_call, ["umount", "--lazy", slow_image])
        subprocess.run(["mount", "-o", "loop,noatime", slow_image, mount_point], check=True)
        self.stack.callback(subprocess.check_call, ["umount", mount_point])
        return mount_point

    def start_server_with_disks(self, server_id: int) -> None:
        log_file = self.stack.enter_context(open(self.directory.parent / f"server-{server_id}.log", "wb"))
        self.stack.enter_context(start_process(
            [self.options.program, "--config", self.directory / "server.conf", "server", "run", "--listen",
             self.addresses[server_id], "--data-directory", self.directory.parent / f"data-{server_id}",
             *(f"--blob-directory={disk}/hlfs" for disk in self.disks[server_id])], log_file, log_file))

    def count_device_operations(self) -> Counter[str]:
        return sum((Counter(read_device_counters(disk)) for disk in self.disks[0]), Counter())


def measure_mutations(stack: contextlib.ExitStack, options: argparse.Namespace) -> Json:
    """The latency of mutations without blobs beside writers of blobs, also during a growth from 3 to 6 servers."""
    cluster = HardDiskCluster(stack, options, 2 * SERVER_COUNT)
    common_options = ["--seconds", UNLIMITED_SECONDS, "--threads", 1]
    writers = stack.enter_context(start_bench(cluster, *common_options, "--workload", "create", "--workers", 32,
                                              "--file-size", options.file_size, "--rate", options.files_per_second))
    probe = stack.enter_context(start_bench(cluster, *common_options, "--file-size", 64, "--rate", 500))
    start_together(writers, probe)
    start_time = time.time()
    time.sleep(options.seconds)
    join_time = time.time()
    cluster.run("cluster", "join", *cluster.addresses[SERVER_COUNT:])
    time.sleep(options.seconds)
    end_time = time.time()
    result = {"rebalance_status": cluster.run_json("rebalance", "status")}
    writers.stop_measurement()
    probe.stop_measurement()
    probe.collect_report()
    result["write_mb_per_second"] = writers.collect_report()["write_mb_per_second"]
    for name, window in {"steady": (start_time + 2, join_time - 1), "rebalance": (join_time, end_time - 1)}.items():
        result[name] = summarize_window(cluster, probe, *window)["latency"]["mutations"]
    return result


def create_files(cluster: HardDiskCluster) -> Json:
    counts = cluster.count_device_operations()
    report = run_bench(cluster, "--workload", "create", "--file-size", cluster.options.file_size, "--threads", 2,
                       "--workers", cluster.options.workers, "--seconds", cluster.options.seconds, "--no-verify")
    counts = cluster.count_device_operations() - counts
    return {"files_per_second": report["operations_per_second"], "mb_per_second": report["write_mb_per_second"],
            "device_writes_per_copy": counts["write_count"] / report["operation_count"],
            "device_flushes_per_copy": counts["flush_count"] / report["operation_count"]}


def measure_creates(stack: contextlib.ExitStack, options: argparse.Namespace) -> Json:
    return create_files(HardDiskCluster(stack, options, SERVER_COUNT))


def measure_rebuild(stack: contextlib.ExitStack, options: argparse.Namespace) -> Json:
    """The rate at which a server fetches the blobs of a failed disk onto its other disks."""
    cluster = HardDiskCluster(stack, options, SERVER_COUNT)
    result = {"creates": create_files(cluster)}
    cluster.run("status", "--wait", 600)
    directory = cluster.disks[0][0] / "hlfs"
    lost_bytes = shutil.disk_usage(directory).used
    (directory / "identity").write_text("damaged")
    wait_until(lambda: "DISK_FAILED" in cluster.get_problem_codes(), 60, "the failure of the disk")
    start_time = time.monotonic()
    wait_until(lambda: cluster.run_json("status")["healthy"], 3600, "the rebuild")
    seconds = time.monotonic() - start_time
    cluster.check_file_system()
    return result | {"rebuild": {"seconds": seconds, "mb_per_second": lost_bytes / seconds / 1e6}}


def main() -> None:
    experiments = {"mutations": measure_mutations, "creates": measure_creates, "rebuild": measure_rebuild}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("experiment", choices=experiments)
    parser.add_argument("--program", type=Path, default=DEFAULT_PROGRAM, help="hard_disk_mock must be beside it")
    parser.add_argument("--directory", type=Path, default="/dev/shm", help="for the data directories and disk images")
    parser.add_argument("--disks", type=int, default=4, help="blob disks per server")
    parser.add_argument("--operations-per-second", type=int, default=150, help="of each disk")
    parser.add_argument("--mb-per-second", type=int, default=180, help="of each disk")
    parser.add_argument("--file-size", default="1M-4M", help="as in `hlfs bench`")
    parser.add_argument("--files-per-second", type=int, default=30, help="of the writers in `mutations`")
    parser.add_argument("--workers", type=int, default=64, help="in `creates` and `rebuild`")
    parser.add_argument("--seconds", type=int, default=10, help="of each phase")
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        print(json.dumps(experiments[options.experiment](stack, options)))
