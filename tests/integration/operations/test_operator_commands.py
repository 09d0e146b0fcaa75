"""The commands that inspect, shrink and recover a cluster, and servers that start one by one."""
import contextlib
import json
import os
import re
import subprocess

from local_cluster import HLFS_BINARY, run_hlfs, wait_until
from separate_servers import reserve_address

FILE_COUNT = 300


def load_files(cluster, tmp_path):
    source = tmp_path / "source"
    source.mkdir()
    for index in range(FILE_COUNT):
        (source / f"file-{index}").write_bytes(os.urandom(100 if index % 10 else 100_000))
    cluster.run("put", "-r", source, "/files")
    cluster.wait_for_rebalance()


def check_files(cluster, tmp_path):
    cluster.run("get", "-r", "/files", tmp_path / "copy")
    subprocess.run(["diff", "-r", tmp_path / "source", tmp_path / "copy"], check=True)
    assert cluster.run_json("fsck")["file_count"] == FILE_COUNT


def test_every_help_has_an_example():
    pending_commands = [[]]
    for command in pending_commands:
        text = run_hlfs(*command, "--help").stdout
        assert "Example:\n  " in text, command
        subcommands = text.partition("Subcommands:\n")[2].partition("Example:")[0]
        pending_commands += [[*command, name] for name in re.findall(r"^  (\S+)", subcommands, re.MULTILINE)]
    assert ["rebalance", "wait"] in pending_commands


def test_configuration_comes_from_either_position_or_the_environment(shared_cluster):
    environment = {key: value for key, value in os.environ.items() if key != "HLFS_CONFIG"}
    assert "HLFS_CONFIG" in run_hlfs("status", check=False, env=environment).stderr
    run_hlfs("rebalance", "status", "--config", shared_cluster.admin_config, env=environment)
    run_hlfs("status", env={**environment, "HLFS_CONFIG": str(shared_cluster.client_config)})


def test_refused_changes_leave_the_map_unchanged(shared_cluster):
    version = shared_cluster.run_json("status")["map_version"]
    assert run_hlfs("--config", shared_cluster.client_config, "server", "remove", 3, check=False).returncode == 1
    assert "there is no server 9" in shared_cluster.run("server", "remove", 9, check=False).stderr
    assert "fewer than 3" in shared_cluster.run("server", "remove", 2, 3, check=False).stderr
    assert "is up" in shared_cluster.run("cluster", "recover", 1, "--accept-data-loss", check=False).stderr
    assert shared_cluster.run_json("status")["map_version"] == version


def test_paused_rebalance_is_incomplete_and_then_moves_what_was_planned(start_cluster, tmp_path):
    cluster = start_cluster(3)
    load_files(cluster, tmp_path)
    plan = cluster.run_json("rebalance", "plan", "--add", 3)
    assert abs(plan["moving_file_count"] - FILE_COUNT / 2) <= 3
    cluster.run("rebalance", "pause")
    cluster.add_servers(3)
    assert cluster.run("rebalance", "wait", "--timeout", 1, check=False).returncode == 1
    assert cluster.run_json("rebalance", "status")["state"] == "paused"
    cluster.run("rebalance", "limit", 100)
    cluster.run("rebalance", "resume")
    cluster.wait_for_rebalance()
    status = cluster.run_json("rebalance", "status")
    assert (status["state"], status["remaining_file_count"], status["limit_bytes_per_second"]) == ("idle", 0, 100 << 20)
    new_servers = cluster.run_json("status")["servers"][3:]
    assert status["moved_file_count"] == sum(server["file_count"] for server in new_servers) > FILE_COUNT / 3
    check_files(cluster, tmp_path)


def test_removed_servers_include_the_root_and_the_map_group_and_can_be_stopped(start_cluster, tmp_path):
    cluster = start_cluster(6)
    load_files(cluster, tmp_path)
    cluster.run("server", "remove", 0, 1, 2)
    cluster.wait_for_rebalance()
    for server_id in range(3):
        cluster.kill_server(server_id)
    cluster.wait_until_healthy()
    servers = cluster.run_json("status")["servers"]
    assert [server["id"] for server in servers] == [3, 4, 5]
    assert sum(server["file_count"] for server in servers) == FILE_COUNT
    check_files(cluster, tmp_path)


