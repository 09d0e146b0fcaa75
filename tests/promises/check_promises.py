#!/usr/bin/python3
"""Records clients through faults, a growth and a restore, and checks the record. Needs root, FUSE and nftables.

The cluster has default settings, and its data is under $TMPDIR. Exits with 0 only if every promise has held and every
planted violation was rejected.
"""
import argparse
import collections
import concurrent.futures
import contextlib
import errno
import json
import os
import pathlib
import random
import shutil
import signal
import subprocess
import sys
import threading
import time

SOURCE_DIRECTORY = pathlib.Path(__file__).resolve().parent
HARNESS_DIRECTORY = SOURCE_DIRECTORY.parent / "harness"
sys.path.append(str(HARNESS_DIRECTORY))

import fault_injection  # noqa: E402
from fault_support import run_checked_load  # noqa: E402
from job_checker import JobChecker  # noqa: E402
from job_recorder import hlfs, record_archive, record_final_state  # noqa: E402
from job_records import RecordFile, read_records  # noqa: E402
from local_cluster import create_local_cluster, run_hlfs, wait_until  # noqa: E402
from planted_violations import plant_history_violations, plant_job_violations  # noqa: E402
from snapshot_recorder import SnapshotRecorder  # noqa: E402
from stopped_clocks import PRELOAD_LIBRARY, make_machine_pauser  # noqa: E402

MOUNT_COUNT = 2
SNAPSHOT_THREAD_COUNT = 4
LIMITED_FAULT_COUNT = 3  # A bandwidth limit makes the growth outlast the first faults.


