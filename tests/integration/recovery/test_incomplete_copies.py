"""`hlfs cluster restore` keeps the newest state whose content exists, and needs consent for any older loss."""
import shutil
import signal

import pytest

from local_cluster import import_hlfs, run_hlfs, wait_until

hlfs = import_hlfs()
ALL = range(5)


def copy_machines(machines, *indexes):
    """The machines must be stopped."""
    for index in indexes:
        shutil.copytree(machines.get_data_directory(index), machines.directory / f"backup{index}")


def replace_directories(machines, *indexes):
    for index in indexes:
        shutil.rmtree(machines.get_data_directory(index))
        shutil.copytree(machines.directory / f"backup{index}", machines.get_data_directory(index))


def list_blob_files(directory):
    return {path.relative_to(directory) for path in directory.glob("replicas/*/blobs/??/*")}


def wait_for_witnesses(machines):
    """Makes every witness record a later state than that of the copies."""
    def read_progress(index):
        return [path.read_text() for path in machines.get_witness_directory(index).glob("*.progress")]

    for _ in range(2):
        previous = {index: read_progress(index) for index in machines.processes}
        machines.run("rebalance", "pause")
        machines.run("rebalance", "resume")
        wait_until(lambda: all(read_progress(index) != progress for index, progress in previous.items()))


def test_restore_keeps_writes_that_only_the_last_two_voters_have(machines):
    machines.create_cluster(*ALL)
    machines.exclude_machines(0, 1)
    machines.exclude_third_machine(2)
    contents = {}
    for index in range(10):
        contents |= machines.write_files(f"/data{index}", 6)
    machines.kill_machines(3, 4)
    machines.start_machines(*ALL[:3])
    for index in (3, 4):
        shutil.rmtree(machines.get_witness_directory(index))
    machines.start_machines(3, 4)
    machines.run("cluster", "restore")
    machines.verify_files(contents)
    machines.wait_until_healthy()
    machines.run("fsck", "--verify-content")


def test_restore_skips_a_later_log_of_a_blob_holder_without_its_blobs(machines):
    machines.create_cluster(*ALL)
    contents = machines.write_files("/data")
    machines.wait_for_replication()
    machines.kill_machines(*ALL)
    copy_machines(machines, *ALL[:-1])
    old_blob_files = list_blob_files(machines.get_data_directory(4))
    machines.start_machines(*ALL)
    with hlfs.Client(machines.client_config) as client:
        for path, content in contents.items():
            client.write_bytes(path, content)
    machines.wait_until_healthy()
    machines.wait_for_replication()
    machines.kill_machines(*ALL)
    # A full server has this state.
    for path in list_blob_files(machines.get_data_directory(4)) - old_blob_files:
        (machines.get_data_directory(4) / path).unlink()
    replace_directories(machines, *ALL[:-1])
    machines.start_machines(*ALL)
    result = machines.run("cluster", "restore")
    machines.verify_files(contents)
    assert "continue from an earlier copy" in result.stdout


@pytest.mark.parametrize("damaged_indexes, needs_consent", [((0, 1, 2), True), ((0, 1), False)])
def test_restore_without_the_logs_of_a_majority_needs_consent(machines, damaged_indexes, needs_consent):
    machines.create_cluster(*ALL)
    contents = machines.write_files("/data")
    machines.wait_for_replication()
    machines.kill_machines(*ALL)
    for index in damaged_indexes:
        shutil.rmtree(machines.get_data_directory(index) / "log")
    machines.start_machines(*ALL)
    for _ in range(2 * needs_consent):  # A restart keeps the evidence.
        result = machines.run("cluster", "restore", check=False)
        assert result.returncode == 1 and "logs on servers 0, 1, 2 are missing or damaged" in result.stderr
        machines.kill_machines(*ALL)
        machines.start_machines(*ALL)
    result = machines.run("cluster", "restore", *["--accept-data-loss"] * needs_consent)
    assert ("had lost logs" in result.stdout) == needs_consent
    machines.verify_files(contents)


def test_restore_lists_files_without_content_and_needs_consent(machines):
    machines.create_cluster(0, 1, 2)
    lost_contents = machines.write_files("/lost", 5)
    machines.wait_for_replication()
    lost_blob_files = list_blob_files(machines.get_data_directory(0))
    contents = machines.write_files("/kept", 5)
    machines.wait_for_replication()
    machines.kill_machines(0, 1, 2)
    for index in range(3):
        for path in lost_blob_files:
            (machines.get_data_directory(index) / path).unlink()
    machines.start_machines(0, 1, 2)
    for options in ((), ("--accept-data-loss",)):
        result = machines.run("cluster", "restore", *options, check=False)
        assert result.returncode == (0 if options else 1)
        assert [path for path in lost_contents if result.stdout.count(f"path='{path}'") != 1] == []
        assert "/kept" not in result.stdout
        assert ("SHARD_AWAITS_REBUILD" in machines.get_problem_codes()) == (not options)
    machines.verify_files(contents)


def test_restore_imports_content_from_the_source_of_a_move(machines):
    machines.create_cluster(0, 1, 2)
    contents = machines.write_files("/run")
    with hlfs.Client(machines.client_config) as client:
        for index, path in enumerate(contents):
            client.makedirs(f"/published{index}")
            client.link(path, f"/published{index}/file")
    machines.wait_for_replication()
    old_blob_files = list_blob_files(machines.get_data_directory(0))
    machines.run("rm", "-r", "/run")
    machines.wait_for_rebalance()
    machines.wait_for_replication()
    machines.kill_machines(0, 1, 2)
    for index in range(3):
        new_blob_files = list_blob_files(machines.get_data_directory(index)) - old_blob_files
        assert new_blob_files
        for path in new_blob_files:
            (machines.get_data_directory(index) / path).unlink()
    machines.start_machines(0, 1, 2)
    machines.run("cluster", "restore")
    machines.verify_files({f"/published{index}/file": content for index, content in enumerate(contents.values())})
    machines.wait_until_healthy()
    wait_until(lambda: "BLOB_DAMAGED" not in machines.get_problem_codes())


