"""A mount process acts only on its own mount, and the identifiers that it gives out name one file."""
import ctypes
import errno
import os
import shutil
import subprocess

import pytest

from local_cluster import HLFS_BINARY, wait_until
from mount_support import LIBC, get_node_id
from test_mount_isolation import mount_with_options
from test_mount_lifecycle import MOUNT_TABLE, is_mounted

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="umount and open_by_handle_at require root")


@pytest.fixture
def mount_command(mounted_cluster, tmp_path):
    yield [HLFS_BINARY, "--config", mounted_cluster.client_config, "mount", tmp_path]
    while is_mounted(tmp_path):
        subprocess.run(["umount", "--lazy", tmp_path], check=True)


def test_second_mount_on_a_mount_point_is_refused(mount_command, tmp_path):
    subprocess.run(mount_command, check=True)
    result = subprocess.run(mount_command, capture_output=True, text=True)
    assert result.returncode == 1 and "already mounted" in result.stderr
    assert MOUNT_TABLE.read_text().count(f" {tmp_path} ") == 1


def test_sigterm_to_an_unmounted_process_spares_the_next_mount(mount_command, directories, tmp_path):
    with subprocess.Popen([*mount_command, "--foreground"]) as process:
        try:
            wait_until(lambda: os.path.ismount(tmp_path))
            descriptor = os.open(tmp_path, os.O_PATH)
            subprocess.run(["umount", "--lazy", tmp_path], check=True)
            subprocess.run(mount_command, check=True)
        finally:
            process.terminate()
    os.close(descriptor)
    assert process.returncode == 0
    assert directories[0].name in os.listdir(tmp_path)


@pytest.mark.parametrize("redirections", ["<&-", ">&- 2>&-", "<&- >&- 2>&-"])
def test_mount_with_closed_standard_streams(mount_command, directories, tmp_path, redirections):
    subprocess.run(["sh", "-c", f'exec "$@" {redirections}', "sh", *mount_command], check=True, timeout=30)
    assert directories[0].name in os.listdir(tmp_path)


def test_file_handle_of_an_earlier_mount_opens_no_other_file(mounted_cluster, directories, tmp_path):
    errors, handles = [], []
    for name in ("first", "second"):
        (directories[0] / name).touch()
        with mount_with_options(mounted_cluster, tmp_path, "rw"), open(tmp_path / directories[0].name / name) as file:
            handles.append(get_node_id(file.name))
            descriptor = LIBC.open_by_handle_at(file.fileno(), handles[0], os.O_RDONLY)
            errors.append(ctypes.get_errno() if descriptor < 0 else os.close(descriptor))
    assert errors == [None, errno.ESTALE]


def test_inode_numbers_stay_distinct_in_32_bits_and_in_a_double(directories):
    """cpio and Node.js recognize hard links by these values."""
    for index in range(400):
        os.mknod(directories[0] / str(index))
    numbers = {entry.inode() for entry in os.scandir(directories[1])}
    assert numbers == {path.stat().st_ino for path in directories[0].iterdir()}
    assert len({number & 0xffffffff for number in numbers}) == 400
    assert max(numbers) < 1 << 53


def test_inode_numbers_stay_distinct_after_a_recovery(start_cluster):
    cluster = start_cluster(3, 1)
    cluster.wait_for_replication()
    for server_id in range(3):
        cluster.kill_server(server_id)
    for server_id in (1, 2):
        shutil.rmtree(cluster.get_data_directory(server_id))
    for server_id in range(3):
        cluster.start_server(server_id)
    wait_until(lambda: "SHARD_LOGS_LOST" in cluster.get_problem_codes())
    cluster.run("cluster", "recover", 1, 2, "--accept-data-loss")
    for index in range(60):
        os.mknod(cluster.get_mount(0) / str(index))
    numbers = {entry.inode() for entry in os.scandir(cluster.get_mount(0))}
    assert numbers == {path.stat().st_ino for path in cluster.get_mount(0).iterdir()}
    assert len({float(number) for number in numbers}) == len({number & 0xffffffff for number in numbers}) == 60
    assert max(numbers) < 1 << 63
