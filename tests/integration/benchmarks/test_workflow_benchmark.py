"""The workflow benchmark of benchmarks/, on a local directory and on a growing cluster."""
import contextlib
import json
import os
import pathlib
import subprocess
import tempfile
import time

import pytest

from local_cluster import HLFS_BINARY, REPOSITORY, pause_processes, wait_until

TOOL_DIRECTORY = pathlib.Path(HLFS_BINARY).parent


@pytest.fixture
def directory():
    with tempfile.TemporaryDirectory(prefix="hlfs-test-") as name:
        yield pathlib.Path(name)


@contextlib.contextmanager
def run_loads(directory, process_count, *options):
    """Yields the processes when their measurement has started, and waits for their end."""
    with contextlib.ExitStack() as stack:
        processes = []
        for index in range(process_count):
            command = [TOOL_DIRECTORY / "workflow_load", directory, "--workers", 4, "--process-index", index,
                       "--process-count", process_count, *options]
            output = stack.enter_context(open(directory / f"{index}.jsonl", "w"))
            processes.append(stack.enter_context(subprocess.Popen(map(str, command), stdout=output)))
            stack.callback(processes[-1].kill)
        wait_until((directory / "workflow/control/started").exists)
        yield processes
        for process in processes:
            process.wait(120)


def run_benchmark(name, *arguments):
    """Returns the exit status and the JSON output, or the error message if there is no output."""
    result = subprocess.run([REPOSITORY / "benchmarks/run.py", name, "--json", *map(str, arguments)],
                            capture_output=True, text=True)
    return result.returncode, json.loads(result.stdout) if result.stdout else result.stderr


def run_report(directory, *options):
    return run_benchmark("workflow-report", *directory.glob("*.jsonl"), *options)


@pytest.mark.exclusive_processors
def test_report_merges_all_processes(directory):
    with run_loads(directory, 2, "--rate", 500, "--seconds", 5) as processes:
        pass
    assert [process.returncode for process in processes] == [0, 0]
    status, report = run_report(directory)
    assert status == 0
    latency = report["steady"]["latency"]
    assert latency["overall"]["count"] / report["steady"]["seconds"] == pytest.approx(1000, rel=0.15)
    assert latency["overall"]["count"] / latency["rename_directory"]["count"] == pytest.approx(163, rel=0.35)
    aggregates = {"overall", "metadata", "mutations", "mutations_with_data", "data", "start_delay"}
    assert sum(latency[name]["count"] for name in latency.keys() - aggregates) == latency["overall"]["count"]

    (directory / "1.jsonl").unlink()
    status, message = run_report(directory)
    assert status == 1 and "1 workflow_load processes, expected 2" in message


def test_link_count_of_shared_reference_is_exact(directory):
    with run_loads(directory, 2, "--seconds", 600):
        os.link(directory / "workflow/references/genome-0.fa", directory / "extra-link")
        (directory / "workflow/control/stop").touch()
    status, report = run_report(directory)
    assert (status, report["wrong_answer_count"]) == (1, 1)
    assert "genome-0.fa: st_nlink=" in report["examples"][0]


def test_archive_profile_checks_every_directory(directory):
    with run_loads(directory, 2, "--archive-directories", 1030, "--seconds", 600):
        paths = list(directory.glob("workflow/samples/*/*/*/metadata.json"))
        assert len(paths) == 1030
        paths[0].parent.with_name("extra").mkdir()
        (directory / "workflow/control/stop").touch()
    problems = [json.loads(path.read_text().splitlines()[-1])["problems"] for path in directory.glob("*.jsonl")]
    (example,) = [example for problem in problems for example in problem["examples"]]
    assert '"extra"' in example


def test_stall_counts_from_the_scheduled_start(directory):
    with run_loads(directory, 1, "--rate", 200, "--seconds", 6) as (process,):
        time.sleep(1)
        with pause_processes(process.pid):
            time.sleep(2)
    assert run_report(directory)[1]["steady"]["latency"]["overall"]["p99_ms"] > 1500


