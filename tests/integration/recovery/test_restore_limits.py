"""Open bugs of restores and replaced data disks."""
import errno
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
