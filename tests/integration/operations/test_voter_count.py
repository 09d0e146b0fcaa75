"""The number of voters of each shard, and the failures that five tolerate."""
import os

from local_cluster import pause_processes, run_hlfs


def assert_voter_count(cluster, voter_count):
    status = cluster.run_json("status")
    owners = {shard_id: server["id"] for server in status["servers"] for shard_id in server["shards"]}
    assert {shard["id"] for shard in status["shards"]} == set(owners)
    for shard in status["shards"]:
        assert len(set(shard["voters"])) == voter_count
        assert len(shard["blob_holders"]) == 3 and set(shard["blob_holders"]) <= set(shard["voters"])
        assert owners[shard["id"]] in shard["blob_holders"]


def test_fifth_server_and_the_setting_change_the_voter_count(start_cluster):
    cluster = start_cluster(4)
    assert_voter_count(cluster, 3)
    cluster.add_servers(1)
    cluster.wait_for_rebalance()
    assert_voter_count(cluster, 5)
    result = cluster.run("cluster", "set", "--voters", 4, check=False)
    assert result.returncode != 0 and "must be 3 or 5, not 4" in result.stderr
    for voter_count in (3, 5):
        cluster.run("cluster", "set", "--voters", voter_count)
        cluster.wait_for_rebalance()
        assert_voter_count(cluster, voter_count)
    cluster.wait_until_healthy()


def test_start_refuses_another_voter_count(start_cluster):
    cluster = start_cluster(5, shards_per_server=1, voter_count=3)
    assert_voter_count(cluster, 3)
    result = run_hlfs("cluster", "start", cluster.directory, "--voters", 5, check=False)
    assert result.returncode == 1 and "has 3 voters per shard, not 5" in result.stderr


def test_two_empty_disks_need_no_operator(machines):
    machines.create_cluster(*range(6))
    contents = machines.write_files("/data")
    machines.kill_machines(0, 1)
    machines.reinstall_machines(0, 1)
    machines.start_machines(0, 1)
    machines.wait_until_healthy()
    machines.verify_files(contents)
    machines.run("fsck", "--verify-content", "--timeout", 120)


def test_files_stay_available_after_crash_of_all_servers_and_loss_of_two(start_cluster, tmp_path):
    cluster = start_cluster(5)
    contents = {}

    def write_and_check_files():
        for _ in range(10):
            path = f"/file{len(contents)}"
            contents[path] = os.urandom(100_000)
            (tmp_path / "source").write_bytes(contents[path])
            cluster.run("put", tmp_path / "source", path)
        for path, content in contents.items():
            cluster.run("get", path, tmp_path / "target")
            assert (tmp_path / "target").read_bytes() == content

    write_and_check_files()
    with pause_processes(*map(cluster.get_server_pid, range(5))):
        for server_id in range(5):
            cluster.kill_server(server_id)
    for server_id in range(1, 5):
        cluster.start_server(server_id)
    write_and_check_files()
    cluster.kill_server(1)
    write_and_check_files()
    for server_id in (0, 1):
        cluster.start_server(server_id)
    cluster.wait_until_healthy()
    cluster.run("fsck", "--verify-content")
