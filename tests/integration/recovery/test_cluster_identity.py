"""A server or a data directory of another cluster changes nothing, also if both clusters have the same keys."""
import shutil
import struct
import tarfile
import time

import pytest

from format_fixture import FLUSHED_ROOT, LOGGED_ROOT, SERVER_COUNT, verify_tree
from local_cluster import REPOSITORY, LocalCluster, import_hlfs, wait_until
from machine_support import Machines

hlfs = import_hlfs()


def raise_map_version(cluster, minimum_version):
    while (version := cluster.run_json("status")["map_version"]) < minimum_version:
        cluster.run("rebalance", "limit", 1000 + version)


@pytest.mark.parametrize("is_at_member_address", [False, True])
def test_disk_of_an_earlier_cluster_with_the_same_keys_is_ignored(machines, tmp_path, is_at_member_address):
    machines.create_cluster(0, 1, 2, 3)
    raise_map_version(machines, 30)
    time.sleep(2)  # A server stores a map within a second.
    machines.kill_machines(0, 1, 2, 3)
    shutil.copytree(machines.get_data_directory(3), tmp_path / "earlier")
    machines.reinstall_machines(0, 1, 2, 3)
    machines.create_cluster(*range(4 if is_at_member_address else 3))
    contents = machines.write_files("/data")
    if is_at_member_address:
        machines.kill_machines(3)
        machines.reinstall_machines(3)
    shutil.copytree(tmp_path / "earlier", machines.get_data_directory(3))
    machines.start_machines(3)
    time.sleep(3)
    shutil.copy(machines.write_config(0, 3), machines.admin_config)
    for _ in range(10):
        assert machines.run_json("status")["map_version"] < 30
        machines.verify_files(contents, 0, 3)
    assert ("another cluster" in machines.run("status").stdout) == is_at_member_address
    assert "another cluster" in machines.run("cluster", "join", machines.addresses[3], check=False).stderr


def test_blob_directory_of_an_earlier_cluster_with_the_same_keys_is_not_used(machines, tmp_path):
    def create_cluster(*names):
        for name in names:
            (tmp_path / name).mkdir(exist_ok=True)
        machines.launch_machine(0, "--listen", machines.addresses[0],
                                *(f"--blob-directory={tmp_path / name}" for name in names))
        machines.run("cluster", "create", machines.addresses[0])

    create_cluster("earlier")
    contents = machines.write_files("/data", 5)
    wait_until(lambda: list(machines.get_witness_directory(0).glob("*.progress")), 30)
    [progress_file] = machines.get_witness_directory(0).glob("*.progress")
    creation_id_field = int(progress_file.name.split("-")[1], 16).to_bytes(8, "little")
    wait_until(lambda: creation_id_field in (tmp_path / "earlier/identity").read_bytes(), 30)
    machines.kill_machines(0)
    machines.reinstall_machines(0)
    create_cluster("earlier", "new")
    assert "belongs to another cluster" in machines.run("status").stdout
    assert len(list(tmp_path.glob("earlier/replicas/*/blobs/??/*"))) == len(contents)


def corrupt_identity(data_directory):
    with open(data_directory / "identity", "r+b") as file:
        file.seek(17)
        file.write(b"\xff")


def test_replicas_without_an_identity_join_only_their_own_cluster(machines, tmp_path):
    with Machines(tmp_path / "other", 7) as other:
        other.create_cluster(3, 4, 5)
        other_contents = other.write_files("/other")
        other.kill_machines(3)
        corrupt_identity(other.get_data_directory(3))
        shutil.copytree(other.get_data_directory(3), machines.get_data_directory(3))
        other.start_machines(3)
        other.wait_until_healthy()
        other.verify_files(other_contents)
    machines.create_cluster(0, 1, 2)
    machines.start_machines(3)
    assert "another cluster" in machines.run("cluster", "join", machines.addresses[3], "--timeout", 20,
                                             check=False).stderr
    assert machines.list_server_ids() == [0, 1, 2]
    machines.kill_machines(3)
    for name in ("identity", "cluster_map"):
        (machines.get_data_directory(3) / name).unlink()
    assert machines.launch_machine(3).wait(60) == 1


def test_server_with_other_keys_at_a_member_address_counts_as_down(machines, tmp_path):
    machines.create_cluster(0, 1, 2)
    contents = machines.write_files("/data")
    machines.kill_machines(0)
    with Machines(tmp_path / "other", 1) as other:
        other.start_machines(0)
        for limit in range(6):
            machines.verify_files(contents, 0, 1, 2)
            machines.run("rebalance", "limit", limit)


