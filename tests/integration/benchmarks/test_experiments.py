"""The commands of benchmarks/run.py, and the load generator for mounts."""
import json
import pathlib
import re
import subprocess

from local_cluster import HLFS_BINARY, REPOSITORY, wait_until
from mount_support import requires_fuse


def run_benchmark(*arguments):
    return subprocess.check_output([REPOSITORY / "benchmarks/run.py", *map(str, arguments)], text=True)


def test_each_command_prints_its_help():
    commands = set(re.findall(r"^  ([a-z][a-z-]+)  ", run_benchmark("--help"), re.MULTILINE))
    commands.remove("plot-growth")  # It needs benchmarks/packages.txt.
    for command in commands:
        assert f"usage: run.py {command}" in run_benchmark(command, "--help")


@requires_fuse
def test_pipeline_mix_through_mounts(tmp_path):
    report = json.loads(run_benchmark("experiment", "steady", "--through-mounts", "--servers", 3, "--seconds", 2,
                                      "--directory", tmp_path, "--", "--threads", 4, "--file-size", "1K-32K"))
    assert report["operations_per_second"] > 0 and report["verified_name_count"] > 0
    assert report["examples"] == [] and report["fsck"]["violation_count"] == 0
    assert not list(tmp_path.iterdir())


def test_pipeline_load_finds_changes_by_another_process(tmp_path):
    command = [pathlib.Path(HLFS_BINARY).with_name("pipeline_load"), tmp_path, "--threads=1", "--seconds=0",
               f"--ready-file={tmp_path}/ready", f"--start-file={tmp_path}/start"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            wait_until((tmp_path / "ready").exists)
            changed_path, renamed_path, *_ = tmp_path.rglob("*.bam")
            changed_path.write_bytes(bytes(4096))
            renamed_path.rename(renamed_path.with_name("other"))
        finally:
            (tmp_path / "start").touch()
        report = json.load(process.stdout)
    assert process.returncode == 1
    assert report["wrong_answers"].keys() == {"final:content", "final:false_not_found", "final:list_missing",
                                              "final:list_unexpected"}
