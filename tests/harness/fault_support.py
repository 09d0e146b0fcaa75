"""Checked load for the fault tests. $HLFS_FAULT_ROUNDS (default 1) repeats each fault, at random instants."""
import collections
import contextlib
import json
import os
import pathlib
import random
import re
import subprocess
import sys
import time

import pytest

from local_cluster import HISTORY_TOOL, HLFS_BINARY, pause_processes, wait_until

MOUNT_RECORDER_NAMES = ["mount", "traversal"]  # NAME_recorder.py uses the directories /NAME-0, /NAME-1, ...
ROUND_COUNT = int(os.environ.get("HLFS_FAULT_ROUNDS", "1"))
PROGRESS_BYTES = 50_000  # About 200 operations.
# The errors that a state of the file system explains. The checker verifies that it does.
STATE_ERRORS = {"NotFound", "Exists", "NotDirectory", "IsDirectory", "NotEmpty", "InvalidArgument", "NotPermitted",
                "NoAttribute", "FileDeleted"}


def skip_unless_command_succeeds(*command):
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode != 0:
        pytest.skip(f"{command} has failed: {result.stderr}")


def iterate_rounds():
    for index in range(ROUND_COUNT):
        yield index
        time.sleep(random.random() if ROUND_COUNT > 1 else 0)


def count_events(cluster, name):
    """Returns the total of the running servers."""
    return cluster.run_json("events")["events"].get(name, 0)


def list_errors(history):
    """Omits the fenced writes of a file of which one was delayed by 8 s, as an outage of 10 s requires."""
    writes = re.findall(r'invoke_time: (\d+) return_time: (\d+) .*?file_id: (\d+) .*error: "WriteFenced"', history)
    late_file_ids = {file_id for start, end, file_id in writes if int(end) - int(start) >= 8 * 10**9}
    errors = collections.Counter(re.findall(r'error: "(\w+)"', history))
    errors["WriteFenced"] -= sum(file_id in late_file_ids for _, _, file_id in writes)
    return list(errors.elements())


class CheckedLoad:
    """Two library recorders, two recorders on all mounts, and the pipeline mix of `hlfs bench` with preloaded files."""

    def __init__(self, cluster, directory, mount_count):
        self.cluster = cluster
        self.directory = directory
        self.histories = [directory / f"{name}.history" for name in ("library-0", "library-1", *MOUNT_RECORDER_NAMES)]
        mounts = [cluster.get_mount(index) for index in range(mount_count)]
        self.library_recorders = [subprocess.Popen([*self.get_record_command(path), "--seconds", "86400", "--delay-us",
                                                    "20000"]) for path in self.histories[:2]]
        self.mount_recorders = [
            subprocess.Popen([sys.executable, "-B", pathlib.Path(__file__).with_name(f"{path.stem}_recorder.py"), path,
                              *mounts]) for path in self.histories[2:]]
        self.bench = subprocess.Popen([
            HLFS_BINARY, "bench", "--config", cluster.client_config, "--workers", "4", "--threads", "1",
            "--seconds", "86400", "--rate", "100", "--timeout", "300", "--preload", "400", "--preload-size", "32K",
            "--large-share", "0.02", "--reference-size", "32K", "--json",
            *(f"--{name}-file={directory / name}" for name in ("ready", "stop", "verify"))], stdout=subprocess.PIPE)
        self.processes = [*self.library_recorders, *self.mount_recorders, self.bench]

    def get_record_command(self, path):
        return [HISTORY_TOOL, "record", path, "--config", self.cluster.client_config, "--timeout", "300"]

    def wait_until(self, predicate, description="the predicate"):
        def check_processes_and_predicate():
            assert all(process.poll() is None for process in self.processes), "a load process has failed"
            return predicate()
        wait_until(check_processes_and_predicate, timeout=240, description=description)

    def wait_for_progress(self):
        """Returns once every recorder has completed further operations."""
        sizes = {path: path.stat().st_size + PROGRESS_BYTES for path in self.histories}
        self.wait_until(lambda: all(path.stat().st_size >= size for path, size in sizes.items()),
                        "the progress of all recorders")

    def wait_for_preload(self):
        """The preload has thousands of serial calls, so the timeouts apply to each call and to the recorders."""
        self.wait_until(lambda: all(path.exists() for path in self.histories), "the start of all recorders")
        while not (self.directory / "ready").exists():
            self.wait_for_progress()

    def start_rebalance(self, change_cluster):
        """Calls `change_cluster`, and returns at the instant at which 5% of all files are being moved."""
        def count_moving_files():
            """Omits the servers that do not answer within the command's 2 s, so the result is a lower bound."""
            outputs = (self.cluster.run("metrics", server["id"], check=False).stdout for server in servers)
            return sum(int(count) for output in outputs for count in re.findall(r'"copying"} (\d+)', output))

        # Without foreground load the movers reach their full concurrency, and the limit holds them in mid-copy.
        with pause_processes(*(process.pid for process in self.processes)):
            servers = self.cluster.run_json("status")["servers"]
            self.cluster.run("rebalance", "limit", 0.03)
            change_cluster()
            wait_until(lambda: 20 * count_moving_files() >= sum(server["file_count"] for server in servers))
        self.cluster.run("rebalance", "limit", 0)

    def stop_and_check(self, expected_errors):
        self.wait_for_progress()
        (self.directory / "stop").touch()
        for recorder in self.mount_recorders:
            recorder.terminate()
        for recorder in self.library_recorders:
            recorder.kill()
        assert all(recorder.wait(300) == 0 for recorder in self.mount_recorders)
        self.cluster.wait_for_rebalance()
        (self.directory / "verify").touch()
        report = json.loads(self.bench.communicate(timeout=300)[0])
        assert report["wrong_answer_count"] == 0 and report["verified_name_count"] > 0, report["examples"]
        assert report["error_count"] == 0 or "NoSpace" in expected_errors, report["examples"]
        for prefix in ("history", *MOUNT_RECORDER_NAMES):
            command = self.get_record_command(self.directory / f"final-{prefix}.history")
            subprocess.run([*command, "--read-tree", "--prefix", prefix], check=True, timeout=300)
        histories = list(self.directory.glob("*.history"))
        subprocess.run([HISTORY_TOOL, "check", *histories], check=True, timeout=300)
        errors = collections.Counter(error for path in histories for error in list_errors(path.read_text()))
        assert errors.keys() <= STATE_ERRORS | set(expected_errors), errors
        self.cluster.wait_for_rebalance()
        print(self.cluster.run("events", check=False).stdout)
        self.cluster.run("fsck", "--verify-content", "--compare-replicas", "--timeout", 120)


@contextlib.contextmanager
def run_checked_load(cluster, directory, mount_count=2, expected_errors=()):
    """Yields a CheckedLoad. Afterwards no client may have seen a wrong answer or an error, and fsck must be clean."""
    load = CheckedLoad(cluster, directory, mount_count)
    try:
        load.wait_for_preload()
        load.wait_for_progress()
        yield load
        load.stop_and_check(expected_errors)
    finally:
        for process in load.processes:
            process.kill()
        for process in load.processes:
            process.wait(60)
