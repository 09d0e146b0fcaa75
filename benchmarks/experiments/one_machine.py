"""The experiments of run.py experiment. Each starts its own clusters and returns its results."""

import contextlib
import math
import os
import statistics
import time
from argparse import Namespace
from collections.abc import Callable

from harness.disk_limit import measure_disk_limit, measure_move_rate, measure_sustained_limit, read_device_counters
from harness.load import (UNLIMITED_SECONDS, Load, run_bench, sleep_until_next_second, start_bench, start_pipeline_load,
                          start_together, summarize_report, summarize_window)
from harness.processes import (ExperimentError, Json, get_cpu_seconds, get_peak_memory_bytes, get_steal_seconds,
                               start_cluster)
from harness.rebalance import sample_rebalance, summarize_migration
from local_cluster import LocalCluster, wait_until

POSIX_MOUNT_COUNT = 4
# `hlfs bench` starts at a whole second, and its first second has cold caches.
WARMUP_SECONDS = 2
# Until the clients have stopped renewing their leases, and the servers have noticed that there is no load.
IDLE_SECONDS = 4
# The steady state with the added servers, which on one machine share the disk and the cores with the others.
AFTER_SECONDS = 3
# The operations in progress at the kill then belong to the same second of the timeline as the kill.
KILL_DELAY_SECONDS = 0.2
REMOVAL_TIMEOUT_SECONDS = 600


def start_fresh_cluster(arguments: Namespace, mount_count: int = 0) -> contextlib.AbstractContextManager[LocalCluster]:
    return start_cluster(arguments.program, arguments.directory, arguments.servers, mount_count)


def measure_with_cpu(load: Load, process_ids: list[int], seconds: float, allows_problems: bool = False) -> Json:
    load.wait_until_ready()
    initial_cpu_seconds = get_cpu_seconds(process_ids)
    load.start_measurement()
    time.sleep(seconds + 1.1)
    cpu_seconds = get_cpu_seconds(process_ids) - initial_cpu_seconds
    report = summarize_report(load.collect_report(allows_problems))
    operation_count = report["operations_per_second"] * report["seconds"]
    return report | {"system_cpu_us_per_operation": 1e6 * cpu_seconds / operation_count,
                     "load_cpu_us_per_operation": 1e6 * report["load_cpu_seconds"] / operation_count}


def run_steady(arguments: Namespace) -> Json:
    """The pipeline mix without faults or growth, with the CPU time per operation."""
    options = ["--seconds", arguments.seconds, *arguments.load_options]
    if arguments.peer_mounts:
        with start_pipeline_load(arguments.pipeline_load, arguments.peer_mounts, *options) as load:
            return measure_with_cpu(load, arguments.peer_pids, arguments.seconds, allows_problems=True)
    with start_fresh_cluster(arguments, POSIX_MOUNT_COUNT if arguments.through_mounts else 0) as cluster:
        if arguments.through_mounts:
            context = start_pipeline_load(arguments.pipeline_load, cluster.list_mounts(), *options)
        else:
            context = start_bench(cluster, "--workers", arguments.workers, *options)
        with context as load:
            report = measure_with_cpu(load, cluster.list_process_ids(), arguments.seconds)
        return report | {"fsck": cluster.check_file_system()}


def compute_moved_share(report: Json) -> float:
    return report["moved_file_count"] / max(1, report["tracked_file_count"])


def grow_cluster(cluster: LocalCluster, server_count: int, start_time: float) -> Json:
    """Starts and adds servers, and returns the summary of the migration once it has ended."""
    initial_steal_seconds = get_steal_seconds()
    cluster.add_servers(server_count)
    migration = summarize_migration(sample_rebalance(cluster), start_time)
    return migration | {"stolen_core_count": (get_steal_seconds() - initial_steal_seconds) / migration["seconds"]}


def grow_and_observe_disk(cluster: LocalCluster, server_count: int, start_time: float) -> Json:
    """Like grow_cluster, with the device's work, and with the time until the old copies are removed too."""
    initial_counters = read_device_counters(cluster.directory)
    migration = grow_cluster(cluster, server_count, start_time)
    device = {name: count - initial_counters[name] for name, count in read_device_counters(cluster.directory).items()}
    wait_until(lambda: "unreferenced_blob_file" not in cluster.check_file_system()["pending"],
               REMOVAL_TIMEOUT_SECONDS, "the removal of the old copies")
    return migration | {"device": device, "seconds_with_removals": time.time() - start_time}


