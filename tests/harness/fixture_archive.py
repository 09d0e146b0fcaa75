"""Stores a local cluster as an archive in tests/fixtures."""
import os
import pathlib
import signal
import tarfile

from local_cluster import LocalCluster, kill_process


def remove_owner(member: tarfile.TarInfo) -> tarfile.TarInfo:
    member.uid = member.gid = 0
    member.uname = member.gname = ""
    return member


def kill_servers_together(cluster: LocalCluster, server_count: int) -> None:
    pids = [cluster.get_server_pid(server_id) for server_id in range(server_count)]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    for pid in pids:
        kill_process(pid)


def write_archive(cluster: LocalCluster, server_count: int, archive_path: pathlib.Path) -> None:
    for info_log in cluster.directory.glob("server/*/replicas/*/rows/*/LOG*"):
        info_log.unlink()
    patterns = ("*.conf", "created", "*.witness", "*.last-map", "*.progress")
    paths = [path for pattern in patterns for path in cluster.directory.glob(pattern)]
    with tarfile.open(archive_path, "w:xz") as archive:
        for path in [*paths, *map(cluster.get_data_directory, range(server_count))]:
            archive.add(path, path.relative_to(cluster.directory), filter=remove_owner)
