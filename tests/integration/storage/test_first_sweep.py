"""A restarted server with one disk counts as a copy only after it has compared its blob files with its rows."""
import contextlib
import os
import pathlib
import re

from local_cluster import import_hlfs, kill_process, wait_until
from separate_servers import SeparateServers


@contextlib.contextmanager
def start_with_blocked_listing(cluster, server_id, directory, fault="delay_enter=300s"):
    """The end of strace resumes the delayed call."""
    process = cluster.start_server(server_id, "strace", "--daemonize", "--follow-forks", "--output=/dev/null",
                                   "--trace=getdents64", f"--inject=getdents64:{fault}",
                                   f"--trace-path={directory}")

    def get_tracer_pid():
        return int(re.search(r"TracerPid:\s*(\d+)", pathlib.Path(f"/proc/{process.pid}/status").read_text())[1])

    wait_until(lambda: pathlib.Path(f"/proc/{process.pid}/exe").resolve().name == "hlfs")
    try:
        yield
    finally:
        kill_process(get_tracer_pid())


def test_ok_to_stop_waits_for_the_first_sweep_of_a_peer(tmp_path):
    with SeparateServers(tmp_path / "cluster", 3) as cluster:
        cluster.create_cluster(["size=256m"] * 3, create_options=("--shards-per-server", 1))
        with import_hlfs().Client(cluster.client_config) as client:
            client.write_bytes("/file", os.urandom(100_000))
        wait_until(lambda: not cluster.run_json("fsck", "--timeout", 60)["pending"])
        cluster.kill_server(1)
        path, = cluster.get_data_directory(1).glob("replicas/*/blobs/??/*")
        path.unlink()
        with start_with_blocked_listing(cluster, 1, path.parent):
            wait_until(lambda: {problem["code"] for problem in cluster.run_json("status")["problems"]}
                       <= {"BLOBS_MISSING", "SERVER_SLOW", "SHARED_FAILURE_DOMAIN"})
            result = cluster.run("server", "ok-to-stop", 2, check=False)
            is_healthy = cluster.run_json("status")["healthy"]
            assert path.exists() or ("is not safe" in result.stderr and not is_healthy)
        wait_until(lambda: cluster.run("server", "ok-to-stop", 2, check=False).returncode == 0)
        assert path.exists()


def test_unreadable_blob_directory_is_reported_and_delays_no_other_repair(tmp_path):
    with SeparateServers(tmp_path / "cluster", 3) as cluster:
        cluster.create_cluster(["size=256m"] * 3, create_options=("--shards-per-server", 1))
        with import_hlfs().Client(cluster.client_config) as client:
            client.write_bytes("/file", os.urandom(100_000))
        wait_until(lambda: not cluster.run_json("fsck", "--timeout", 60)["pending"])
        cluster.kill_server(1)
        path, = cluster.get_data_directory(1).glob("replicas/*/blobs/??/*")
        path.unlink()
        unreadable_directory = path.parent.with_name("fe" if path.parent.name == "ff" else "ff")
        unreadable_directory.mkdir(exist_ok=True)
        with start_with_blocked_listing(cluster, 1, unreadable_directory, "error=EIO"):
            wait_until(path.exists, 60)
            wait_until(lambda: f"cannot list {unreadable_directory}" in cluster.run("status", check=False).stdout, 60)
        cluster.wait_until_healthy()
