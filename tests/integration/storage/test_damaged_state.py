"""A server deletes no damaged state that has no replacement, and no file of another program."""
import contextlib
import os
import shutil
import stat

import pytest

from local_cluster import import_hlfs, wait_until
from separate_servers import SeparateServers

hlfs = import_hlfs()


def write_files(cluster, file_count):
    """Content of this size is stored in the rows. Returns it by path."""
    contents = {f"/file{index}": os.urandom(16_000) for index in range(file_count)}
    with hlfs.Client(cluster.client_config) as client:
        for path, content in contents.items():
            client.write_bytes(path, content)
    return contents


def check_files(cluster, contents):
    with hlfs.Client(cluster.client_config, timeout=30) as client:
        assert len(client.listdir("/")) == len(contents)
        assert all(client.read_bytes(path) == content for path, content in contents.items())


def find_largest_table_file(cluster, server_id):
    paths = cluster.get_data_directory(server_id).glob("replicas/0/rows*/*/*.sst")
    return max(paths, key=os.path.getsize, default=None)


def write_flushed_files(cluster, server_count):
    contents = write_files(cluster, 1200 * server_count)
    for server_id in range(server_count):
        # The last 8 bytes are the magic number of a complete table file.
        wait_until(lambda: (content := find_largest_table_file(cluster, server_id).read_bytes())
                   .endswith(bytes.fromhex("f7cff485b741e288")) and len(content) > 4 << 20)
    return contents


def flip_bit(path, relative_offset):
    offset = int(path.stat().st_size * relative_offset)
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)


def read_log(cluster, server_id):
    return (cluster.directory / "log" / f"server-{server_id}.log").read_text()


@pytest.mark.parametrize("pattern", ["log", "log/identity", "log/*.segment", "replicas/0", "replicas/0/rows",
                                     "replicas/0/rows/current", "replicas/0/rows/1/CURRENT"])
def test_single_server_continues_once_a_missing_file_is_restored(start_cluster, pattern):
    cluster = start_cluster(1, 0, 1)
    contents = write_flushed_files(cluster, 1)
    cluster.kill_server(0)
    paths = list(cluster.get_data_directory(0).glob(pattern))
    if len(paths) > 1:
        paths = [path for path in paths if contents["/file1199"] in path.read_bytes()]
    paths[0].rename(cluster.directory / "removed")
    process = cluster.start_server(0)
    wait_until(lambda: "missing" in read_log(cluster, 0), timeout=30)
    process.kill()
    process.wait()
    (cluster.directory / "removed").rename(paths[0])
    cluster.start_server(0)
    check_files(cluster, contents)


def test_single_server_continues_without_its_log_on_request(start_cluster):
    cluster = start_cluster(1, 0, 1)
    contents = write_flushed_files(cluster, 1)
    cluster.kill_server(0)
    directory = cluster.get_data_directory(0) / "log"
    shutil.rmtree(directory)
    assert cluster.start_server(0).wait(30) == 1
    assert "log/reset" in read_log(cluster, 0)
    directory.mkdir()
    (directory / "reset").touch()
    cluster.start_server(0)
    cluster.run("fsck", "--repair-names", "--timeout", 60)
    with hlfs.Client(cluster.client_config, timeout=30) as client:
        assert all(client.read_bytes(f"/{name}") in (contents[f"/{name}"], b"") for name in client.listdir("/"))
    assert not (directory / "reset").exists()


def test_single_server_continues_after_a_temporary_read_error(start_cluster):
    cluster = start_cluster(1, 0, 1)
    contents = write_flushed_files(cluster, 1)
    path = find_largest_table_file(cluster, 0)
    # A start deletes a table file that the manifest does not list yet.
    wait_until(lambda: max(map(os.path.getmtime, path.parent.glob("MANIFEST-*"))) >= os.path.getmtime(path))
    cluster.kill_server(0)
    flip_bit(path, 0.5)
    process = cluster.start_server(0)

    def read_files_and_check_marker():
        with contextlib.suppress(OSError), hlfs.Client(cluster.client_config, timeout=3) as client:
            assert all(client.read_bytes(name) == content for name, content in contents.items())
        return (path.parent / "CORRUPT").exists()

    wait_until(read_files_and_check_marker)
    wait_until(lambda: "cannot verify the rows" in read_log(cluster, 0))
    assert (path.parent / "CORRUPT").exists()
    flip_bit(path, 0.5)
    cluster.wait_until_healthy()
    check_files(cluster, contents)
    assert process.poll() is None


