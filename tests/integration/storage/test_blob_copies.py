"""The copies of blobs on the disks of five voters, and what the status and fsck say about them."""
import collections
import contextlib
import os
import shutil

from local_cluster import import_hlfs, wait_until
from machine_support import drop_down_voters
from separate_servers import SeparateServers

hlfs = import_hlfs()


def write_file(cluster, size_mib):
    """Returns the record of the shard that has the blobs."""
    with hlfs.Client(cluster.client_config) as client:
        client.write_bytes("/file", os.urandom(size_mib << 20))
    return get_shard(cluster)


def get_shard(cluster):
    shard_id = cluster.run_json("info", "/file")["data_shard"]
    return next(shard for shard in cluster.run_json("status")["shards"] if shard["id"] == shard_id)


def list_blob_files(cluster, shard, server_id):
    return sorted(cluster.get_data_directory(server_id).glob(f"replicas/{shard['id']}/blobs/??/*"))


def list_metadata_members(shard):
    return sorted(set(shard["voters"]) - set(shard["blob_holders"]))


def test_substitutes_of_full_holders_keep_their_copies_when_they_leave_and_restart(tmp_path):
    with SeparateServers(tmp_path, 5) as cluster:
        cluster.create_cluster(["size=256m"] * 5, create_options=["--shards-per-server", 1])
        shard = write_file(cluster, 0)
        filler_paths = [cluster.get_data_directory(server_id) / "filler" for server_id in shard["blob_holders"][1:]]
        for path in filler_paths:
            with open(path, "wb") as filler:
                os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(path.parent).free - (24 << 20))
        wait_until(lambda: "DISK_FULL" in cluster.get_problem_codes())
        write_file(cluster, 24)
        cluster.run("cluster", "set", "--voters", 3)
        substitutes = list_metadata_members(shard)
        for server_id in substitutes:
            cluster.kill_server(server_id)
            wait_until(lambda: "REPLICA_EXCLUDED" in cluster.get_problem_codes())
            cluster.start_server(server_id)
            wait_until(lambda: {"SERVER_DOWN", "REPLICA_EXCLUDED"}.isdisjoint(cluster.get_problem_codes()))

        wait_until(lambda: "REBUILD_BLOCKED" in cluster.get_problem_codes()
                   or not any(list_blob_files(cluster, shard, server_id) for server_id in substitutes))
        names = [path.name for server_id in range(5) for path in list_blob_files(cluster, shard, server_id)]
        assert min(map(names.count, names)) >= 3
        for path in filler_paths:
            path.unlink()
        cluster.wait_for_rebalance()
        wait_until(lambda: not any(list_blob_files(cluster, shard, server_id) for server_id in substitutes))


def test_promoted_substitute_replaces_the_file_of_an_interrupted_write(start_cluster):
    cluster = start_cluster(5, shards_per_server=1)
    shard = write_file(cluster, 0)
    owner, _, dead_holder = shard["blob_holders"]
    cluster.kill_server(dead_holder)
    write_file(cluster, 1)
    [source_path] = list_blob_files(cluster, shard, owner)
    # The planner promotes either member.
    for server_id in list_metadata_members(shard):
        path = cluster.get_data_directory(server_id) / source_path.relative_to(cluster.get_data_directory(owner))
        cluster.kill_server(server_id)
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(b"")
        cluster.start_server(server_id)
        wait_until(lambda: cluster.run("server", "ok-to-stop", dead_holder, check=False).returncode == 0)
    cluster.run("server", "remove", dead_holder)
    cluster.wait_for_rebalance()
    for server_id in get_shard(cluster)["blob_holders"]:
        assert [path.stat().st_size for path in list_blob_files(cluster, shard, server_id)] == [
            source_path.stat().st_size]


