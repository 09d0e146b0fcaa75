"""Unmodified programs that work across two mounts while files move."""
import concurrent.futures
import contextlib
import json
import os
import pathlib
import random
import sqlite3
import subprocess

import pytest

from mount_support import MIB

SOURCE_DIRECTORY = pathlib.Path(__file__).parents[3] / "src"
SAMPLE_COUNT, READ_COUNT, READ_LENGTH = 6, 2000, 100
SNAKEFILE = """
rule all:
    input: expand("runs/{sample}/sorted.cram.crai", sample=glob_wildcards("reads/{sample}.sam").sample)

# Snakemake touches each output, which changes the mtime of all names of the reference.
rule link_reference:
    input: ancient("reference.fa")
    output: "runs/{sample}/reference.fa"
    shell: "ln {input} {output}"

rule sort_reads:
    input: reads="reads/{sample}.sam", reference=ancient("runs/{sample}/reference.fa")
    output: "runs/{sample}/sorted.cram"
    shell: "samtools sort -O cram --reference {input.reference} -o {output}.tmp {input.reads}; mv {output}.tmp {output}"

# This rule runs on the other mount.
rule index_reads:
    input: "runs/{sample}/sorted.cram"
    output: "runs/{sample}/sorted.cram.crai"
    shell: "cd {config[other_mount]} && samtools index {input}"
"""


