"""A mount in a PID namespace cannot tell the callers outside it apart."""
import concurrent.futures
import os

import pytest

from test_mount_isolation import mount_in_pid_namespace

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="a PID namespace requires root")


@pytest.fixture
def paths(mounted_cluster, directories, tmp_path):
    with (mount_in_pid_namespace(mounted_cluster, tmp_path / "0"),
          mount_in_pid_namespace(mounted_cluster, tmp_path / "1")):
        yield [tmp_path / name / directories[0].name for name in "01"]


def rename_after_lookup(paths):
    """The next lookup of the new name resembles that of a rename's target."""
    os.close(os.open(paths[0] / "old", os.O_PATH))
    os.rename(paths[1] / "old", paths[1] / "new")


def test_descriptor_sees_the_truncation_of_a_new_name(paths):
    (paths[0] / "old").write_bytes(b"x" * 65536)
    with (paths[0] / "old").open("rb", buffering=0) as file:
        file.read()
        rename_after_lookup(paths)
        os.truncate(paths[0] / "new", 0)
        assert os.pread(file.fileno(), 4, 0) == b""


def test_fifo_has_its_reader_under_a_new_name(paths):
    os.mkfifo(paths[0] / "old")
    with open(os.open(paths[0] / "old", os.O_RDONLY | os.O_NONBLOCK)):
        rename_after_lookup(paths)
        os.close(os.open(paths[0] / "new", os.O_WRONLY | os.O_NONBLOCK))


def test_hard_links_are_renamed_onto_one_name(paths):
    def publish_files(worker_index):
        directory = paths[worker_index % 2]
        for index in range(100):
            os.mknod(directory / f"result-{worker_index}-{index}")
            os.link(directory / f"result-{worker_index}-{index}", directory / f"link-{worker_index}")
            os.rename(directory / f"link-{worker_index}", directory / "latest")

    with concurrent.futures.ThreadPoolExecutor(8) as executor:
        list(executor.map(publish_files, range(8)))
    assert len(os.listdir(paths[0])) == 801
