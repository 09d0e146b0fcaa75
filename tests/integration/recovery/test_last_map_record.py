"""The .last-map file applies wherever a backup is restored, and does not block a deliberate restore."""
import shutil
import tarfile

import pytest

from format_fixture import FLUSHED_ROOT, LOGGED_ROOT, SERVER_COUNT, verify_tree
from local_cluster import REPOSITORY, LocalCluster, import_hlfs, wait_until
from test_former_members import is_root_served


def list_recorded_versions(witness_directory):
    return [int(path.read_text().splitlines()[1]) for path in witness_directory.glob("*.last-map")]


@pytest.mark.parametrize("changed_option", ["data_directory", "listen_address"])
def test_backup_with_other_server_options_does_not_serve(machines, tmp_path, changed_option):
    machines.addresses[0] = "127.0.1.1:7461"  # The wildcard address needs a port of its own.
    machines.create_cluster(0, 1)
    machines.kill_machines(0)
    shutil.copytree(machines.get_data_directory(0), tmp_path / "backup")
    machines.start_machines(0)
    machines.join_machines(3, 4)
    join_version = machines.run_json("status")["map_version"]
    machines.remove_servers(1)
    contents = machines.write_files("/after")
    wait_until(lambda: min(list_recorded_versions(machines.get_witness_directory(0)), default=0) >= join_version)
    machines.kill_machines(*machines.processes)
    machines.reinstall_machines(1)
    shutil.rmtree(machines.get_data_directory(0))
    machines.start_machines(1)
    with pytest.MonkeyPatch.context() as patch:
        options = ()
        if changed_option == "data_directory":
            patch.setattr(machines, "get_data_directory", lambda index: tmp_path / "new_disk")
        else:
            options = ("--listen", "0.0.0.0:7461")
        shutil.copytree(tmp_path / "backup", machines.get_data_directory(0))
        machines.launch_machine(0, *options)
    wait_until(lambda: machines.is_listening(0), 30)
    assert not is_root_served(machines, 0, 1)
    machines.start_machines(3, 4)
    machines.wait_until_healthy()
    machines.verify_files(contents)


def test_empty_server_rejoins_its_cluster_after_a_restore_of_format_1(tmp_path):
    cluster, backup = LocalCluster(tmp_path / "cluster"), LocalCluster(tmp_path / "backup")
    with tarfile.open(REPOSITORY / "tests/fixtures/format-1.tar.xz") as archive:
        for target in (cluster, backup):
            archive.extractall(target.directory)
    *restored_ids, empty_id = range(SERVER_COUNT)
    try:
        cluster.start()
        wait_until(lambda: len(list_recorded_versions(cluster.directory)) >= SERVER_COUNT)
        cluster.wait_until_healthy()
        cluster.stop()
        for server_id in range(SERVER_COUNT):
            shutil.rmtree(cluster.get_data_directory(server_id))
        for server_id in restored_ids:
            shutil.copytree(backup.get_data_directory(server_id), cluster.get_data_directory(server_id))
            cluster.start_server(server_id)
        cluster.get_data_directory(empty_id).mkdir()
        cluster.start_server(empty_id)
        cluster.run("cluster", "restore")
        wait_until((cluster.get_data_directory(empty_id) / "identity").exists, 30)
        cluster.wait_until_healthy()
        with import_hlfs().Client(cluster.client_config) as client:
            verify_tree(client, FLUSHED_ROOT)
            verify_tree(client, LOGGED_ROOT)
    finally:
        cluster.stop()
