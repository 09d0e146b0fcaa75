"""Numbers, failure domains and disks as operators get them wrong."""
import shutil
import subprocess

import pytest

from fault_support import skip_unless_command_succeeds
from known_issues import expect_failure
from local_cluster import HLFS_BINARY, run_hlfs, wait_until
from separate_servers import SeparateServers


@pytest.mark.parametrize("number", ["0x3", "0b11", "3.0", "1e0", "", " ", "a", "true", "3,4", "4294967299"])
def test_id_that_is_not_a_decimal_integer_is_a_usage_error(number):
    for command in (["remove", number], ["remove", 5, number], ["set", number, "--weight", 1]):
        assert run_hlfs("--config", "/dev/null", "server", *command, check=False).returncode == 2, command


def test_leading_zeros_are_decimal_and_changes_print_their_servers(start_cluster):
    cluster = start_cluster(11)
    description = f"server 10 ({cluster.run_json('status')['servers'][10]['address']},"
    assert description in cluster.run("server", "set", "010", "--weight", "0100").stdout
    assert cluster.run_json("status")["servers"][10]["weight"] == 100
    cluster.run("rebalance", "limit", "010.5")
    assert cluster.run("rebalance", "limit", "0x10", check=False).returncode == 2
    assert cluster.run_json("rebalance", "status")["limit_bytes_per_second"] == 10.5 * 2**20
    assert description in cluster.run("cluster", "recover", "010", check=False).stdout
    assert description in cluster.run("server", "remove", "010\r", "09").stdout
    cluster.wait_for_rebalance()
    assert [server["id"] for server in cluster.run_json("status")["servers"]] == list(range(9))


def list_replicas(cluster, server_count):
    paths = (cluster.get_data_directory(server_id) / "replicas" for server_id in range(server_count))
    return {(path.parent.name, int(shard.name)) for path in paths for shard in path.iterdir() if shard.name.isdigit()}


def test_domains_ignore_case_and_plan_counts_the_replicas_that_a_new_rack_moves(tmp_path):
    with SeparateServers(tmp_path, 12) as cluster:
        for server_id in range(12):
            cluster.start_server(server_id)
        domains = ["Rack1", "rack1", "RACK1", *["rack2"] * 3, *["rack3"] * 3, "rack4", "Rack4", "RACK4"]
        servers = [f"{address},domain={domain}" for address, domain in zip(cluster.addresses, domains)]
        cluster.run("cluster", "create", *servers[:9])
        assert [server["failure_domain"] for server in cluster.run_json("status")["servers"][:3]] == ["Rack1"] * 3
        cluster.wait_until_healthy()
        old_replicas = list_replicas(cluster, 9)
        assert cluster.run_json("rebalance", "plan", "--add", 3)["moving_replica_count"] == 0
        plan = cluster.run_json("rebalance", "plan", "--add", 3, "--domain", "rack4")
        cluster.run("cluster", "join", *servers[9:])
        cluster.wait_for_rebalance()
        old_shards = {shard for _, shard in old_replicas}
        moved_count = sum(shard in old_shards for _, shard in list_replicas(cluster, 12) - old_replicas)
        assert plan["moving_replica_count"] == moved_count > 0


def test_join_of_two_servers_moves_no_existing_replica(start_cluster):
    cluster = start_cluster(4, 0, 1, voter_count=3)
    old_replicas = list_replicas(cluster, 4)
    cluster.add_servers(2)
    cluster.wait_for_rebalance()
    old_shards = {shard for _, shard in old_replicas}
    moved_replicas = [replica for replica in list_replicas(cluster, 6) - old_replicas if replica[1] in old_shards]
    with expect_failure("join-moves-existing-replicas"):
        assert moved_replicas == []


def test_member_refuses_to_run_without_its_disk_but_rejoins_with_a_replacement(tmp_path):
    with SeparateServers(tmp_path, 3) as cluster:
        cluster.create_cluster(["size=1g"] * 3)
        cluster.run("put", __file__, "/file")
        cluster.kill_server(2)
        cluster.unmount_disk(2)
        for _ in range(2):
            assert cluster.start_server(2).wait(60) == 1
        assert "the disk of server 2 is not mounted" in cluster.read_log(2)
        assert not list(cluster.get_data_directory(2).iterdir())
        assert cluster.run_json("status")["servers"][2]["weight"] == 1
        cluster.mount_disk(2, "size=2g")
        cluster.start_server(2)
        cluster.wait_until_healthy()
        cluster.wait_for_rebalance()
        cluster.run("fsck", "--verify-content", "--compare-replicas", "--timeout", 120)


def test_directory_below_the_mount_point_is_refused_but_a_copy_of_the_disk_is_accepted(tmp_path):
    with SeparateServers(tmp_path, 3) as cluster:
        directory = cluster.get_data_directory(2)
        for server_id in range(3):
            cluster.start_server(server_id)
        cluster.run("cluster", "create", *(f"{address},weight=1" for address in cluster.addresses))
        cluster.wait_until_healthy()
        version = cluster.run_json("status")["map_version"]
        cluster.kill_server(2)
        cluster.mount_disk(2)
        cluster.start_server(2)
        cluster.wait_until_healthy()
        wait_until(lambda: cluster.run_json("status")["map_version"] > version)
        cluster.run("server", "set", 0, "--domain", "marker")
        wait_until(lambda: b"marker" in (directory / "cluster_map").read_bytes())
        cluster.kill_server(2)
        shutil.copytree(directory, tmp_path / "copy")
        cluster.unmount_disk(2)
        for _ in range(2):
            process = cluster.start_server(2)
            wait_until(lambda: process.poll() is not None, 60)
            assert process.returncode == 1
        assert "is not mounted" in cluster.read_log(2)
        shutil.rmtree(directory)
        (tmp_path / "copy").rename(directory)
        cluster.start_server(2)
        cluster.wait_until_healthy()


def test_new_server_without_its_disk_is_not_added(tmp_path):
    with SeparateServers(tmp_path, 4) as cluster:
        for server_id in range(4):
            if server_id < 3:
                cluster.mount_disk(server_id)
            cluster.start_server(server_id)
        message = f"the disk of {cluster.addresses[3]} is not mounted"
        assert message in cluster.run("cluster", "create", *cluster.addresses, check=False).stderr
        cluster.run("cluster", "create", *cluster.addresses[:3])
        assert message in cluster.run("cluster", "join", cluster.addresses[3], check=False).stderr
        assert len(cluster.run_json("status")["servers"]) == 3
        cluster.run("cluster", "join", "--allow-unmounted", cluster.addresses[3])


def test_server_refuses_a_directory_whose_fstab_entry_is_not_mounted(tmp_path):
    skip_unless_command_succeeds("unshare", "--mount", "true")
    run_hlfs("cluster", "init", tmp_path, "127.0.0.1")
    (tmp_path / "fstab").write_text(f"/dev/sdx none swap sw 0 0\nLABEL=data {tmp_path}/disk\\0401/ xfs nofail 0 0\n")
    result = subprocess.run(
        ["unshare", "--mount", "--net", "sh", "-c", 'mount --bind fstab /etc/fstab && exec "$@"', "sh", HLFS_BINARY,
         "--config", "server.conf", "server", "run", "--data-directory", "disk 1/hlfs"],
        cwd=tmp_path, capture_output=True, text=True, timeout=60)
    assert result.returncode == 1 and "is not mounted: /etc/fstab lists LABEL=data" in result.stderr
    assert not (tmp_path / "disk 1").exists()
