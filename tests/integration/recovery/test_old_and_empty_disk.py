"""Of the three voters that store a write, one loses its disk, one returns with an old disk, and one is excluded."""
import contextlib
import shutil
import time

import pytest

from availability_support import RUN_DIRECTORIES, create_cluster_in_domains, list_failed_paths, write_runs
from local_cluster import pause_processes
from separate_servers import SeparateServers

pytestmark = pytest.mark.native_only

EMPTY_SERVER, OLD_SERVER, EXCLUDED_SERVER = 0, 2, 3
LAGGING_SERVERS = (1, 4)
DOCUMENTED_EXCLUSION_SECONDS = 10
ELECTION_SECONDS = 5
PATHS = [f"{directory}/acknowledged" for directory in RUN_DIRECTORIES[:40]]


@pytest.fixture
def cluster(tmp_path):
    with SeparateServers(tmp_path, 5) as cluster:
        (tmp_path / "witness").mkdir()
        cluster.server_options[OLD_SERVER] = ["--witness-directory", str(tmp_path / "witness")]
        create_cluster_in_domains(cluster, 5, 5)
        write_runs(cluster, 0)
        yield cluster


def hide_writes(cluster, resume_stack):
    """Writes PATHS, kills their three servers, and damages two. LAGGING_SERVERS pause until `resume_stack` closes."""
    # The image is one of the whole machine. A current witness file would reveal that the data directory is old.
    directories_by_image = {cluster.directory / "data_image": cluster.get_data_directory(OLD_SERVER),
                            cluster.directory / "witness_image": cluster.directory / "witness"}
    with pause_processes(cluster.get_server_pid(EXCLUDED_SERVER)):
        time.sleep(DOCUMENTED_EXCLUSION_SECONDS)
        with pause_processes(cluster.get_server_pid(OLD_SERVER)):
            for image, directory in directories_by_image.items():
                shutil.copytree(directory, image)
        resume_stack.enter_context(pause_processes(*map(cluster.get_server_pid, LAGGING_SERVERS)))
    assert list_failed_paths(cluster, PATHS, lambda client, path: client.write_bytes(path, path.encode())) == []
    for server_id in (EMPTY_SERVER, OLD_SERVER, EXCLUDED_SERVER):
        cluster.kill_server(server_id)
    for server_id in (EMPTY_SERVER, OLD_SERVER):
        cluster.unmount_disk(server_id)
        cluster.mount_disk(server_id, "size=1g")
    for image, directory in directories_by_image.items():
        shutil.copytree(image, directory, dirs_exist_ok=True)


def start_servers(cluster, *server_ids):
    for server_id in server_ids:
        cluster.start_server(server_id)
    time.sleep(ELECTION_SECONDS)


def check_writes_after_last_start(cluster):
    def check_file(client, path):
        if client.exists(path):
            assert client.read_bytes(path) == path.encode()
        else:
            lost_paths.append(path)

    lost_paths = []
    cluster.start_server(EXCLUDED_SERVER)
    assert list_failed_paths(cluster, PATHS, check_file) == []
    assert len(lost_paths) == 0


def test_empty_disk_that_hears_the_excluded_voter_first_hides_no_write(cluster):
    with contextlib.ExitStack() as resume_stack:
        hide_writes(cluster, resume_stack)
        for server_id in LAGGING_SERVERS:
            cluster.kill_server(server_id)
    start_servers(cluster, EMPTY_SERVER, EXCLUDED_SERVER)
    cluster.kill_server(EXCLUDED_SERVER)
    start_servers(cluster, OLD_SERVER, *LAGGING_SERVERS)
    check_writes_after_last_start(cluster)


def test_deposed_leader_that_resumes_hides_no_write(cluster):
    with contextlib.ExitStack() as resume_stack:
        hide_writes(cluster, resume_stack)
        start_servers(cluster, EMPTY_SERVER, OLD_SERVER)
    time.sleep(ELECTION_SECONDS)
    check_writes_after_last_start(cluster)
