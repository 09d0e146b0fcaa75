"""hlfs snapshot, and the option --snapshot of the file commands."""
import os

import pytest

from local_cluster import run_hlfs, wait_until


def list_names(cluster):
    return [snapshot["name"] for snapshot in cluster.run_json("snapshot", "list")]


def test_snapshot_keeps_a_deleted_tree_until_its_own_deletion(start_cluster, tmp_path):
    cluster = start_cluster(3)
    content = os.urandom(1_000_000)
    (tmp_path / "run").mkdir()
    (tmp_path / "run" / "out.bam").write_bytes(content)
    cluster.run("put", "-r", tmp_path / "run", "/run")
    cluster.run("snapshot", "create", "daily")
    assert list_names(cluster) == ["daily"] and "daily" in cluster.run("snapshot", "list").stdout
    (tmp_path / "later").write_bytes(b"later")
    cluster.run("put", tmp_path / "later", "/run/out.bam")
    cluster.run("rm", "-r", "/run")

    assert cluster.run("ls", "--snapshot", "daily", "/run").stdout.split() == ["out.bam"]
    assert cluster.run_json("info", "--snapshot", "daily", "/run/out.bam")["link_count"] == 1
    cluster.run("get", "-r", "--snapshot", "daily", "/run", tmp_path / "copy")
    assert (tmp_path / "copy" / "out.bam").read_bytes() == content
    cluster.run("snapshot", "restore", "daily", "/run/out.bam", "/restored")
    cluster.run("get", "/restored", tmp_path / "restored")
    assert (tmp_path / "restored").read_bytes() == content

    wait_until(lambda: cluster.run_json("status")["snapshot_bytes"] >= len(content))
    assert "snapshots:  1, holding" in cluster.run("status").stdout
    cluster.run("snapshot", "delete", "daily")
    wait_until(lambda: cluster.run_json("status")["snapshot_bytes"] == 0)
    cluster.check_file_system("--verify-content")


def test_sync_exports_each_snapshot_incrementally(start_cluster, tmp_path):
    cluster = start_cluster(1)
    source, target = tmp_path / "source", tmp_path / "target"
    source.mkdir()
    contents = {name: os.urandom(50_000) for name in ("kept", "changed", "deleted")}
    for name, content in contents.items():
        (source / name).write_bytes(content)
    os.link(source / "kept", source / "link")
    cluster.run("sync", source, "hlfs:/run")
    cluster.run("snapshot", "create", "first")
    (source / "changed").write_bytes(b"later")
    (source / "deleted").unlink()
    cluster.run("sync", "--delete", source, "hlfs:/run")
    cluster.run("snapshot", "create", "second")
    cluster.run("rm", "-r", "/run")

    def export_snapshot(name, *options):
        return cluster.run_json("sync", "--snapshot", name, "--delete", *options, "hlfs:/run", target)

    def read_files():
        return {path.name: path.read_bytes() for path in target.iterdir()}

    assert cluster.run_json("du", "--snapshot", "first", "/run")[0]["size_bytes"] == 150_000
    export_snapshot("first")
    assert read_files() == {**contents, "link": contents["kept"]}
    summary = export_snapshot("second")
    assert (summary["copied_count"], summary["copied_bytes"], summary["deleted_count"]) == (1, 5, 1)
    expected = {"kept": contents["kept"], "link": contents["kept"], "changed": b"later"}
    assert read_files() == expected and (target / "kept").samefile(target / "link")

    modify_time_ns = (target / "changed").stat().st_mtime_ns
    (target / "changed").write_bytes(b"wrong")
    os.utime(target / "changed", ns=(modify_time_ns, modify_time_ns))
    assert export_snapshot("second", "--verify", "--dry-run")["copied_count"] == 1
    export_snapshot("second", "--verify")
    assert read_files() == expected


def test_schedule_deletes_only_its_own_snapshots(start_cluster):
    cluster = start_cluster(1)
    cluster.run("snapshot", "create", "manual")
    assert cluster.run("snapshot", "schedule", "--every", "1s", "--keep", 2).stdout == "schedule: every 1s, keeping 2\n"
    seen_names = set()
    wait_until(lambda: seen_names.update(list_names(cluster)) or len(seen_names) > 4)
    assert cluster.run_json("snapshot", "schedule") == {"interval_seconds": 1, "keep_count": 2}
    names = list_names(cluster)
    assert len(names) == 3 and names[0] == "manual" and names[1].startswith("auto-")
    assert cluster.run("snapshot", "schedule", "--off").stdout == "schedule: none\n"


@pytest.fixture(scope="module")
def cluster_with_snapshot(shared_cluster):
    shared_cluster.run("mkdir", "/directory")
    shared_cluster.run("snapshot", "create", "first")
    return shared_cluster


@pytest.mark.parametrize("command, exit_status, message", [
    ("snapshot create first", 1, "the snapshot first exists"),
    ("snapshot create a/b", 1, "ASCII letters"),
    ("snapshot delete missing", 1, "no snapshot has the name"),
    ("ls --snapshot missing /", 1, "no snapshot has the name"),
    ("ls --snapshot first /missing", 1, "No such file"),
    ("sync --snapshot first /missing hlfs:/directory", 2, "a snapshot is read-only"),
    ("snapshot restore first /missing", 1, "the source in the snapshot"),
    ("snapshot restore first /directory", 1, "the target exists"),
    ("snapshot restore first /directory /missing/target", 1, "the target's directory"),
    ("snapshot schedule --every 1h", 2, "--every with --keep"),
    ("snapshot schedule --every 0h --keep 1", 2, "positive integer"),
    ("snapshot schedule --every 1h --keep 32", 1, "expected 1 to 31"),
])
def test_invalid_command_is_refused(cluster_with_snapshot, command, exit_status, message):
    result = cluster_with_snapshot.run(*command.split(), check=False)
    assert result.returncode == exit_status and message in result.stderr
    assert list_names(cluster_with_snapshot) == ["first"]


def test_client_key_lists_snapshots_but_cannot_delete_one(cluster_with_snapshot):
    prefix = ["--config", cluster_with_snapshot.client_config, "snapshot"]
    assert "first" in run_hlfs(*prefix, "list").stdout
    assert run_hlfs(*prefix, "delete", "first", check=False).returncode == 1
    assert list_names(cluster_with_snapshot) == ["first"]
