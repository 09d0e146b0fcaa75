"""The requests, processor time and memory that single operations cost the servers."""
import collections
import contextlib
import os
import pathlib
import re
import subprocess
import time

import pytest

from availability_support import list_failed_paths
from known_issues import expect_failure
from local_cluster import import_hlfs, pause_processes

hlfs = import_hlfs()
pytestmark = pytest.mark.native_only

BLOCK_BYTES = 4 << 20


def get_processor_ticks(pid):
    return sum(map(int, pathlib.Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split()[11:13]))


def get_anonymous_mib(pid):
    return int(re.findall(r"RssAnon:\s*(\d+)", pathlib.Path(f"/proc/{pid}/status").read_text())[0]) >> 10


def count_requests(cluster):
    """Returns the totals of all servers by operation."""
    counts = collections.Counter()
    for server in cluster.run_json("status")["servers"]:
        metrics = cluster.run("metrics", server["id"]).stdout
        for operation, count in re.findall(r'^hlfs_request_duration_seconds_count{.*"(\w+)"} (\d+)', metrics, re.M):
            counts[operation] += int(count)
    return counts


def create_empty_files(cluster, directory, names):
    cluster.run("mkdir", directory)
    assert list_failed_paths(cluster, [f"{directory}/{name}" for name in names],
                             lambda client, path: client.write_bytes(path, b""), thread_count=32) == []


def test_one_hole_punch_costs_no_more_than_many_small_ones(start_cluster):
    def measure_punch_ticks(blocks_per_call):
        path = cluster.get_mount(0) / str(blocks_per_call)
        with open(path, "wb", buffering=0) as file:
            for index in range(block_count):
                os.pwrite(file.fileno(), os.urandom(16_000), index * BLOCK_BYTES)  # Stored in the block's row.
        initial_ticks = get_processor_ticks(cluster.get_server_pid(0))
        for index in range(0, block_count, blocks_per_call):
            result = subprocess.run(["fallocate", "--punch-hole", f"--offset={index * BLOCK_BYTES}",
                                     f"--length={blocks_per_call * BLOCK_BYTES}", path])
            assert result.returncode == 0
        return get_processor_ticks(cluster.get_server_pid(0)) - initial_ticks

    cluster = start_cluster(1, 1, 1)
    block_count = 10_000
    assert measure_punch_ticks(block_count) < 1.5 * measure_punch_ticks(100)


def test_mount_renews_few_remotely_deleted_files_that_are_not_open(start_cluster):
    cluster = start_cluster(1, 1, 1)
    file_count = 30_000
    create_empty_files(cluster, "/old", range(file_count))
    assert subprocess.run(["du", "-s", cluster.get_mount(0) / "old"]).returncode == 0
    # The pause creates the backlog that a larger deletion creates on a running mount.
    with pause_processes(cluster.get_mount_pid(0)):
        assert list_failed_paths(cluster, [f"/old/{index}" for index in range(file_count)],
                                 lambda client, path: client.unlink(path), thread_count=32) == []
    time.sleep(8)
    counts = count_requests(cluster)
    assert counts["renew_handle"] + counts["renew_orphans"] < file_count // 100


def test_unfinished_listings_keep_no_write_buffers(start_cluster):
    def fill_write_buffer():
        assert list_failed_paths(cluster, [f"/{index}" for index in range(270)],
                                 lambda client, path: client.write_bytes(path, os.urandom(16_000))) == []

    cluster = start_cluster(1, 0, 1)
    listing_count = 40
    with contextlib.ExitStack() as stack:
        create_empty_files(cluster, "/results", (f"{index:0200}" for index in range(10_000)))
        for _ in range(20):
            fill_write_buffer()
        initial_mib = get_anonymous_mib(cluster.get_server_pid(0))
        for _ in range(listing_count):
            fill_write_buffer()
            process = stack.enter_context(subprocess.Popen([*cluster.get_command_prefix(), "ls", "-U", "/results"],
                                                           stdout=subprocess.PIPE))
            stack.callback(process.kill)
            assert process.stdout.readline()  # The full pipe then suspends the listing.
        # The writes alone add about 1.5 MiB for each listing.
        assert get_anonymous_mib(cluster.get_server_pid(0)) - initial_mib < 3 * listing_count


@pytest.mark.wide_only
def test_stat_of_an_unchanged_wide_directory_does_not_ask_every_server(start_cluster):
    cluster = start_cluster(6, 1, 1)
    stat_count = 100
    create_empty_files(cluster, "/runs", range(100))
    with expect_failure("wide-directory-stat-asks-every-server"):
        initial_counts = count_requests(cluster)
        for _ in range(stat_count):
            os.stat(cluster.get_mount(0) / "runs")
        counts = count_requests(cluster) - initial_counts
        assert counts.total() - counts["ping"] < 4 * stat_count, counts


def test_rare_stats_cause_few_renewals_of_ancestors(start_cluster):
    cluster = start_cluster(1, 0, 1)
    directory, stat_count = "/data/pipelines/project/runs/worker", 6
    with hlfs.Client(cluster.client_config) as client:
        client.makedirs(directory)
        client.write_bytes(f"{directory}/output", b"")
        with expect_failure("ancestor-renewals-exceed-calls", is_intermittent=True):
            initial_counts = count_requests(cluster)
            for _ in range(stat_count):
                client.stat(f"{directory}/output")
                time.sleep(1)
            counts = count_requests(cluster) - initial_counts
            # A resolution without any lease needs one request for each of the six components.
            assert counts.total() - counts["ping"] <= 6 * stat_count, counts