def test_upgrade_stores_the_creation_id_only_after_its_map(tmp_path):
    cluster = LocalCluster(tmp_path)
    with tarfile.open(REPOSITORY / "tests/fixtures/format-1.tar.xz") as archive:
        archive.extractall(tmp_path)
    # A directory at the temporary name makes each write of the map fail.
    blocker = cluster.get_data_directory(0) / "cluster_map.new"
    blocker.mkdir()

    def count_identity_bytes():
        return int.from_bytes((cluster.get_data_directory(0) / "identity").read_bytes()[4:8], "little")

    initial_count = count_identity_bytes()
    try:
        cluster.start()
        wait_until(lambda: "cannot apply cluster map" in (tmp_path / "log/server-0.log").read_text())
        assert count_identity_bytes() == initial_count
        blocker.rmdir()
        wait_until(lambda: count_identity_bytes() > initial_count)
    finally:
        cluster.stop()


def test_upgraded_cluster_accepts_its_own_backup_and_no_other_cluster(tmp_path):
    cluster, other, backup = (LocalCluster(tmp_path / name) for name in ("cluster", "other", "backup"))
    with tarfile.open(REPOSITORY / "tests/fixtures/format-1.tar.xz") as archive:
        for target in (cluster, other, backup):
            archive.extractall(target.directory)
    try:
        other.start()
        raise_map_version(other, 60)
        time.sleep(2)
        other.stop()
        cluster.start()
        cluster.wait_until_healthy()
        for source in (other, backup):
            cluster.kill_server(1)
            shutil.rmtree(cluster.get_data_directory(1))
            shutil.copytree(source.get_data_directory(1), cluster.get_data_directory(1))
            with hlfs.Client(cluster.client_config) as client:
                cluster.start_server(1)
                if source is other:
                    wait_until(lambda: "another cluster" in cluster.run("status", check=False).stdout, 30)
                else:
                    cluster.wait_until_healthy()
                verify_tree(client, FLUSHED_ROOT)
                verify_tree(client, LOGGED_ROOT)
        status = cluster.run_json("status")
        assert status["map_version"] < 60 and len(status["servers"]) == SERVER_COUNT
    finally:
        other.stop()
        cluster.stop()


def compute_crc32c(content):
    checksum = 0xffffffff
    for byte in content:
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ (0x82f63b78 if checksum & 1 else 0)
    return checksum ^ 0xffffffff


@pytest.mark.parametrize("foreign_id", [0, 3], ids=["in_map_group", "outside_map_group"])
def test_upgrade_ignores_the_map_of_another_format_1_cluster(tmp_path, foreign_id):
    cluster = LocalCluster(tmp_path)
    with tarfile.open(REPOSITORY / "tests/fixtures/format-1.tar.xz") as archive:
        archive.extractall(tmp_path)
    # This is the map that an earlier cluster at the same addresses would have after more changes: version 100.
    path = cluster.get_data_directory(foreign_id) / "cluster_map"
    file_version, content_size = struct.unpack_from("<II", path.read_bytes())
    content = path.read_bytes()[16:16 + content_size] + bytes([0x08, 100])
    header = struct.pack("<III", file_version, len(content), compute_crc32c(content))
    path.write_bytes(header + struct.pack("<I", compute_crc32c(header)) + content)
    try:
        (tmp_path / "log").mkdir()
        for server_id in range(SERVER_COUNT):
            cluster.start_server(server_id)
        if foreign_id == 0:  # After a restart of all voters, the map group waits for each of them.
            wait_until(lambda: "another server with its cluster map 100" in cluster.run("status", check=False).stdout)
            time.sleep(3)  # The map would spread meanwhile.
            cluster.kill_server(0)
            shutil.rmtree(cluster.get_data_directory(0))
            cluster.get_data_directory(0).mkdir()
            cluster.start_server(0)
            cluster.wait_until_healthy()
            with hlfs.Client(cluster.client_config) as client:
                verify_tree(client, FLUSHED_ROOT)
                verify_tree(client, LOGGED_ROOT)
        wait_until(lambda: len(list(tmp_path.glob("*.last-map"))) >= SERVER_COUNT - 1, 30)
        time.sleep(2)  # The remaining servers store the first map with an id.
        map_version = cluster.run_json("status")["map_version"]
    finally:
        cluster.stop()
    assert map_version < 100


@pytest.mark.parametrize("server_count", [1, 3])
def test_client_with_the_addresses_of_two_clusters_reports_no_file_as_missing(machines, server_count):
    for index in (0, server_count):
        shutil.copy(machines.write_config(index), machines.admin_config)
        machines.create_cluster(*range(index, index + server_count))
        machines.run("put", "-", f"/file{index}", input="content")
    shutil.copy(machines.write_config(0, server_count), machines.admin_config)
    for _ in range(10):
        assert "belong to different clusters" in machines.run("ls", "/file0", check=False).stderr
    with pytest.raises(OSError, match="belong to different clusters"), hlfs.Client(machines.admin_config) as client:
        client.stat("/file0")
