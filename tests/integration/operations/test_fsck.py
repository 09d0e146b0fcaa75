"""`hlfs fsck` against real servers. tests/unit/fsck plants the violations that concern rows."""
import json

import pytest

from local_cluster import run_hlfs, wait_until

BLOB_FILE_BYTES = 300_000


@pytest.fixture
def cluster(start_cluster, tmp_path):
    """Has one file, with two names and one blob on each of three servers."""
    cluster = start_cluster(3)
    (tmp_path / "file").write_bytes(bytes(range(250)) * (BLOB_FILE_BYTES // 250))
    cluster.run("put", tmp_path / "file", "/file")
    cluster.run("ln", "/file", "/link")
    cluster.wait_for_rebalance()
    cluster.wait_until_healthy()
    wait_until(lambda: "blob_copy" not in run_fsck(cluster, "--verify-content")[1]["pending"])
    return cluster


def list_blob_files(cluster):
    paths = list(cluster.directory.glob("server/*/replicas/*/blobs/??/*"))
    assert len(paths) == 3
    return paths


def run_fsck(cluster, *options):
    result = cluster.run("fsck", "--json", *options, check=False)
    return result.returncode, json.loads(result.stdout)


def test_counts_the_files_of_a_clean_cluster(cluster):
    exit_status, report = run_fsck(cluster, "--verify-content", "--compare-replicas")
    assert exit_status == 0
    expected = {"file_count": 1, "name_count": 2, "blob_count": 1, "data_bytes": BLOB_FILE_BYTES, "misplaced_count": 0,
                "violation_count": 0}
    assert {key: report[key] for key in expected} == expected


def test_a_blob_needs_a_majority(cluster):
    paths = list_blob_files(cluster)
    paths[0].unlink()
    exit_status, report = run_fsck(cluster)
    assert (exit_status, report["pending"].get("blob_copy")) == (0, 1)
    paths[1].unlink()
    exit_status, report = run_fsck(cluster)
    assert (exit_status, report["violations"]) == (1, {"blob_without_majority": 1})


def test_only_content_verification_finds_corrupt_blobs(cluster):
    for path in list_blob_files(cluster):
        with open(path, "r+b") as file:
            file.seek(BLOB_FILE_BYTES // 2)
            file.write(b"corrupt")
    assert run_fsck(cluster)[0] == 0
    exit_status, report = run_fsck(cluster, "--verify-content")
    assert (exit_status, report["violations"]) == (1, {"blob_without_majority": 1})


def test_fails_until_the_rebalance_has_finished(cluster):
    cluster.run("bench", "--workers", 8, "--seconds", 0, "--preload", 256, "--keep-runs", 0)
    cluster.run("rebalance", "pause")
    cluster.add_servers(3)
    exit_status, report = run_fsck(cluster, "--timeout", 120)
    assert (exit_status, report["violation_count"]) == (1, 0)
    assert report["misplaced_count"] > 0
    cluster.run("rebalance", "resume")
    cluster.wait_for_rebalance()
    assert run_fsck(cluster, "--timeout", 120)[0] == 0


def test_works_with_one_server_down_but_not_with_two(cluster):
    cluster.kill_server(2)
    assert run_fsck(cluster, "--timeout", 120)[0] == 0
    cluster.kill_server(1)
    result = cluster.run("fsck", "--timeout", 1, check=False)
    assert result.returncode == 1
    assert "has no leader" in result.stderr


def test_finds_the_shards_through_a_removed_server_with_an_outdated_map(cluster):
    for first_id in (0, 3):
        cluster.add_servers(3)
        cluster.run("server", "remove", *range(first_id, first_id + 3))
        cluster.wait_for_rebalance()
    lines = cluster.admin_config.read_text().splitlines()
    addresses = [line for line in lines if line.startswith("address = ")]
    config = cluster.directory / "removed.conf"
    config.write_text("".join(f"{line}\n" for line in lines if line not in addresses[1:]))
    report = json.loads(run_hlfs("--config", config, "fsck", "--json").stdout)
    assert (report["file_count"], report["violation_count"]) == (1, 0)


def test_refuses_client_credentials(cluster):
    result = run_hlfs("--config", cluster.client_config, "fsck", check=False)
    assert (result.returncode, result.stdout) == (1, "")
    assert "requires administrator credentials" in result.stderr