def run_program(*arguments, cwd=None):
    """Returns stdout and stderr."""
    result = subprocess.run(arguments, cwd=cwd, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    assert result.returncode == 0, result.stdout
    return result.stdout


class Rebalance:
    """Adds two servers. A bandwidth limit keeps files moving from start() until wait()."""

    def __init__(self, cluster):
        self.cluster = cluster

    def start(self):
        self.cluster.run("rebalance", "limit", 1)
        self.cluster.add_servers(2)

    def wait(self):
        self.cluster.run("rebalance", "limit", 0)
        self.cluster.wait_for_rebalance()
        assert self.cluster.run_json("rebalance", "status")["moved_file_count"] > 0


@pytest.fixture(scope="module")
def archive(mounted_cluster):
    """Files that prolong every rebalance."""
    for index in range(400):
        (mounted_cluster.get_mount(0) / f"archive{index}").write_bytes(bytes([index % 256]) * (MIB // 4))


@pytest.fixture
def rebalance(mounted_cluster, archive):
    rebalance = Rebalance(mounted_cluster)
    yield rebalance
    rebalance.wait()
    assert mounted_cluster.run_json("fsck")["violation_count"] == 0


@pytest.fixture
def source_tree(tmp_path):
    tree = tmp_path / "tree"
    run_program("cp", "-r", SOURCE_DIRECTORY, tree)
    (tree / "large").write_bytes(random.Random(1).randbytes(9 * MIB))
    os.link(tree / "large", tree / "base/hard_link")
    os.symlink("../large", tree / "base/symbolic_link")
    os.setxattr(tree / "large", "user.sample", b"NA12878")
    return tree


def write_workflow_inputs(directory):
    generator = random.Random(1)
    genome = "".join(generator.choices("ACGT", k=2 * MIB))
    (directory / "reference.fa").write_text(f">chr1\n{genome}\n")
    (directory / "reads").mkdir()
    for sample in range(SAMPLE_COUNT):
        lines = [f"@SQ\tSN:chr1\tLN:{len(genome)}\n"]
        for index in range(READ_COUNT):
            start = generator.randrange(len(genome) - READ_LENGTH)
            bases = genome[start:start + READ_LENGTH]
            lines.append(f"read{index}\t0\tchr1\t{start + 1}\t60\t{READ_LENGTH}M\t*\t0\t0\t{bases}\t*\n")
        (directory / f"reads/{sample}.sam").write_text("".join(lines))
    (directory / "Snakefile").write_text(SNAKEFILE)


def test_snakemake_workflow_has_nothing_to_do_on_its_second_run(directories, rebalance):
    first, second = directories
    write_workflow_inputs(first)
    rebalance.start()
    run_program("snakemake", "--cores=4", "--latency-wait=0", "--config", f"other_mount={second}", cwd=first)
    rebalance.wait()
    assert "Nothing to be done" in run_program("snakemake", "--cores=4", "--config", f"other_mount={first}", cwd=second)
    assert (second / "reference.fa").stat().st_nlink == SAMPLE_COUNT + 1
    for run in (second / "runs").iterdir():
        output = run_program("samtools", "view", "-c", "-T", "reference.fa", "sorted.cram", "chr1", cwd=run)
        assert output == f"{READ_COUNT}\n"


def test_rsync_copy_has_no_differences(directories, rebalance, source_tree):
    run_program("rsync", "-aHX", f"{source_tree}/", directories[0] / "before")
    rebalance.start()
    run_program("rsync", "-aHX", f"{directories[1]}/before/", directories[0] / "during")
    rebalance.wait()
    for copy in ("before", "during"):
        assert run_program("rsync", "-aHXcni", "--delete", f"{source_tree}/", directories[1] / copy) == ""


def test_git_clone_passes_gc_and_fsck(directories, rebalance, source_tree):
    first, second = directories
    run_program("git", "init", source_tree)
    run_program("git", "add", ".", cwd=source_tree)
    run_program("git", "-c", "user.name=test", "-c", "user.email=test@localhost", "commit", "-mAdd", cwd=source_tree)
    run_program("git", "clone", source_tree, first / "origin")
    rebalance.start()
    run_program("git", "clone", second / "origin", second / "clone")
    for repository in (second / "origin", first / "clone"):
        run_program("git", "gc", cwd=repository)
        run_program("git", "fsck", "--full", "--strict", cwd=repository)
        assert run_program("git", "status", "--porcelain", cwd=repository) == ""


def test_tar_reports_no_changed_file(directories, rebalance, source_tree, tmp_path):
    first, second = directories
    run_program("tar", "-cf", tmp_path / "tree.tar", "-C", tmp_path, source_tree.name)
    run_program("tar", "-xf", tmp_path / "tree.tar", "-C", first)
    rebalance.start()
    assert run_program("tar", "-cf", second / "copy.tar", "-C", second, source_tree.name) == ""
    assert run_program("tar", "--compare", "-f", first / "copy.tar", "-C", tmp_path) == ""
    assert run_program("tar", "--compare", "-f", tmp_path / "tree.tar", "-C", second) == ""
    run_program("rm", "-r", first / source_tree.name)
    assert os.listdir(second) == ["copy.tar"]


def insert_rows(database_path, row_count):
    with contextlib.closing(sqlite3.connect(database_path, timeout=120, isolation_level=None)) as database:
        for _ in range(row_count):
            database.execute("BEGIN IMMEDIATE")
            database.execute("INSERT INTO rows SELECT count(*), randomblob(1000) FROM rows")
            database.execute("COMMIT")


def test_two_sqlite_writers_lose_no_row(directories, rebalance):
    paths = [directory / f"{index}.db" for index in range(4) for directory in directories]
    for path in paths[::2]:
        with contextlib.closing(sqlite3.connect(path)) as database:
            database.execute("CREATE TABLE rows (number INTEGER PRIMARY KEY, payload BLOB)")
    with concurrent.futures.ProcessPoolExecutor(len(paths)) as executor:
        results = executor.map(insert_rows, paths, [100] * len(paths))
        rebalance.start()
        list(results)
    for path in paths:
        with contextlib.closing(sqlite3.connect(path)) as database:
            assert database.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
            assert database.execute("SELECT count(*), max(number) FROM rows").fetchall() == [(200, 199)]


def test_fio_verifies_random_writes_from_the_other_mount(directories, rebalance):
    def run_fio(directory, *options):
        output = run_program("fio", "--output-format=json", "--size=8m", "--numjobs=4", "--rw=randwrite", "--bs=16k",
                             "--verify=crc32c", "--verify_state_save=0", "--disk_util=0", *options, "--name=pwrite",
                             "--name=mmap", "--ioengine=mmap", cwd=directory)
        return [job["read"]["io_bytes"] for job in json.loads(output)["jobs"]]

    run_fio(directories[0], "--create_only=1")
    rebalance.start()
    assert run_fio(directories[0], "--end_fsync=1") == [8 * MIB] * 8
    assert run_fio(directories[1], "--verify_only") == [8 * MIB] * 8