@pytest.mark.parametrize("is_backup", [True, False])
def test_start_with_empty_directories_keeps_the_witness(machines, is_backup):
    """Afterwards a backup counts as restored, and the latest directories do not."""
    machines.create_cluster(0, 1, 2)
    contents = machines.write_files("/data")
    machines.kill_machines(0, 1, 2)
    copy_machines(machines, 0, 1, 2)
    if is_backup:
        machines.start_machines(0, 1, 2)
        wait_for_witnesses(machines)
        machines.kill_machines(0, 1, 2)
    replace_directories(machines, 0)
    for index in (1, 2):
        shutil.rmtree(machines.get_data_directory(index))
    for _ in range(2):
        machines.start_machines(*{0, 1, 2} - machines.processes.keys())
        wait_until(lambda: "SHARD_LOGS_LOST" in machines.get_problem_codes())
        machines.run("status", "--wait", 1, check=False)
        machines.kill_machines(1, 2)
    replace_directories(machines, 1, 2)
    machines.start_machines(1, 2)
    if is_backup:
        assert machines.run("status", "--wait", 4, check=False).returncode == 1
        assert "RESTORE_REQUIRED" in machines.get_problem_codes()
        machines.run("cluster", "restore")
    machines.wait_until_healthy()
    machines.verify_files(contents)


def test_directories_return_after_an_empty_start_beside_a_serving_cluster(machines):
    def has_replaced_log(index):
        return any(machines.get_witness_directory(index).glob("*.replaced-log"))

    machines.create_cluster(0, 1, 2, 3)
    contents = machines.write_files("/data")
    # A leader that excluded one of the two servers would let both empty directories catch up in its group.
    for process in machines.processes.values():
        process.send_signal(signal.SIGSTOP)
    machines.kill_machines(0, 1, 2, 3)
    copy_machines(machines, 1, 2)
    for index in (1, 2):
        shutil.rmtree(machines.get_data_directory(index))
    machines.start_machines(0, 1, 2, 3)
    wait_until(lambda: "SHARD_LOGS_LOST" in machines.get_problem_codes())
    wait_until(lambda: has_replaced_log(1) and has_replaced_log(2))
    machines.run("status", "--wait", 1, check=False)
    machines.kill_machines(1, 2)
    replace_directories(machines, 1, 2)
    machines.start_machines(1, 2)
    machines.wait_until_healthy()
    machines.verify_files(contents)


def test_backup_from_before_a_rebuild_of_each_server_counts_as_restored(machines):
    machines.create_cluster(0, 1, 2)
    contents = machines.write_files("/data", 200)
    machines.kill_machines(0, 1, 2)
    copy_machines(machines, 0, 1, 2)
    machines.start_machines(0, 1, 2)
    for index in range(3):
        machines.wait_until_healthy()
        machines.kill_machines(index)
        shutil.rmtree(machines.get_data_directory(index))
        machines.start_machines(index)
    machines.wait_until_healthy()
    machines.write_files("/abandoned", 1)
    machines.run("status", "--wait", 1)
    machines.kill_machines(0, 1, 2)
    replace_directories(machines, 0, 1, 2)
    machines.start_machines(0, 1, 2)
    assert machines.run("status", "--wait", 4, check=False).returncode == 1
    machines.run("cluster", "restore")
    machines.verify_files(contents)


def test_shards_that_are_created_after_a_restore_repeat_no_file_id(machines):
    def join_and_create_files(prefix):
        machines.join_machines(3)
        machines.wait_for_rebalance()
        with hlfs.Client(machines.client_config) as client:
            for index in range(100):
                client.mkdir(f"/{prefix}{index}")
                client.write_bytes(f"/{prefix}{index}/file", b"x")
            return {client.stat(f"/{prefix}{index}/file").st_ino for index in range(100)}

    machines.create_cluster(0, 1, 2)
    machines.kill_machines(0, 1, 2)
    copy_machines(machines, 0, 1, 2)
    machines.start_machines(0, 1, 2)
    abandoned_ids = join_and_create_files("abandoned")
    machines.kill_machines(0, 1, 2, 3)
    replace_directories(machines, 0, 1, 2)
    shutil.rmtree(machines.get_data_directory(3))
    machines.start_machines(0, 1, 2)
    machines.run("cluster", "restore")
    machines.wait_until_healthy()
    assert not abandoned_ids & join_and_create_files("new")


@pytest.mark.parametrize("witness_path", [None, "data/witness", "link", "blobs/../blobs/"])
def test_witness_directory_inside_a_stored_directory_is_refused(machines, tmp_path, witness_path):
    for name in ("data", "blobs"):
        (tmp_path / name).mkdir()
    (tmp_path / "link").symlink_to("data")
    config_path = shutil.copy(machines.directory / "server.conf", tmp_path / "data")
    options = ("--witness-directory", f"{tmp_path}/{witness_path}") if witness_path else ()
    result = run_hlfs("--config", config_path, "server", "run", "--listen", machines.addresses[0], *options,
                      "--data-directory", tmp_path / "data", "--blob-directory", tmp_path / "blobs",
                      check=False, timeout=20)
    assert result.returncode == 1 and "Pass a --witness-directory" in result.stderr
