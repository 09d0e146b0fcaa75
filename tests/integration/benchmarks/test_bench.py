"""`hlfs bench` and the demo against real servers."""
import json
import signal
import subprocess
import sys

import pytest

from local_cluster import HLFS_BINARY, REPOSITORY, run_hlfs, wait_until

WORKLOADS = ["pipeline", "create", "read", "lookup", "delete", "hard-links", "large-directory", "small-directories"]
COMMON_OPTIONS = ["--workers", "8", "--threads", "2", "--seconds", "240"]


@pytest.mark.parametrize("workload", WORKLOADS)
def test_workload_has_no_wrong_answer(shared_cluster, workload):
    report = shared_cluster.run_json("bench", *COMMON_OPTIONS, "--workload", workload, "--preload", 400,
                                     "--operations", 320, "--large-share", 0.05, "--large-size", "100K-200K")
    assert (report["operation_count"], report["error_count"], report["wrong_answer_count"]) == (320, 0, 0)
    assert report["latency"]["overall"]["count"] == 320


def test_open_loop_accounts_for_every_scheduled_operation(shared_cluster):
    report = shared_cluster.run_json("bench", "--workers", 2, "--seconds", 1, "--rate", 200_000)
    assert report["unissued_count"] > 0
    assert report["operation_count"] + report["unissued_count"] == 200_000
    assert report["latency"]["overall"]["miss_count"] == report["unissued_count"]
    assert report["latency"]["overall"]["p99_ms"] is None


def test_reports_merge(shared_cluster, tmp_path):
    paths = [tmp_path / "first.json", tmp_path / "second.json"]
    for path in paths:
        path.write_text(shared_cluster.run("bench", *COMMON_OPTIONS, "--operations", 80, "--json").stdout)
    merged = json.loads(run_hlfs("bench", "--json", "--merge", *paths).stdout)
    assert (merged["worker_count"], merged["latency"]["overall"]["count"]) == (16, 160)


def test_verification_finds_changes_by_another_client(shared_cluster, tmp_path):
    ready_file, start_file = tmp_path / "ready", tmp_path / "start"
    command = [HLFS_BINARY, "--config", shared_cluster.client_config, "bench", "--json", "--workload", "create",
               "--workers", "1", "--preload", "4", "--seconds", "0", "--prefix", "/changed", "--ready-file", ready_file,
               "--start-file", start_file]
    directory = "/changed/project0/sample0/directory0"
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            wait_until(ready_file.exists)
            shared_cluster.run("mv", f"{directory}/file0", f"{directory}/renamed")
            shared_cluster.run("mv", f"{directory}/file1", f"{directory}/file2")
            shared_cluster.run("ln", f"{directory}/file3", "/changed/link")
        finally:
            start_file.touch()
        report = json.loads(process.stdout.read())
    assert process.returncode == 1
    kinds = {"list_missing", "list_unexpected", "file_id", "content", "link_count"}
    assert {f"final:{kind}" for kind in kinds} <= set(report["wrong_answers"])


@pytest.mark.parametrize("options, expected_message", [
    (["--workload", "other"], "unknown workload"), (["--file-size", "4M-1M"], "invalid size"),
    (["--workers", "0"], "worker count"), (["--burst-factor", "2"], "open loop"),
    (["--prefix", "/"], "cannot create /"), (["--merge", "/dev/null"], "not a report")])
def test_refuses_invalid_options(shared_cluster, options, expected_message):
    result = shared_cluster.run("bench", *options, check=False)
    assert result.returncode == (1 if options[0] in ("--prefix", "--merge") else 2)
    assert expected_message in result.stderr


def start_demo(directory):
    return subprocess.Popen([REPOSITORY / "benchmarks/run.py", "demo", "--program", HLFS_BINARY, "--directory",
                             directory, "--files", "128", "--rate", "200"], stdout=subprocess.PIPE, text=True)


def test_demo_succeeds_and_cleans_up(tmp_path):
    with start_demo(tmp_path) as demo:
        output = demo.stdout.read()
    assert demo.returncode == 0
    assert "0 errors and 0 wrong answers" in output
    assert not list(tmp_path.iterdir())


def test_interrupted_demo_cleans_up(tmp_path):
    with start_demo(tmp_path) as demo:
        next(line for line in demo.stdout if "Loading" in line)
        demo.send_signal(signal.SIGTERM)
        demo.stdout.read()
    assert demo.returncode == 130
    assert str(tmp_path) not in subprocess.check_output(["ps", "-eww", "-o", "args"], errors="replace")
    assert not list(tmp_path.iterdir())


def test_interrupt_during_the_start_of_a_load_ends_its_process():
    source = """if True:
        import run, signal, subprocess, sys
        from harness import load
        def start_and_interrupt(*arguments, start_process=subprocess.Popen, **options):
            global process
            process = start_process(*arguments, **options)
            signal.raise_signal(signal.SIGINT)
            return process
        subprocess.Popen = start_and_interrupt
        signal.signal(signal.SIGINT, signal.default_int_handler)
        try:
            load.start_load(["sh", "-c", "exec sleep 20"]).__enter__()
        except KeyboardInterrupt:
            sys.exit(process.poll() is None)
        sys.exit("no KeyboardInterrupt")"""
    subprocess.run([sys.executable, "-B", "-c", source], cwd=REPOSITORY / "benchmarks", check=True)
