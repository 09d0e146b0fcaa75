"""A file that is written under a temporary name is born on the shard of its final name."""
import pytest

from known_issues import expect_failure
from local_cluster import import_hlfs

hlfs = import_hlfs()

FINAL_NAMES = ["reads.part", ".nextflow.config", ".env.sample"]


def list_misplaced_paths(cluster, directory, make_temporary_path):
    misplaced_paths = []
    with hlfs.Client(str(cluster.client_config)) as client:
        for index in range(4):
            client.mkdir(f"/{directory}-{index}")
            for path in (f"/{directory}-{index}/{name}" for name in FINAL_NAMES):
                shards = set()
                for created_path in (make_temporary_path(path), path):
                    client.write_bytes(created_path, b"content")
                    shards.add(cluster.run_json("info", created_path)["data_shard"])
                if len(shards) > 1:
                    misplaced_paths.append(path)
    return misplaced_paths


def test_generated_name_shares_the_shard_of_a_name_that_looks_temporary(shared_cluster):
    assert list_misplaced_paths(shared_cluster, "generated", hlfs.make_temporary_path) == []


@pytest.mark.wide_only
def test_suffixed_name_shares_the_shard_of_a_name_that_looks_temporary(shared_cluster):
    misplaced_paths = list_misplaced_paths(shared_cluster, "suffixed", lambda path: path + ".tmp")
    with expect_failure("temporary-suffix-changes-shard"):
        assert misplaced_paths == []
