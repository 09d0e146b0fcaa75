"""`hlfs cluster restore` as an operator uses it, and its refusals."""
import shutil

from local_cluster import import_hlfs, run_hlfs, wait_until

hlfs = import_hlfs()


def test_start_of_restored_directories_names_the_command(start_cluster, tmp_path):
    cluster = start_cluster(3)
    cluster.run("put", "-", "/kept", input="x" * 100_000)
    cluster.stop()
    shutil.copytree(cluster.directory / "server", tmp_path / "backup")
    for _ in range(2):  # The second restore abandons the history of the first.
        cluster.start()
        cluster.run("put", "-", "/abandoned", input="y")
        cluster.stop()
        shutil.rmtree(cluster.directory / "server")
        shutil.copytree(tmp_path / "backup", cluster.directory / "server")
        result = run_hlfs("cluster", "start", cluster.directory, check=False, timeout=50)
        assert result.returncode == 1 and "hlfs cluster restore" in result.stderr
        result = cluster.run("cluster", "recover", 0, 1, 2, "--accept-data-loss", check=False)
        assert result.returncode == 1 and "hlfs cluster restore" in result.stderr
        cluster.run("cluster", "restore")
        assert cluster.run("ls", "/").stdout.split() == ["kept"]
        assert cluster.run("get", "/kept", "-").stdout == "x" * 100_000


def test_restore_of_a_current_cluster_loses_nothing(machines):
    machines.create_cluster(0, 1, 2, 3)
    contents = machines.write_files("/data")
    result = run_hlfs("--config", machines.client_config, "cluster", "restore", check=False)
    assert result.returncode == 1 and "administrator" in result.stderr
    machines.run("cluster", "restore")
    contents |= machines.write_files("/later")
    machines.kill_machines(0, 1, 2, 3)
    machines.start_machines(0, 1, 2, 3)
    machines.wait_until_healthy()
    machines.verify_files(contents)
    machines.run("fsck", "--compare-replicas")


def test_refusal_beside_a_server_that_is_down_leaves_the_cluster_serving(machines):
    machines.create_cluster(0, 1, 2)
    machines.kill_machines(2)
    with hlfs.Client(machines.write_config(0, 1)) as client:
        result = machines.run("cluster", "restore", check=False)
        assert result.returncode == 1 and "server 2" in result.stderr and "--accept-data-loss" in result.stderr
        client.mkdir("/served")
    machines.run("cluster", "restore", "--accept-data-loss")
    contents = machines.write_files("/served/data")
    machines.start_machines(2)
    machines.wait_until_healthy()
    machines.verify_files(contents)


def test_copies_on_new_machines_wait_for_the_command(machines):
    machines.create_cluster(0, 1, 2)
    contents = machines.write_files("/data")
    machines.wait_for_rebalance()
    for process in machines.processes.values():
        process.terminate()
    for index in range(3):
        machines.processes.pop(index).wait()
        shutil.rmtree(machines.get_witness_directory(index))
    for _ in range(2):  # A restart keeps the evidence.
        machines.kill_machines(*machines.processes)
        machines.start_machines(0, 1, 2)
        wait_until(lambda: "RESTORE_REQUIRED" in machines.get_problem_codes(), 30)
        assert machines.run("status", "--wait", 3, check=False).returncode != 0
    machines.run("cluster", "restore")
    machines.verify_files(contents)


def test_shard_without_a_copy_needs_consent(machines):
    machines.create_cluster(0, 1, 2, 3)
    machines.write_files("/data")
    machines.kill_machines(0, 1, 2, 3)
    machines.reinstall_machines(1, 2, 3)
    machines.start_machines(0, 1, 2, 3)
    result = machines.run("cluster", "restore", check=False)
    assert result.returncode == 1 and "no server has a copy of shards" in result.stderr
    assert "RESTORE_REQUIRED" in machines.get_problem_codes()
    assert "had no copy" in machines.run("cluster", "restore", "--accept-data-loss").stdout
    machines.wait_until_healthy()
    machines.verify_files(machines.write_files("/new"))
    machines.wait_for_rebalance()
    machines.run("fsck")
