"""Observes a rebalance."""

import time
from collections.abc import Callable

from harness.processes import ExperimentError, Json
from local_cluster import Cluster

SAMPLE_SECONDS = 0.1
# `rebalance status` takes 0.5 s to measure a rate. This close to the end, the faster `status` is polled instead.
FINAL_SECONDS = 1.5
FINAL_POLL_SECONDS = 0.03
# Handoffs and pointer repair move no file, and take minutes for a million names.
STALL_TIMEOUT_SECONDS = 900


def wait_for_end(cluster: Cluster, timeout_seconds: float) -> None:
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline and cluster.run_json("status")["rebalance_state"] != "idle":
        time.sleep(FINAL_POLL_SECONDS)


def sample_rebalance(cluster: Cluster, on_sample: Callable[[Json], None] = lambda sample: None) -> list[Json]:
    """Returns samples of `rebalance status`, each with its `unix_time`, until no work is left."""
    samples: list[Json] = []
    last_progress_time = time.time()
    while not samples or samples[-1]["state"] != "idle":
        sample = cluster.run_json("rebalance", "status") | {"unix_time": time.time()}
        if samples and sample["moved_file_count"] > samples[-1]["moved_file_count"]:
            last_progress_time = time.time()
        if time.time() - last_progress_time > STALL_TIMEOUT_SECONDS:
            raise ExperimentError(f"the rebalance has moved nothing for {STALL_TIMEOUT_SECONDS} s: {sample}")
        samples.append(sample)
        on_sample(sample)
        if sample.get("eta_seconds") is not None and sample["eta_seconds"] < FINAL_SECONDS:
            wait_for_end(cluster, FINAL_SECONDS)
        else:
            time.sleep(SAMPLE_SECONDS)
    return samples


def get_transferred_bytes(sample: Json) -> int:
    return sample["moved_bytes"] + sample.get("precopied_bytes", 0)


def find_progress_time(samples: list[Json], start_time: float, share: float) -> float:
    """Returns when a positive `share` of the last sample's moved bytes had moved, interpolated between the samples."""
    points = [(0, start_time)] + [(get_transferred_bytes(sample), sample["unix_time"]) for sample in samples]
    byte_count = share * points[-1][0]
    (low_bytes, low_time), (high_bytes, high_time) = next(
        pair for pair in zip(points, points[1:]) if pair[1][0] >= byte_count)
    return low_time + (high_time - low_time) * (byte_count - low_bytes) / (high_bytes - low_bytes)


def compute_middle_rate(samples: list[Json], start_time: float) -> float | None:
    """Returns the MB/s between 10% and 90% of the moved bytes."""
    total_bytes = samples[-1]["moved_bytes"]
    if total_bytes == 0:
        return None
    seconds = find_progress_time(samples, start_time, 0.9) - find_progress_time(samples, start_time, 0.1)
    return 0.8 * total_bytes / seconds / 1e6


def summarize_migration(samples: list[Json], start_time: float) -> Json:
    """The rates cover the time from `start_time`, which precedes the start of the new servers, to the last sample."""
    last_sample = samples[-1]
    seconds = last_sample["unix_time"] - start_time
    return {"start_time": start_time, "seconds": seconds, "moved_file_count": last_sample["moved_file_count"],
            "moved_bytes": last_sample["moved_bytes"], "files_per_second": last_sample["moved_file_count"] / seconds,
            "mb_per_second": last_sample["moved_bytes"] / seconds / 1e6,
            "middle_mb_per_second": compute_middle_rate(samples, start_time),
            "samples": [{key: sample[key] for key in ("unix_time", "moved_file_count", "moved_bytes")}
                        for sample in samples]}