def test_server_that_stays_down_is_replaced(start_cluster, tmp_path):
    cluster = start_cluster(5)
    load_files(cluster, tmp_path)
    cluster.kill_server(0)
    assert "SERVER_DOWN" in cluster.get_problem_codes()
    cluster.run("cluster", "set", "--replacement-timeout", 1)
    wait_until(lambda: "SERVER_FAILED" in cluster.get_problem_codes())
    cluster.wait_for_rebalance()
    assert cluster.run_json("status")["servers"][0]["file_count"] == 0
    check_files(cluster, tmp_path)


@contextlib.contextmanager
def run_server(config, data_directory, address):
    options = ["--config", config, "--data-directory", data_directory, "--listen", address]
    with subprocess.Popen([HLFS_BINARY, "server", "run", *options]) as process:
        try:
            yield
        finally:
            process.terminate()
    assert process.returncode == 0


def test_recover_unblocks_the_shards_after_a_total_power_loss(start_cluster, tmp_path):
    cluster = start_cluster(4)
    load_files(cluster, tmp_path)
    servers = cluster.run_json("status")["servers"]
    for server in servers:
        cluster.kill_server(server["id"])
    with contextlib.ExitStack() as stack:
        for server in servers[1:]:
            data_directory = cluster.get_data_directory(server["id"])
            stack.enter_context(run_server(cluster.directory / "server.conf", data_directory, server["address"]))
        wait_until(lambda: "SHARD_BLOCKED" in cluster.get_problem_codes())
        assert "are permanently lost" in cluster.run("cluster", "recover", 0, check=False).stderr
        cluster.run("cluster", "recover", 0, "--accept-data-loss")
        cluster.run("server", "remove", 0)
        cluster.wait_for_rebalance()
        cluster.wait_until_healthy()
        check_files(cluster, tmp_path)


def test_servers_start_one_by_one_from_an_address_file(tmp_path):
    with contextlib.ExitStack() as stack:
        addresses = [reserve_address(stack) for _ in range(4)]
        address_file = tmp_path / "servers.txt"
        address_file.write_text("".join(f"{address} domain=rack{index}\r\n"
                                        for index, address in enumerate(addresses[:3])))
        run_hlfs("cluster", "init", tmp_path / "keys", "--file", address_file)
        for index, address in enumerate(addresses):
            stack.enter_context(run_server(tmp_path / "keys/server.conf", tmp_path / str(index), address))
        admin = ["--config", tmp_path / "keys/admin.conf"]
        for _ in range(2):
            run_hlfs(*admin, "cluster", "create", "--file", address_file)
            assert "is server 3" in run_hlfs(*admin, "cluster", "join", f"{addresses[3]},domain=rack3,weight=7").stdout
        assert "exists already" in run_hlfs(*admin, "cluster", "create", addresses[3], check=False).stderr
        servers = json.loads(run_hlfs(*admin, "status", "--json", "--wait", 120).stdout)["servers"]
        assert [server["failure_domain"] for server in servers] == ["rack0", "rack1", "rack2", "rack3"]
        assert servers[3]["weight"] == 7


def test_shards_per_server_only_grow_and_status_names_a_dead_server_once(start_cluster):
    cluster = start_cluster(3, shards_per_server=1)
    cluster.run("cluster", "set", "--shards-per-server", 3)
    for count, message in ((0, "not between 1 and 32"), (33, "not between 1 and 32"), (4, "multiple of the present 3")):
        assert message in cluster.run("cluster", "set", "--shards-per-server", count, check=False).stderr
    restart = cluster.run("cluster", "start", cluster.directory, "--shards-per-server", 2, check=False)
    assert "has 3 shards per server, not 2" in restart.stderr
    cluster.wait_for_rebalance()
    cluster.wait_until_healthy()
    assert cluster.run("status").stdout.split()[-1] == "2,7-8"
    cluster.kill_server(2)
    expected_cause = "the map group, shards 0, 1, 2 and 6 more: continuing without server 2"
    wait_until(lambda: expected_cause in [problem["cause"] for problem in cluster.run_json("status")["problems"]])
    wait_until(lambda: sum(server["led_shard_count"] for server in cluster.run_json("status")["servers"]) == 9)
