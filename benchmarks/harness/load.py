"""Load generator processes, coordinated through their ready, start, stop and verify files."""

import contextlib
import json
import math
import subprocess
import tempfile
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

from harness.processes import ExperimentError, Json, start_process
from local_cluster import LocalCluster, wait_until

SETUP_TIMEOUT_SECONDS = 7200
UNLIMITED_SECONDS = 86400


class Load:
    def __init__(self, process: subprocess.Popen[bytes], directory: Path) -> None:
        self.process = process
        self.directory = directory
        self.report_path = directory / "report.json"

    def check_running(self) -> None:
        if self.process.poll() is not None:
            raise ExperimentError(f"the load generator exited early with status {self.process.returncode}")

    def wait_until_ready(self) -> None:
        def is_ready() -> bool:
            self.check_running()
            return (self.directory / "ready").exists()

        wait_until(is_ready, SETUP_TIMEOUT_SECONDS, "the setup of the load generator")

    def start_measurement(self) -> None:
        (self.directory / "start").touch()

    def stop_measurement(self) -> None:
        (self.directory / "stop").touch()

    def measure_for(self, seconds: float) -> None:
        self.start_measurement()
        time.sleep(seconds)
        self.stop_measurement()

    def collect_report(self, allows_problems: bool = False) -> Json:
        """Starts the final verification. Raises after an error or a wrong answer, unless `allows_problems`."""
        (self.directory / "verify").touch()
        exit_status = self.process.wait()
        text = self.report_path.read_text()
        if not text:
            raise ExperimentError(f"the load generator exited with status {exit_status}")
        report = json.loads(text)
        if exit_status != 0 and not allows_problems:
            raise ExperimentError("errors or wrong answers:\n" + "\n".join(report["examples"]))
        return report


@contextlib.contextmanager
def start_load(command: Sequence[object]) -> Iterator[Load]:
    with tempfile.TemporaryDirectory(prefix="hlfs-load-") as directory_name:
        directory = Path(directory_name)
        words = [str(word) for word in command]
        for name in ("ready", "start", "stop", "verify"):
            words += [f"--{name}-file", str(directory / name)]
        with open(directory / "report.json", "wb") as output, start_process(words, stdout=output) as process:
            yield Load(process, directory)


def start_bench(cluster: LocalCluster, *options: object) -> contextlib.AbstractContextManager[Load]:
    return start_load([*cluster.get_command_prefix(), "bench", "--json", *options])


def start_pipeline_load(program: Path, mounts: Sequence[Path],
                        *options: object) -> contextlib.AbstractContextManager[Load]:
    return start_load([program, *mounts, "--prefix", f"load-{time.time_ns()}", "--keep-runs", 1, *options])


def start_together(*loads: Load) -> None:
    for load in loads:
        load.wait_until_ready()
    for load in loads:
        load.start_measurement()


def run_bench(cluster: LocalCluster, *options: object) -> Json:
    with start_bench(cluster, *options) as load:
        load.start_measurement()
        return summarize_report(load.collect_report())


def summarize_report(report: Json) -> Json:
    """Drops the histograms, and reduces the timeline to a few figures for each second."""
    summary = {key: value for key, value in report.items() if key != "timeline"}
    summary["latency"] = {name: {key: value for key, value in latency.items() if key != "buckets"}
                          for name, latency in report["latency"].items()}
    if "timeline" in report:
        summary["timeline"] = [{"unix_second": interval["unix_second"], "success_count": interval["success_count"],
                                "p99_ms": interval["latency"]["overall"]["p99_ms"],
                                "mutation_p99_ms": interval["latency"]["mutations"]["p99_ms"]}
                               for interval in report["timeline"]]
    return summary


def summarize_window(cluster: LocalCluster, load: Load, begin_time: float, end_time: float) -> Json:
    """Covers every second that overlaps the interval of Unix times. The load must have finished."""
    report = summarize_report(cluster.run_json("bench", "--merge", load.report_path, "--window-begin",
                                               math.floor(begin_time), "--window-end", math.ceil(end_time)))
    return {key: report[key] for key in ("seconds", "operations_per_second", "latency")}


def sleep_until_next_second() -> int:
    """Returns the Unix time, so that an event begins an interval of the timeline."""
    next_second = math.floor(time.time()) + 1
    time.sleep(max(0, next_second - time.time()))
    return next_second