def run_growth(arguments: Namespace) -> Json:
    """Adds servers under an open loop: p99 before, during and after the rebalance, migration rates, the share moved."""
    with start_fresh_cluster(arguments) as cluster, contextlib.ExitStack() as stack:
        is_idle = arguments.rate == 0
        pipeline = stack.enter_context(start_bench(
            cluster, "--seconds", 0 if is_idle else UNLIMITED_SECONDS, "--workers", arguments.workers, "--rate",
            arguments.rate, "--preload", arguments.preload, "--preload-size", arguments.preload_size,
            *arguments.load_options))
        loads = {"pipeline": pipeline}
        if arguments.bulk_delete:
            loads["bulk_delete"] = stack.enter_context(start_bench(
                cluster, "--workload", "delete", "--seconds", UNLIMITED_SECONDS, "--threads", 2, "--preload",
                arguments.bulk_delete, "--rate", arguments.bulk_delete_rate))
        for load in loads.values():
            load.wait_until_ready()
        cluster.run("rebalance", "wait")
        time.sleep(arguments.settle)
        for load in loads.values():
            load.start_measurement()
        steady_time = sleep_until_next_second() + arguments.warmup
        time.sleep(IDLE_SECONDS if is_idle else arguments.warmup + arguments.seconds - 0.5)
        add_time = sleep_until_next_second()
        grow = grow_and_observe_disk if arguments.measure_disk else grow_cluster
        migration = grow(cluster, arguments.added_servers, add_time)
        end_time = sleep_until_next_second()
        time.sleep(0 if is_idle else AFTER_SECONDS)
        for load in loads.values():
            load.stop_measurement()
        result = {name: summarize_report(load.collect_report()) for name, load in loads.items()}
        if arguments.bulk_delete and result["bulk_delete"]["timeline"][-1]["unix_second"] < end_time - 1:
            raise ExperimentError(f"--bulk-delete {arguments.bulk_delete} ended before the rebalance; raise it")
        if not is_idle:
            result["before"] = summarize_window(cluster, pipeline, steady_time, add_time)
            result["during"] = summarize_window(cluster, pipeline, add_time, add_time + migration["seconds"])
            result["after"] = summarize_window(cluster, pipeline, end_time, end_time + AFTER_SECONDS)
        result["fsck"] = cluster.check_file_system()
        if arguments.measure_disk:
            # While the archive exists, because the disk's speed depends on how much was written before.
            time.sleep(arguments.settle / 2)
            sustained_rate = measure_sustained_limit(arguments.directory, migration["moved_bytes"])
            result["disk"] = {"sustained_mb_per_second": sustained_rate,
                              "move_mb_per_second": measure_move_rate(arguments.directory)}
            result["disk"] |= measure_disk_limit(arguments.directory, seconds=2)
    return result | {"migration": migration, "moved_share": compute_moved_share(result["pipeline"])}


def run_mount_growth(arguments: Namespace) -> Json:
    """Adds servers under an open loop on 4 mounts. Each period has its own process, whose report has no timeline."""
    with start_fresh_cluster(arguments, POSIX_MOUNT_COUNT) as cluster, contextlib.ExitStack() as stack:
        archive = stack.enter_context(start_bench(cluster, "--seconds", 0, "--preload", arguments.preload))
        loads = {name: stack.enter_context(start_pipeline_load(
            arguments.pipeline_load, cluster.list_mounts(), "--seconds", UNLIMITED_SECONDS,
            "--threads", arguments.workers, "--rate", arguments.rate, *arguments.load_options))
            for name in ("warmup", "before", "during", "after")}
        start_together(archive)
        for load in loads.values():
            load.wait_until_ready()
        cluster.run("rebalance", "wait")
        loads["warmup"].measure_for(arguments.warmup)
        loads["before"].measure_for(arguments.seconds)
        loads["during"].start_measurement()
        migration = grow_cluster(cluster, arguments.added_servers, time.time())
        loads["during"].stop_measurement()
        loads["after"].measure_for(AFTER_SECONDS)
        result: Json = {name: summarize_report(load.collect_report()) for name, load in loads.items()}
        result |= {"moved_share": compute_moved_share(archive.collect_report()), "fsck": cluster.check_file_system()}
    return result | {"migration": migration}


