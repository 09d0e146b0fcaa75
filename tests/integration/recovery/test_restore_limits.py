"""What `hlfs cluster restore` cannot know without the witness directories."""
import errno
import shutil

from known_issues import expect_failure
from local_cluster import import_hlfs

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
