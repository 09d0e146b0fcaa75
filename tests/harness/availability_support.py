"""Shared by the tests of which failures a cluster serves through."""
import concurrent.futures
import contextlib
import errno
import os
import signal
import subprocess
import threading

from fault_support import skip_unless_command_succeeds
from local_cluster import import_hlfs, kill_process, wait_until

RUN_DIRECTORIES = [f"/run{index}" for index in range(100)]


def start_servers_in_domains(cluster, domains_by_server_id):
    """Starts these servers of a SeparateServers. Returns their operands for `cluster create` or `cluster join`."""
    for server_id in domains_by_server_id:
        cluster.mount_disk(server_id, "size=1g")
        cluster.start_server(server_id)
    return [f"{cluster.addresses[server_id]},domain=rack{domain}" for server_id, domain in domains_by_server_id.items()]


def create_cluster_in_domains(cluster, server_count, domain_count, shards_per_server=1):
    """Server N is in the domain N % domain_count."""
    operands = start_servers_in_domains(cluster, {index: index % domain_count for index in range(server_count)})
    cluster.run("cluster", "create", "--shards-per-server", shards_per_server, *operands)
    cluster.wait_until_healthy()


def terminate_server(cluster, server_id):
    kill_process(cluster.get_server_pid(server_id), signal.SIGTERM)


def list_failed_paths(cluster, paths, function, timeout=60, thread_count=8):
    """Calls `function(client, path)` for each path. Returns those for which it, or the connection, raises OSError.

    After an error other than ENOSPC, the remaining paths count as failed, so that an outage costs only one `timeout`.
    """
    def has_failed(path):
        if is_aborted.is_set():
            return True
        try:
            function(client, path)
        except OSError as error:
            if error.errno != errno.ENOSPC:
                is_aborted.set()
            return True
        return False

    is_aborted = threading.Event()
    try:
        client = import_hlfs().Client(cluster.client_config, timeout=timeout)
    except OSError:
        return list(paths)
    with client, concurrent.futures.ThreadPoolExecutor(thread_count) as executor:
        return [path for path, is_failed in zip(paths, executor.map(has_failed, paths)) if is_failed]


def write_runs(cluster, file_bytes):
    """Creates RUN_DIRECTORIES, which spread over the shards, with one file in each."""
    def write_run(client, directory):
        client.mkdir(directory)
        client.write_bytes(f"{directory}/result", os.urandom(file_bytes))

    assert list_failed_paths(cluster, RUN_DIRECTORIES, write_run) == []


def wait_until_runs_accept_changes(cluster, timeout=5):
    def create_directory(client, directory):
        client.mkdir(f"{directory}/{os.urandom(8).hex()}")

    wait_until(lambda: not list_failed_paths(cluster, RUN_DIRECTORIES, create_directory, 3, len(RUN_DIRECTORIES)),
               timeout, "a successful mkdir in each directory")


@contextlib.contextmanager
def limit_loopback_rate(rate):
    """Makes the copy of a small replica last for seconds. Each pytest process has its own network namespace."""
    skip_unless_command_succeeds(*f"tc qdisc add dev lo root tbf rate {rate} burst 256kb latency 20ms".split())
    try:
        yield
    finally:
        subprocess.run("tc qdisc del dev lo root".split(), check=True)
