"""Open bugs of restores, recoveries and replaced data disks."""
import errno
import json
import shutil
import subprocess

from fault_support import skip_unless_command_succeeds
from known_issues import expect_failure
from local_cluster import import_hlfs, wait_until

hlfs = import_hlfs()


def restore_backup(machines, backup, keeps_witnesses):
    machines.kill_machines(*machines.processes)
    for index in range(3):
        shutil.rmtree(machines.get_data_directory(index))
        shutil.copytree(backup / str(index), machines.get_data_directory(index))
        if not keeps_witnesses:
            shutil.rmtree(machines.get_witness_directory(index))
    machines.start_machines(0, 1, 2)
    machines.run("cluster", "restore")
    machines.wait_until_healthy()


def test_restore_on_new_machines_abandons_the_history_of_an_earlier_restore(machines, tmp_path):
    machines.create_cluster(0, 1, 2)
    machines.kill_machines(0, 1, 2)
    for index in range(3):
        shutil.copytree(machines.get_data_directory(index), tmp_path / str(index))
    restore_backup(machines, tmp_path, keeps_witnesses=True)
    with hlfs.Client(machines.write_config(0, 1, 2), timeout=10) as former_client:
        former_client.mkdir("/abandoned")
        restore_backup(machines, tmp_path, keeps_witnesses=False)
        error_number = None
        try:
            former_client.mkdir("/refused")
        except OSError as error:
            error_number = error.errno
    assert error_number is not None and machines.run("ls", "/").stdout == ""
    with expect_failure("restore-without-witnesses-misses-history"):
        assert error_number == errno.EIO


def test_recovery_keeps_old_files_that_a_removal_has_moved(machines):
    machines.create_cluster(*range(7), options=("--voters", 3))
    contents = machines.write_files("/data", 300)
    machines.wait_for_rebalance()
    machines.kill_machines(2)
    machines.run("server", "remove", 6)

    def is_drained():
        result = machines.run("fsck", "--json", check=False)
        return result.returncode == 0 and json.loads(result.stdout)["retained_count"] == 0

    wait_until(is_drained, 120)
    machines.kill_machines(0, 1)
    machines.reinstall_machines(0, 1)
    machines.start_machines(0, 1, 2)
    output = machines.run("cluster", "recover", 0, 1, "--accept-data-loss").stdout
    machines.wait_until_healthy()
    with hlfs.Client(machines.write_config(0, 1, 2)) as client:
        lost_count = len(contents) - len(client.listdir("/data"))
    assert output.count("missing file=") >= lost_count
    with expect_failure("drain-releases-retained-copies-early", is_intermittent=True):
        assert lost_count == 0


def test_server_with_a_new_data_disk_leaves_an_unmounted_blob_directory_unused(machines, tmp_path):
    mount_point = tmp_path / "blobs"
    mount_point.mkdir()
    options = ("--listen", machines.addresses[0], "--blob-directory", mount_point)
    skip_unless_command_succeeds("mount", "-t", "tmpfs", "tmpfs", mount_point)
    try:
        machines.launch_machine(0, *options)
        machines.start_machines(1, 2)
        wait_until(lambda: machines.is_listening(0))
        machines.run("cluster", "create", "--shards-per-server", 1, *machines.addresses[:3])
        machines.wait_until_healthy()
        machines.kill_machines(0)
    finally:
        subprocess.run(["umount", "--lazy", mount_point], check=True)
    shutil.rmtree(machines.get_data_directory(0))
    machines.launch_machine(0, *options)
    wait_until(lambda: any(mount_point.iterdir()) or "DISK_FAILED" in machines.get_problem_codes(), 60)
    with expect_failure("new-data-disk-uses-unmounted-blob-directory"):
        assert not any(mount_point.iterdir())
