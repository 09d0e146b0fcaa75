"""Grows a local cluster from 9 to 12 servers under the pipeline mix, kills one during the move, and verifies it."""

import argparse
import os
import time
from pathlib import Path

from harness.load import UNLIMITED_SECONDS, Load, sleep_until_next_second, start_bench, summarize_window
from harness.processes import DEFAULT_PROGRAM, ExperimentError, Json, start_cluster
from harness.rebalance import sample_rebalance, summarize_migration
from local_cluster import LocalCluster

SERVER_COUNT = 9
ADDED_SERVER_COUNT = 3
KILLED_SERVER = 4
WARMUP_SECONDS = 2
STEADY_SECONDS = 8
DOWN_SECONDS = 3
# Until the restart the move is limited to the rate for this duration, so that the kill falls within it on any disk.
MOVE_SECONDS = 15
MEAN_FILE_BYTES = 2.5 * 2**20


def announce_step(text: str) -> None:
    print(f"==> {text}", flush=True)


class MoveObserver:
    """Prints the progress, kills a server once files are moving, and restarts it."""

    def __init__(self, cluster: LocalCluster, load: Load) -> None:
        self.cluster = cluster
        self.load = load
        self.kill_time: float | None = None
        self.restart_time: float | None = None
        self.print_time = 0.0

    def handle_sample(self, sample: Json) -> None:
        self.load.check_running()
        now = time.time()
        if now >= self.print_time + 1:
            self.print_time = now
            print(f"       moved {sample['moved_file_count']} files ({sample['moved_bytes'] / 1e6:.0f} MB), "
                  f"{sample['remaining_file_count']} remaining", flush=True)
        if self.kill_time is None and sample["moved_file_count"] > 0 and sample["remaining_file_count"] > 0:
            announce_step(f"Killing server {KILLED_SERVER} with SIGKILL")
            self.kill_time = now
            self.cluster.kill_server(KILLED_SERVER)
        elif self.kill_time is not None and self.restart_time is None and now >= self.kill_time + DOWN_SECONDS:
            self.restart_server()

    def restart_server(self) -> None:
        announce_step(f"Restarting server {KILLED_SERVER}")
        self.cluster.start()
        self.restart_time = time.time()
        self.cluster.run("rebalance", "limit", 0)


def describe_latency(window: Json) -> str:
    values = [window["latency"][name]["p99_ms"] for name in ("metadata", "metadata_mutations")]
    overall, mutations = ("over 1% misses" if value is None else f"{value:.1f} ms" for value in values)
    return f"{overall} (mutations {mutations}) at {window['operations_per_second']:.0f} operations/s"


def run_demo(cluster: LocalCluster, file_count: int, rate: int) -> list[tuple[str, str]]:
    """Returns the rows of the result table."""
    announce_step(f"Loading {file_count} files of 1-4 MiB")
    with start_bench(cluster, "--preload", file_count, "--preload-size", "1M-4M", "--large-share", 0.01, "--workers",
                     max(16, rate // 8), "--rate", rate, "--seconds", UNLIMITED_SECONDS, "--progress") as load:
        load.wait_until_ready()
        announce_step(f"Running the pipeline mix at {rate} operations per second")
        load.start_measurement()
        time.sleep(WARMUP_SECONDS + STEADY_SECONDS)
        bytes_per_server = file_count * MEAN_FILE_BYTES / SERVER_COUNT
        moved_bytes_per_server = bytes_per_server * ADDED_SERVER_COUNT / (SERVER_COUNT + ADDED_SERVER_COUNT)
        cluster.run("rebalance", "limit", f"{moved_bytes_per_server / MOVE_SECONDS / 2**20:.3f}")
        add_time = sleep_until_next_second()
        announce_step(f"Adding {ADDED_SERVER_COUNT} servers")
        cluster.add_servers(ADDED_SERVER_COUNT)
        observer = MoveObserver(cluster, load)
        migration = summarize_migration(sample_rebalance(cluster, observer.handle_sample), add_time)
        if observer.kill_time is None:
            raise ExperimentError("the move ended before a server could be killed; use a larger --files")
        if observer.restart_time is None:
            observer.restart_server()
        time.sleep(2)
        load.stop_measurement()
        announce_step("Reading every file back")
        report = load.collect_report()
        before = summarize_window(cluster, load, add_time - STEADY_SECONDS, add_time)
        during = summarize_window(cluster, load, add_time, add_time + migration["seconds"])
    announce_step("Waiting for the rebalance, and running fsck")
    fsck = cluster.check_file_system("--verify-content", "--compare-replicas")
    moved_share = report["moved_file_count"] / report["tracked_file_count"]
    return [
        ("operations", f"{report['operation_count']}, with {report['error_count']} errors and "
                       f"{report['wrong_answer_count']} wrong answers; {report['unissued_count']} not issued in time"),
        ("names read back", str(report["verified_name_count"])),
        ("p99 before the move", describe_latency(before)),
        ("p99 during the move", describe_latency(during) + ", including the kill"),
        ("move", f"{migration['moved_file_count']} files, {migration['moved_bytes'] / 1e6:.0f} MB in "
                 f"{migration['seconds']:.0f} s"),
        ("share of files moved", f"{moved_share:.1%} ({report['moved_file_count']} of {report['tracked_file_count']} "
                                 "loaded files; 25% on average, in whole directories of 16 files)"),
        ("fsck", f"clean: {fsck['file_count']} files, {fsck['name_count']} names, {fsck['pointer_count']} pointers, "
                 f"{fsck['misplaced_count']} misplaced, {fsck['violation_count']} violations")]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=DEFAULT_PROGRAM, help="the hlfs binary")
    parser.add_argument("--directory", type=Path, default=Path("/var/tmp"), help="parent of the cluster; needs 5 GB")
    parser.add_argument("--files", type=int, default=384, help="files of 1-4 MiB to load")
    parser.add_argument("--rate", type=int, default=min(2000, 250 * len(os.sched_getaffinity(0))),
                        help="operations per second")
    arguments = parser.parse_args()
    if arguments.files < 1 or arguments.rate < 1:
        parser.error("--files and --rate must be positive")
    announce_step(f"Starting {SERVER_COUNT} servers")
    with start_cluster(arguments.program, arguments.directory, SERVER_COUNT) as cluster:
        rows = run_demo(cluster, arguments.files, arguments.rate)
        announce_step("Stopping the cluster and deleting its files")
    print("".join(f"\n{name:<22}{value}" for name, value in rows))