def test_fsck_has_damaged_rows_of_a_follower_rebuilt(start_cluster):
    cluster = start_cluster(3, 0, 1)
    contents = write_flushed_files(cluster, 3)
    for server_id in (1, 2):
        flip_bit(find_largest_table_file(cluster, server_id), 0.4 * server_id)
        assert cluster.run_json("fsck", "--verify-content", "--timeout", 120)["pending"].get("row_copy") == 1
        cluster.wait_until_healthy()
    cluster.kill_server(0)
    shutil.rmtree(cluster.get_data_directory(0))
    cluster.start_server(0)
    cluster.wait_until_healthy()
    check_files(cluster, contents)


def test_shard_serves_after_fsck_has_found_damage_on_both_followers(start_cluster):
    cluster = start_cluster(3, 0, 1)
    contents = write_flushed_files(cluster, 3)
    for server_id in (1, 2):
        flip_bit(find_largest_table_file(cluster, server_id), 0.4 * server_id)
    assert "rows_without_majority" in cluster.run("fsck", "--verify-content", "--timeout", 120, check=False).stdout
    cluster.run("status", "--wait", 30)
    check_files(cluster, contents)
    assert "row_copy" not in cluster.run_json("fsck", "--verify-content", "--timeout", 120)["pending"]


def test_last_copies_of_damaged_rows_are_kept(start_cluster):
    cluster = start_cluster(3, 0, 1)
    contents = write_flushed_files(cluster, 3)
    cluster.wait_for_replication()
    cluster.stop()
    shutil.rmtree(cluster.get_data_directory(0))
    for server_id in (1, 2):
        flip_bit(cluster.get_data_directory(server_id) / "replicas/0/rows/current", 0)
    for server_id in range(3):
        cluster.start_server(server_id)
    for server_id in (1, 2):
        wait_until(lambda: "no peer has reported a copy" in read_log(cluster, server_id), timeout=30)
    cluster.kill_server(1)
    flip_bit(cluster.get_data_directory(1) / "replicas/0/rows/current", 0)
    cluster.start_server(1)
    # Two of the three copies are gone.
    wait_until(lambda: "SHARD_LOGS_LOST" in cluster.get_problem_codes())
    cluster.run("cluster", "recover", 0, 2, "--accept-data-loss")
    cluster.wait_until_healthy()
    check_files(cluster, contents)


@pytest.mark.parametrize("name", ["log/sequencer.log", "log/2026/run.txt", "identity", "cluster_map",
                                  "replicas/1/reads.bam"])
def test_directory_with_files_of_another_program_is_refused(tmp_path, name):
    with SeparateServers(tmp_path / "cluster", 1) as cluster:
        path = cluster.get_data_directory(0) / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text("content")
        assert cluster.start_server(0).wait(20) != 0
        assert "no file of a server" in cluster.read_log(0)
        assert path.read_text() == "content"


def test_rows_are_private_in_a_public_data_directory(start_cluster):
    cluster = start_cluster(1, 0, 1)
    directory = cluster.get_data_directory(0)
    assert {stat.S_IMODE(path.stat().st_mode) for path in directory.rglob("*") if path.is_dir()} == {0o700}
    cluster.stop()
    for path in directory.glob("**"):
        path.chmod(0o755)  # As in data format 1.
    cluster.start()
    assert {stat.S_IMODE(path.parent.stat().st_mode) for path in directory.rglob("CURRENT")} == {0o700}