def test_status_names_the_last_copy_and_then_the_unavailable_content(start_cluster):
    cluster = start_cluster(5, shards_per_server=1)
    shard = write_file(cluster, 1)
    for server_id in shard["blob_holders"][:2]:
        cluster.kill_server(server_id)
    wait_until(lambda: all(server["excluded_replica_count"] == 6 for server in cluster.run_json("status")["servers"]
                           if server["id"] in shard["blob_holders"][:2]))
    wait_until(lambda: cluster.run_json("status")["serving"])
    assert "LAST_BLOB_COPY" in cluster.get_problem_codes()

    drop_down_voters(cluster, shard["blob_holders"][2])
    cluster.kill_server(shard["blob_holders"][2])

    def has_all_leaders():
        status = cluster.run_json("status")
        return sum(server["led_shard_count"] for server in status["servers"]) == len(status["shards"])

    wait_until(has_all_leaders)
    status = cluster.run_json("status")
    assert not status["serving"]
    assert "CONTENT_UNAVAILABLE" in [problem["code"] for problem in status["problems"]]
    result = cluster.run("fsck", "--timeout", 1, check=False)
    assert result.returncode == 1 and "may have blob" in result.stderr


def test_fsck_finds_no_violation_while_two_blob_holders_are_down(start_cluster):
    cluster = start_cluster(5, shards_per_server=1)
    shard = write_file(cluster, 1)
    for server_id in shard["blob_holders"][1:]:
        cluster.kill_server(server_id)
    report = cluster.run_json("fsck", "--timeout", 60)
    assert report["violation_count"] == 0 and report["unanswered_replica_count"] > 0


def test_removal_ends_beside_a_blob_directory_that_cannot_be_listed(start_cluster):
    cluster = start_cluster(4, shards_per_server=1)
    shard = write_file(cluster, 1)
    server_id = shard["blob_holders"][2]
    wait_until(lambda: list_blob_files(cluster, shard, server_id))
    damaged_path = list_blob_files(cluster, shard, server_id)[0].parent.parent / "00"
    damaged_path.symlink_to("00")
    cluster.run("server", "remove", server_id)
    cluster.run("rebalance", "wait", "--timeout", 60)
    assert list(damaged_path.parent.glob("0[1-9a-f]/*")) == []


def test_dead_server_is_removed_although_a_blob_has_no_file_left(start_cluster):
    cluster = start_cluster(4, shards_per_server=1)
    shard = write_file(cluster, 1)
    wait_until(lambda: all(list_blob_files(cluster, shard, server_id) for server_id in shard["blob_holders"]))
    cluster.wait_for_replication()
    cluster.wait_until_healthy()
    cluster.kill_server(shard["blob_holders"][2])
    for server_id in shard["blob_holders"]:
        list_blob_files(cluster, shard, server_id)[0].unlink()
    cluster.run("server", "remove", shard["blob_holders"][2])
    cluster.run("rebalance", "wait", "--timeout", 60)
    assert "BLOB_DAMAGED" in cluster.get_problem_codes()


def test_file_keeps_three_copies_while_a_holder_of_its_next_shard_is_full(tmp_path):
    with SeparateServers(tmp_path, 4) as cluster:
        cluster.create_cluster(["size=256m"] * 4, create_options=["--shards-per-server", 1])
        with hlfs.Client(cluster.client_config) as client:
            for index in range(60):
                client.write_bytes(f"/file{index}", bytes([index]) * (1 << 18))
        cluster.wait_for_rebalance()
        with open(cluster.get_data_directory(0) / "filler", "wb") as filler:
            os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(cluster.get_data_directory(0)).free - (16 << 20))
        wait_until(lambda: "DISK_FULL" in cluster.get_problem_codes())
        cluster.run("server", "remove", 3)
        cluster.run("rebalance", "wait", "--timeout", 20, check=False)
        servers_by_content = collections.defaultdict(set)
        for server_id in range(4):
            for path in cluster.get_data_directory(server_id).glob("replicas/*/blobs/??/*"):
                with contextlib.suppress(FileNotFoundError):
                    servers_by_content[path.read_bytes()[4096:4097]].add(server_id)
        assert min(len(servers_by_content[bytes([index])]) for index in range(60)) >= 3