def run_data(arguments: Namespace) -> Json:
    """Write-only and read-only runs with files of 1-4 MiB, beside the disk's limit."""
    disk = measure_disk_limit(arguments.directory)
    options = ["--seconds", arguments.seconds, "--workers", arguments.workers, "--file-size", "1M-4M",
               "--content-cache-mib", 0, *arguments.load_options]
    with start_fresh_cluster(arguments) as cluster:
        write = run_bench(cluster, "--workload", "create", *options)
        read = run_bench(cluster, "--workload", "read", "--preload", arguments.preload, *options)
    return {"disk": disk, "write": write, "read": read,
            "write_share_of_limit": write["write_mb_per_second"] / disk["three_copies_mb_per_second"]}


def run_interference(arguments: Namespace) -> Json:
    """An open loop of 4 KiB creates, alone and beside a closed loop that writes files of 1-4 MiB."""
    options = ["--workload", "create", "--seconds", arguments.seconds, "--threads", 4, *arguments.load_options]
    small_options = [*options, "--workers", 512, "--rate", arguments.rate]
    with start_fresh_cluster(arguments) as cluster:
        alone = run_bench(cluster, *small_options)
        with (start_bench(cluster, *small_options) as small,
              start_bench(cluster, *options, "--workers", arguments.workers, "--file-size", "1M-4M") as large):
            start_together(small, large)
            return {"alone": alone, "beside_writes": summarize_report(small.collect_report()),
                    "write": summarize_report(large.collect_report())}


def run_stream(arguments: Namespace) -> Json:
    """Writes one large file through a mount, and reads it through another."""
    disk = measure_disk_limit(arguments.directory)
    block = bytearray(os.urandom(1 << 20))
    block_count = math.ceil(arguments.gib * 1024)
    disk["sustained_mb_per_second"] = measure_sustained_limit(arguments.directory, block_count * len(block))
    with start_fresh_cluster(arguments, mount_count=2) as cluster:
        write_mount, read_mount = cluster.list_mounts()
        start_time = time.monotonic()
        with open(write_mount / "stream", "wb") as output_file:
            for index in range(block_count):
                block[:8] = index.to_bytes(8, "big")
                output_file.write(block)
            output_file.flush()
            os.fsync(output_file.fileno())
        write_end_time = time.monotonic()
        with open(read_mount / "stream", "rb") as input_file:
            for index in range(block_count):
                block[:8] = index.to_bytes(8, "big")
                if input_file.read(len(block)) != block:
                    raise ExperimentError(f"block {index} of the file differs")
        megabytes = block_count * len(block) / 1e6
        return {"disk": disk, "write_mb_per_second": megabytes / (write_end_time - start_time),
                "read_mb_per_second": megabytes / (time.monotonic() - write_end_time),
                "mount_peak_bytes": [get_peak_memory_bytes(cluster.get_mount_pid(index)) for index in (0, 1)]}


