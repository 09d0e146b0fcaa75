"""Updates and reads one file on each shard through a mount, and prints the latencies by shard. Kill a server
meanwhile."""

import argparse
import itertools
import json
import os
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.processes import DEFAULT_PROGRAM, ExperimentError, Json
from local_cluster import Cluster

PROBE_INTERVAL_SECONDS = 0.02


def create_probe_files(cluster: Cluster, mount: Path, shard_count: int) -> dict[int, Path]:
    """The files are in the root directory, so a probe depends on no other directory's home."""
    paths: dict[int, Path] = {}
    for index in itertools.count():
        if len(paths) == shard_count:
            break
        path = mount / f"probe-{index}"
        path.touch()
        paths.setdefault(cluster.run_json("info", f"/{path.name}")["data_server"], path)
    return dict(sorted(paths.items()))


def probe_file(path: Path, seconds: float) -> Json:
    milliseconds = []
    end_time = time.monotonic() + seconds
    while (start_time := time.monotonic()) < end_time:
        timestamp = time.time_ns()
        os.utime(path, ns=(timestamp, timestamp))
        if path.stat().st_mtime_ns != timestamp:
            raise ExperimentError(f"the modification time of {path} is not {timestamp}")
        milliseconds.append(1e3 * (time.monotonic() - start_time))
        time.sleep(PROBE_INTERVAL_SECONDS)
    return {"p50_ms": round(statistics.median(milliseconds), 1), "max_ms": round(max(milliseconds), 1)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mount", type=Path)
    parser.add_argument("--program", type=Path, default=DEFAULT_PROGRAM)
    parser.add_argument("--config", type=Path, default=Path("client.conf"))
    parser.add_argument("--shards", type=int, default=12, help="the number of servers")
    parser.add_argument("--seconds", type=float, default=20)
    arguments = parser.parse_args()
    paths = create_probe_files(Cluster(arguments.config, arguments.program), arguments.mount, arguments.shards)
    with ThreadPoolExecutor(len(paths)) as pool:
        print(json.dumps(dict(zip(paths, pool.map(probe_file, paths.values(), itertools.repeat(arguments.seconds))))))