@pytest.mark.exclusive_processors
def test_unissued_calls_are_misses(directory):
    with run_loads(directory, 1, "--rate", 500, "--seconds", 4) as (process,):
        time.sleep(1)
        with pause_processes(process.pid):
            time.sleep(6)
    steady = run_report(directory)[1]["steady"]
    assert steady["latency"]["overall"]["count"] / steady["seconds"] == pytest.approx(500, rel=0.15)
    assert steady["latency"]["mutations"]["miss_count"] > 100
    assert steady["latency"]["mutations"]["p99_ms"] is None


def test_figures_of_a_known_run(directory):
    """The move has 95% of its bytes after 38 of 50 s. Mutations take 4 ms before it, and 10 ms in its last 5 s."""
    timeline = {second: {"histograms": {"echo": [2000, 1], "link": [10000 if second >= 55 else 4000, 10]},
                         "counters": {"write": 10**7}} for second in range(60)}
    rebalance = [{"unix_time": unix_time, "moved_bytes": moved_mb * 10**6, "remaining_bytes": 0, "state": state,
                  "moved_file_count": moved_mb, "eta_seconds": 30} for unix_time, moved_mb, state in
                 [(20, 250, "running"), (48, 950, "running"), (60, 1000, "idle")]]
    records = [{"process_count": 1, "timeline": timeline, "is_verified": True,
                "problems": {"error_count": 0, "wrong_answer_count": 0, "unissued_count": 0, "examples": []},
                "schedule": {"steady_time": 0, "join_time": 10, "end_time": 60, "new_servers": ["new"],
                             "rebalance": rebalance}}]
    records += [{"address": address, "sample": {"unix_time": second, "server_cpu_seconds": second * core_share,
                                                "received_bytes": second * received_rate, "sent_bytes": second * 3e7}}
                for address, core_share, received_rate in [("old", 0.25, 1e7), ("new", 0.5, 7e7)]
                for second in range(61)]
    (directory / "run.jsonl").write_text("\n".join(map(json.dumps, records)))
    report = run_report(directory, "--link-mb-per-second", 100)[1]
    assert [(window["begin_time"], window["latency"]["mutations"]["p99_round_trips"])
            for window in report["windows"]] == [(10, 2), (30, 5)]
    assert report["steady"]["network_bytes_per_written_byte"] == pytest.approx(3)
    assert report["steady"]["core_percent"]["server"]["max"] == pytest.approx(25)
    expected = {"file_mb_per_second_per_new_server": 20, "min_link_share": 0.7, "tail_time_share": 0.24,
                "first_eta_error": -0.25}
    assert {key: report["move"][key] for key in expected} == pytest.approx(expected)

    records[0]["schedule"] = {"steady_time": 0, "join_time": 10, "fault_time": 20, "end_time": 60}
    (directory / "run.jsonl").write_text("\n".join(map(json.dumps, records)))
    report = run_report(directory)[1]
    assert (report["steady"]["seconds"], report["fault"]["begin_time"], report["fault"]["seconds"]) == (10, 20, 40)


@pytest.mark.skipif(os.geteuid() != 0 or not os.path.exists("/dev/fuse"), reason="needs root and /dev/fuse")
def test_growth_on_limited_links(directory):
    status, report = run_benchmark(
        "workflow-growth", "--program", HLFS_BINARY, "--tool-directory", TOOL_DIRECTORY, "--directory", directory,
        "--servers", 3, "--new-servers", 1, "--clients", 1, "--mounts-per-client", 2, "--workers", 4, "--rate", 200,
        "--preload-mb", 30, "--warmup-seconds", 0, "--steady-seconds", 2, "--move-seconds", 240, "--timeout", 240)
    assert status == 0, report
    assert report["move"]["is_complete"] and report["move"]["moved_bytes"] > 0
    assert 0 < report["move"]["min_link_share"] < 1.05
    assert report["growth"]["round_trip_ms"] > 0 and report["growth"]["latency"]["mutations"]["count"] > 0
    assert list(directory.iterdir()) == []