def run_skew(arguments: Namespace) -> Json:
    """Closed loops: creates in one large directory and in many, lookups of missing names, and small directories."""
    options = ["--seconds", arguments.seconds, "--workers", arguments.workers, "--file-size", 0,
               *arguments.load_options]
    runs = {"many_directories": ("create", arguments.count), "one_directory": ("large-directory", arguments.count),
            "lookups": ("lookup", arguments.count // 10), "small_directories": ("small-directories", 0)}
    result: Json = {}
    for name, (workload, preload_count) in runs.items():
        with start_fresh_cluster(arguments) as cluster:
            result[name] = run_bench(cluster, "--workload", workload, "--preload", preload_count, *options)
            result[name]["fsck"] = cluster.check_file_system()
    lookups = result["lookups"]
    result["ratios"] = {
        # Not operations_per_second, whose duration includes the listing that continues after the last create.
        "create_rate": (result["one_directory"]["latency"]["create"]["count"] /
                        result["many_directories"]["latency"]["create"]["count"]),
        "missing_lookup_p50": get_median_ms(lookups, "stat_missing") / get_median_ms(lookups, "stat")}
    return result


def get_median_ms(report: Json, operation: str) -> float:
    return report["latency"][operation]["p50_ms"]


def start_skewed_load(cluster: LocalCluster, arguments: Namespace, workload: str, preload_count: int, prefix: str,
                      seconds: int) -> contextlib.AbstractContextManager[Load]:
    return start_bench(cluster, "--workload", workload, "--preload", preload_count, "--prefix", prefix,
                       "--file-size", 0, "--seconds", seconds, "--workers", arguments.workers, "--rate", arguments.rate,
                       "--threads", 4, *arguments.load_options)


def measure_change(cluster: LocalCluster, load: Load, seconds: int, change: Callable[[], object]) -> Json:
    """Calls `change` after `seconds` of the prepared `load`, and waits for the rebalance that it starts."""
    load.start_measurement()
    steady_time = sleep_until_next_second() + WARMUP_SECONDS
    time.sleep(WARMUP_SECONDS + seconds - 0.5)
    change_time = sleep_until_next_second()
    change()
    migration = summarize_migration(sample_rebalance(cluster), change_time)
    load.stop_measurement()
    load.collect_report()
    return {"migration": migration, "before": summarize_window(cluster, load, steady_time, change_time),
            "during": summarize_window(cluster, load, change_time, change_time + migration["seconds"]),
            "fsck": cluster.check_file_system()}


def run_links(arguments: Namespace) -> Json:
    """Open loops of link, stat and unlink on a file with many links and on a file with one, at the same time."""
    with (start_fresh_cluster(arguments) as cluster,
          start_skewed_load(cluster, arguments, "hard-links", arguments.count, "/many", arguments.seconds) as many,
          start_skewed_load(cluster, arguments, "hard-links", 0, "/one", arguments.seconds) as one):
        start_together(many, one)
        many_links, one_link = (summarize_report(load.collect_report()) for load in (many, one))
    ratios = {f"{operation}_p50": get_median_ms(many_links, operation) / get_median_ms(one_link, operation)
              for operation in ("link", "stat")}
    return {"many_links": many_links, "one_link": one_link, "ratios": ratios}


def run_link_move(arguments: Namespace) -> Json:
    """Drains the server of a file with many links, under an open loop of link, stat and unlink on that file."""
    with (start_fresh_cluster(arguments) as cluster,
          start_skewed_load(cluster, arguments, "hard-links", arguments.count, "/many", UNLIMITED_SECONDS) as load):
        load.wait_until_ready()
        home = cluster.run_json("info", "/many/shared/reference0.fa")["data_server"]
        return measure_change(cluster, load, arguments.seconds, lambda: cluster.run("server", "remove", home))


def run_directory_handoff(arguments: Namespace) -> Json:
    """Adds 4 servers under an open loop of creates and listings in one large directory."""
    with (start_fresh_cluster(arguments) as cluster,
          start_skewed_load(cluster, arguments, "large-directory", arguments.count, "/one", UNLIMITED_SECONDS) as load):
        load.wait_until_ready()
        return measure_change(cluster, load, arguments.seconds, lambda: cluster.add_servers(4))


def run_failover(arguments: Namespace) -> Json:
    """Kills one server under a closed loop: p99, p99.9, the longest stall, and the time until throughput recovers."""
    with start_fresh_cluster(arguments) as cluster, start_bench(
            cluster, "--seconds", UNLIMITED_SECONDS, "--workers", arguments.workers, *arguments.load_options) as load:
        load.wait_until_ready()
        load.start_measurement()
        steady_second = sleep_until_next_second() + WARMUP_SECONDS
        time.sleep(WARMUP_SECONDS + arguments.seconds - 0.5)
        kill_second = sleep_until_next_second()
        time.sleep(KILL_DELAY_SECONDS)
        kill_time = time.time()
        cluster.kill_server(arguments.killed_server)
        time.sleep(arguments.seconds)
        end_time = time.time()
        load.stop_measurement()
        report = summarize_report(load.collect_report())
        counts = {interval["unix_second"]: interval["success_count"] for interval in report["timeline"]}
        steady_rate = statistics.mean(counts.get(second, 0) for second in range(steady_second, kill_second))
        # The start of the first whole second with at least 90% of the steady rate.
        recovery_seconds = next((second - kill_time for second in range(kill_second + 1, int(end_time))
                                 if counts.get(second, 0) >= 0.9 * steady_rate), None)
        after = summarize_window(cluster, load, kill_time, math.floor(end_time))
        result = {"before": summarize_window(cluster, load, steady_second, kill_second), "after": after,
                  "longest_stall_ms": after["latency"]["overall"]["max_ms"], "recovery_seconds": recovery_seconds}
        cluster.start()
        return result | {"kill_time": kill_time, "pipeline": report, "fsck": cluster.check_file_system()}
