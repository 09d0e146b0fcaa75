"""The workflow benchmark of benchmarks/, on a local directory and on a growing cluster."""
import contextlib
import importlib
import json
import os
import pathlib
import subprocess
import sys
import tempfile
import time

import pytest

from local_cluster import HLFS_BINARY, REPOSITORY, create_local_cluster, pause_processes, wait_until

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


def make_machine_records(address, stolen_percent, precopy_end=0, move_end=0):
    """The join is in second 10, and `*_end` is the last second of work.

    The server adopts the table in second 42, and leads no shard in second 50.
    """
    for second in range(61):
        events = {"precopy.blob_added": max(min(second, precopy_end) - 10, 0), "move.committed": second}
        yield {"address": address, "sample": {
            "unix_time": second, "total_ticks": 100 * second, "steal_ticks": stolen_percent * second,
            "received_bytes": 1e8 * min(max(second - 10, 0), 5), "server_run_queue_seconds": 0.25 * second,
            "metrics": {"events": events, "refusals": {}, "layout_epoch": 0 if second == 50 else 1 + (second >= 42),
                        "misplaced_file_count": int(42 <= second < move_end),
                        "request_count": {"link": 10 * second, "lookup": 40 * second},
                        "request_seconds": {"link": 0.03 * second, "lookup": 0.01 * second}}}}


def test_breakdown_of_a_known_run(directory):
    """One of 10 new machines has half of its time stolen. One of 3 clients and a tenth of the echoes are slow."""
    new_servers = [f"new{index}" for index in range(10)]
    records = {address: [*make_machine_records(address, 50 if index == 9 else 5, 40 if index == 9 else 20 + index)]
               for index, address in enumerate(new_servers)}
    for index, link_microseconds in enumerate([5000, 7000, 90000]):
        timeline = {second: {"histograms": {"echo": [1024, 9, 8192, 1], "link": [link_microseconds, 10]},
                             "counters": {"completed": 100}} for second in range(60)}
        records[f"old{index}"] = [
            *make_machine_records(f"old{index}", 10, move_end=45 + 5 * index),
            {"process_count": 3, "timeline": timeline, "is_verified": True,
             "problems": {"error_count": 0, "wrong_answer_count": 0, "unissued_count": 0, "examples": []}}]
    records["schedule"] = [{"schedule": {
        "steady_time": 0, "join_time": 10, "end_time": 60, "new_servers": new_servers,
        "rebalance": [{"unix_time": 60, "moved_bytes": 10**10, "remaining_bytes": 0, "state": "idle", "epoch": 2,
                       "moved_file_count": 1}]}}]
    for name, lines in records.items():
        (directory / f"{name}.jsonl").write_text("\n".join(map(json.dumps, lines)))
    breakdown = run_report(directory)[1]["breakdown"]

    assert breakdown["duration_limit"] == {"mb_per_new_server": 3000, "mb_per_second": 100, "seconds": 30}
    assert {name: [phase[f"{label}_seconds"] for label in ("half", "p90", "last")]
            for name, phase in breakdown["phases"].items()} == {
                "precopy": [14, 18, 30], "publication": [32, 32, 32], "moves": [40, 45, 45]}
    precopy = breakdown["phases"]["precopy"]
    assert [(address, figures["stolen_percent"]) for address, figures in precopy["last_machines"].items()] == [
        ("new9", 50), ("new8", 5), ("new7", 5)]
    assert precopy["machines"]["new"] == pytest.approx(
        {"stolen_percent": 9.5, "received_mb_per_second": 500 / 18, "server_run_queue_percent": 25})
    growth = breakdown["windows"]["growth"]
    # Three echoes are all fast with a probability of 72.9%, and at most one is slow with 97.2%.
    assert growth["mutation_limit"] == {"p50_ms": 3 * 1.024, "p99_ms": 1.024 + 2 * 8.192}
    assert growth["clients"]["median_p99_ms"] == 7 and list(growth["clients"]["slowest"]) == ["old2", "old1", "old0"]
    assert growth["leaders"]["requests_per_call"] == pytest.approx(13 * 50 / 300)
    assert growth["leaders"]["operations"]["link"] == pytest.approx(
        {"per_second": 130, "per_call": 130 / 300, "mean_ms": 3, "time_percent": 75, "busiest_time_percent": 100 / 13})

    text = subprocess.check_output([REPOSITORY / "benchmarks/run.py", "workflow-report", directory], text=True)
    assert "growth, s 50 30 1.67" in [" ".join(line.split()) for line in text.splitlines()]


def test_sampled_metrics_count_requests():
    """The sampler's patterns match the text of a real server."""
    sys.path.insert(0, str(REPOSITORY / "benchmarks"))
    parse_metrics = importlib.import_module("harness.server_metrics").parse_metrics
    with create_local_cluster(3, shards_per_server=2) as cluster:
        cluster.run("mkdir", "/directory")
        cluster.wait_until_healthy()
        texts = [cluster.run("metrics", server_id).stdout for server_id in range(3)]
    metrics = parse_metrics("".join(texts))
    assert metrics["request_count"]["create"] >= 1 and "create" in metrics["request_seconds"]
    assert metrics["layout_epoch"] == 1 and metrics["misplaced_file_count"] == 0
    assert metrics["events"] and all(metrics["events"].values())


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
    breakdown = report["breakdown"]
    assert breakdown["windows"]["growth"]["machines"]["old"]["server_run_queue_percent"] >= 0
    assert breakdown["duration_limit"]["seconds"] < report["move"]["seconds"]
    assert list(directory.iterdir()) == []