class PromiseCheck:
    def __init__(self, cluster, options, pause_machine):
        self.cluster, self.options, self.directory = cluster, options, options.output_directory
        self.injector = fault_injection.FaultInjector(cluster, pause_machine)
        record_file = RecordFile(self.directory / "operator.records")
        self.record_call, self.snapshots = record_file.record_call, SnapshotRecorder(cluster, record_file)
        self.event_counts = collections.Counter()

    def start_mounts(self):
        for index in range(MOUNT_COUNT):
            wrapper, *arguments = fault_injection.make_group_wrapper(fault_injection.FIRST_MOUNT_GROUP_ID + index)
            run_hlfs(*arguments, self.cluster.program, "cluster", "start", self.cluster.directory, "--mounts",
                     index + 1, program=wrapper)

    def change_membership(self, round_index):
        """Joins servers in the first round. Later rounds change weights, so that files move during each fault."""
        if round_index == 0:
            self.cluster.run("rebalance", "limit", 3)
            self.cluster.add_servers(self.options.new_servers)
            self.injector.server_ids = list(range(self.options.servers + self.options.new_servers))
        elif round_index == LIMITED_FAULT_COUNT:
            self.cluster.run("rebalance", "limit", 0)
        elif self.cluster.query_rebalance()["state"] != "running" or round_index % 5 == 0:
            self.cluster.run("server", "set", *self.injector.select_servers(1), "--weight", random.choice([40, 400]))

    def poll_health(self):
        is_healthy = self.cluster.run("status", "--wait", 20, check=False).returncode == 0
        if not is_healthy:
            problem_codes = self.cluster.get_problem_codes()
            print(f"after 20 s: {problem_codes=}")
            assert "SERVER_DOWN" not in problem_codes, "a server has exited"
        return is_healthy

    def inject_faults(self):
        names = [name for _ in range(self.options.rounds)
                 for name in random.sample(self.options.faults, len(self.options.faults))]
        for round_index, name in enumerate(names):
            self.change_membership(round_index)
            progress, start_time = self.cluster.query_rebalance(), time.time()
            state = "precopying" if progress["is_precopying"] else progress["state"]
            getattr(self.injector, f"inject_{name}")()
            heal_time = time.time()
            wait_until(self.poll_health, 600, "a healthy cluster")
            self.injector.wait_for_progress()
            print(f"{start_time:.1f} fault={name} rebalance={state} seconds={heal_time - start_time:.1f} "
                  f"recovery_seconds={time.time() - heal_time:.1f}", flush=True)
            self.event_counts |= collections.Counter(self.cluster.run_json("events")["events"])

    @contextlib.contextmanager
    def run_jobs(self, load):
        process = subprocess.Popen([sys.executable, "-B", SOURCE_DIRECTORY / "job_recorder.py", self.directory,
                                    self.cluster.client_config, *self.cluster.list_mounts()],
                                   env={**os.environ, "PYTHONPATH": str(HARNESS_DIRECTORY)})
        load.processes.append(process)
        load.wait_until((self.directory / "jobs-ready").exists)
        yield
        load.processes.remove(process)
        process.terminate()
        assert process.wait(300) == 0, "job_recorder.py has failed"

    @contextlib.contextmanager
    def keep_preloaded_files(self):
        """`hlfs bench` writes files of 4 MiB before the block, and verifies them after it."""
        ready_path, verify_path = self.directory / "preload-ready", self.directory / "preload-verify"
        process = subprocess.Popen([
            *self.cluster.get_command_prefix(), "bench", "--preload", str(self.options.preload_mib // 4),
            "--preload-size", "4M", "--operations", "1", "--workers", "4", "--threads", "1", "--timeout", "300",
            "--ready-file", ready_path, "--verify-file", verify_path], stdout=subprocess.DEVNULL)
        try:
            wait_until(ready_path.exists, 600, "the preloaded files")
            yield
            verify_path.touch()
            self.record_call("compare", "preloaded_files_are_intact", lambda: [0, process.wait(600)])
        finally:
            process.kill()

    @contextlib.contextmanager
    def take_snapshots(self):
        stop_event = threading.Event()
        with concurrent.futures.ThreadPoolExecutor() as executor:
            futures = [executor.submit(self.snapshots.take_snapshots, f"thread{index}", stop_event)
                       for index in range(SNAPSHOT_THREAD_COUNT if self.options.snapshots else 0)]
            try:
                yield
            finally:
                stop_event.set()
        for future in futures:
            future.result()

    def record_load(self):
        """Ends with copies of the data directories from different times, which are taken under load."""
        with run_checked_load(self.cluster, self.directory, MOUNT_COUNT) as load, self.run_jobs(load):
            self.injector.wait_for_progress = load.wait_for_progress
            with self.take_snapshots():
                self.inject_faults()
            (self.cluster.directory / "rolling-backup").mkdir()
            for server_id in self.injector.server_ids:
                self.injector.copy_data_directory(server_id, self.cluster.directory / "rolling-backup" / str(server_id))
        with hlfs.Client(self.cluster.client_config) as client:
            record_final_state(self.record_call, client)
        self.snapshots.read_all_snapshots()

    def restore_backup(self, name, *restore_options):
        self.injector.kill_servers(*self.injector.server_ids)
        for server_id in self.injector.server_ids:
            self.injector.replace_data_directory(server_id, self.cluster.directory / name / str(server_id))
        self.injector.start_servers(*self.injector.server_ids)
        has_served = self.cluster.run("status", "--wait", 5, check=False).returncode == 0
        self.record_call("compare", "restored_copies_wait", lambda: [False, has_served])
        self.cluster.run("cluster", "restore", *restore_options)
        self.cluster.wait_until_healthy()
        self.cluster.check_file_system("--verify-content")

    def record_restores(self):
        def create_files(prefix):
            for index in range(100):
                client.write_bytes(f"/jobs/{prefix}{index}", b"")
            return {client.stat(f"/jobs/{prefix}{index}").st_ino for index in range(100)}

        def get_errno_of_former_mount():
            try:
                os.mkdir(self.cluster.get_mount(0) / "after-restore")
            except OSError as error:
                return error.errno

        with self.injector.keep_servers_down(*self.injector.server_ids):
            fault_injection.copy_directory(self.cluster.directory / "server", self.cluster.directory / "backup")
        with hlfs.Client(self.cluster.client_config) as client:
            abandoned_ids = create_files("abandoned")
        self.restore_backup("backup")
        self.record_call("compare", "former_client_fails", lambda: [errno.EIO, get_errno_of_former_mount()])
        with hlfs.Client(self.cluster.client_config) as client:
            record_final_state(self.record_call, client)
            self.record_call("compare", "restore_abandons_files", lambda: [False, client.exists("/jobs/abandoned0")])
            self.record_call("compare", "file_ids_are_new", lambda: [[], list(abandoned_ids & create_files("new"))])
        self.snapshots.read_all_snapshots()
        self.restore_backup("rolling-backup", "--accept-data-loss")
        with hlfs.Client(self.cluster.client_config) as client:
            record_archive(self.record_call, client)

    def record_all_phases(self):
        self.injector.kill_servers(*self.injector.server_ids)
        self.injector.start_servers(*self.injector.server_ids)
        self.cluster.wait_until_healthy()
        self.start_mounts()
        try:
            with self.keep_preloaded_files():
                self.record_load()
            self.record_restores()
        finally:
            (self.directory / "events.json").write_text(json.dumps(self.event_counts, indent=0, sort_keys=True))
            shutil.copytree(self.cluster.directory / "log", self.directory / "log")


def check_records(directory):
    """Prints the results, and returns whether all of them are right."""
    records = read_records(directory.glob("*.records"))
    check_counts, violations = JobChecker(records).check_all_rules()
    for rule, count in sorted(check_counts.items()):
        print(f"rule={rule} check_count={count} violation_count={len(violations.get(rule, []))}")
        for record in violations.get(rule, [])[:5]:
            print(f"  {str(record)[:400]}")
    if violations:
        return False
    rejections = dict([*plant_job_violations(records), *plant_history_violations(directory)])
    accepted_names = [name for name, is_rejected in rejections.items() if not is_rejected]
    print(f"planted_violation_count={len(rejections)} {accepted_names=}")
    return not accepted_names


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("output_directory", type=pathlib.Path, help="a new directory for the records and the logs")
    parser.add_argument("--servers", type=int, default=7, choices=range(5, 100), metavar="COUNT", help="at the start")
    parser.add_argument("--new-servers", type=int, default=2, choices=range(1, 100), metavar="COUNT",
                        help="that join before the first fault")
    parser.add_argument("--faults", nargs="+", choices=fault_injection.FAULT_NAMES, default=fault_injection.FAULT_NAMES,
                        metavar="FAULT", help="the faults of a round")
    parser.add_argument("--snapshots", action=argparse.BooleanOptionalAction, default=True,
                        help="take and read snapshots during the faults")
    parser.add_argument("--preload-mib", type=int, default=0, help="further data; 3000 cause a precopy")
    parser.add_argument("--rounds", type=int, default=1, help="how often each fault occurs")
    parser.add_argument("--seed", type=int, default=1, help="selects the order and the servers of the faults")
    return parser.parse_args()


def main():
    options = parse_options()
    if not os.environ.get("HLFS_IN_PRIVATE_NAMESPACES"):
        os.execvpe("unshare", ["unshare", "--net", "--mount", sys.executable, "-B", "-u", *sys.argv],
                   {**os.environ, "HLFS_IN_PRIVATE_NAMESPACES": "1"})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    random.seed(options.seed)
    options.output_directory = options.output_directory.resolve()
    lost_time_directory = options.output_directory / "lost-time"
    options.output_directory.mkdir(parents=True)
    lost_time_directory.mkdir()
    os.environ.update(HLFS_LOST_TIME_DIRECTORY=str(lost_time_directory), LD_PRELOAD=str(PRELOAD_LIBRARY))
    with create_local_cluster(options.servers) as cluster:
        PromiseCheck(cluster, options, make_machine_pauser(lost_time_directory)).record_all_phases()
    return 0 if check_records(options.output_directory) else 1


if __name__ == "__main__":
    sys.exit(main())
