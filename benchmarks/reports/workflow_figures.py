"""Computes the figures of one run of the workflow benchmark. None stands for a miss or an unknown value."""

import statistics
from collections.abc import Iterable

from harness.processes import Json
from harness.rebalance import find_progress_time, get_transferred_bytes
from reports.workflow_results import MISS_BUCKET, Histogram, Results, get_quantile_ms

WINDOW_SECONDS = 30
QUANTILES = {"p50": 0.5, "p99": 0.99, "p999": 0.999}
MUTATION_TYPES = {"create", "mkdir", "rmdir", "unlink", "link", "symlink", "rename", "rename_between",
                  "rename_directory", "close_small", "fsync_small"}
QUERY_TYPES = {"stat", "stat_missing", "fstat", "readlink", "open", "opendir", "getdents", "close", "mkdir_existing",
               "readlink_nonlink"}
DATA_WRITE_TYPES = {"write", "close_large", "fsync_large"}
CLASSES = {"mutations": MUTATION_TYPES, "mutations_with_data": MUTATION_TYPES | DATA_WRITE_TYPES,
           "metadata": MUTATION_TYPES | QUERY_TYPES, "data": DATA_WRITE_TYPES | {"read"},
           "overall": MUTATION_TYPES | QUERY_TYPES | DATA_WRITE_TYPES | {"read"}}


def compute_ratio(numerator: float | None, denominator: float | None) -> float | None:
    return numerator / denominator if numerator is not None and denominator else None


def summarize_values(values: Iterable[float | None], scale: float = 1) -> Json | None:
    known = [value * scale for value in values if value is not None]
    return {"min": min(known), "mean": statistics.mean(known), "max": max(known), "sum": sum(known)} if known else None


def compute_rate(samples: list[Json], key: str, begin_time: float, end_time: float,
                 time_key: str = "unix_time") -> float | None:
    """Returns the increase of `key` per unit of `time_key`, between the two samples nearest to the times."""
    samples = [sample for sample in samples if key in sample]
    if len(samples) < 2:
        return None
    first = min(samples[:-1], key=lambda sample: abs(sample["unix_time"] - begin_time))
    last = min(samples[samples.index(first) + 1:], key=lambda sample: abs(sample["unix_time"] - end_time))
    return compute_ratio(last[key] - first[key], last[time_key] - first[time_key])


def summarize_latencies(histograms: dict[str, Histogram], round_trip_ms: float | None) -> Json:
    classes = {name: sum((histograms[call_type] for call_type in types), Histogram())
               for name, types in CLASSES.items()}
    summaries: Json = {}
    for name, histogram in (classes | dict(sorted(histograms.items()))).items():
        if histogram:
            summaries[name] = {"count": histogram.total(), "miss_count": histogram[MISS_BUCKET]}
            for label, quantile in QUANTILES.items():
                milliseconds = get_quantile_ms(histogram, quantile)
                summaries[name] |= {f"{label}_ms": milliseconds,
                                    f"{label}_round_trips": compute_ratio(milliseconds, round_trip_ms)}
    return summaries


def summarize_sync_latencies(results: Results, begin_time: int, end_time: int) -> Json | None:
    """A sample has the writes of the preceding second. A stalled disk completes few, so only max_ms shows a stall."""
    latencies = sorted(latency for samples in results.samples.values() for sample in samples
                       if begin_time < int(sample["unix_time"]) <= end_time for latency in sample.get("sync_ms", []))
    return {f"{label}_ms": latencies[int(quantile * (len(latencies) - 1))]
            for label, quantile in (("p50", 0.5), ("p99", 0.99), ("max", 1))} if latencies else None


def summarize_window(results: Results, begin_time: int, end_time: int) -> Json:
    def get_counter_rate(name: str) -> float:
        return results.timeline.sum_counter(name, begin_time, end_time) / (end_time - begin_time)

    def summarize_machines(key: str, scale: float, time_key: str = "unix_time") -> Json | None:
        return summarize_values((compute_rate(samples, key, begin_time, end_time, time_key)
                                 for address, samples in results.samples.items() if address not in idle_servers), scale)

    idle_servers = results.schedule.get("new_servers", []) if end_time <= results.schedule.get("join_time", 0) else []
    histograms = results.timeline.merge_histograms(begin_time, end_time)
    round_trip_ms = get_quantile_ms(histograms["echo"], 0.5)
    sent = summarize_machines("sent_bytes", 1e-6)
    return {"begin_time": begin_time, "seconds": end_time - begin_time, "round_trip_ms": round_trip_ms,
            "latency": summarize_latencies(histograms, round_trip_ms),
            "service_time": summarize_latencies(results.service_timeline.merge_histograms(begin_time, end_time),
                                                round_trip_ms),
            "disk_sync": summarize_sync_latencies(results, begin_time, end_time),
            "completed_per_second": get_counter_rate("completed"),
            "write_mb_per_second": get_counter_rate("write") / 1e6,
            "read_mb_per_second": get_counter_rate("read") / 1e6,
            "sent_mb_per_second": sent, "received_mb_per_second": summarize_machines("received_bytes", 1e-6),
            "network_bytes_per_written_byte": compute_ratio(sent["sum"] if sent else None,
                                                            get_counter_rate("write") / 1e6),
            "core_percent": {role: summarize_machines(f"{role}_cpu_seconds", 100)
                             for role in ("server", "mount", "load")},
            "machine_percent": {name: summarize_machines(f"{name}_ticks", 100, "total_ticks")
                                for name in ("busy", "steal")}}


def compute_eta_errors(samples: list[Json]) -> list[float | None]:
    """Returns (ETA - actual) / actual from the first sample with 20% of the bytes moved to the last with under 80%."""
    *running, last = samples
    eligible = [sample for sample in running if get_transferred_bytes(sample) >= 0.2 * last["moved_bytes"]]
    eligible[1:] = [sample for sample in eligible[1:] if get_transferred_bytes(sample) < 0.8 * last["moved_bytes"]]
    ratios = [compute_ratio(sample.get("eta_seconds"), last["unix_time"] - sample["unix_time"]) for sample in eligible]
    return [None if ratio is None else ratio - 1 for ratio in ratios]


def summarize_move(results: Results, link_mb_per_second: float | None) -> Json:
    samples, join_time = results.schedule["rebalance"], results.schedule["join_time"]
    new_servers, last = results.schedule["new_servers"], samples[-1]
    seconds, moved_bytes, is_complete = last["unix_time"] - join_time, last["moved_bytes"], last["state"] == "idle"
    move = {"is_complete": is_complete, "seconds": seconds, "moved_bytes": moved_bytes,
            "moved_file_count": last["moved_file_count"], "remaining_bytes": last["remaining_bytes"],
            "file_mb_per_second_per_new_server": moved_bytes / seconds / len(new_servers) / 1e6}
    if moved_bytes == 0:
        return move
    bulk_begin_time, bulk_end_time = (find_progress_time(samples, join_time, share) for share in (0.05, 0.95))
    received = summarize_values((compute_rate(results.samples.get(address, []), "received_bytes", bulk_begin_time,
                                              bulk_end_time) for address in new_servers), 1e-6)
    move |= {"received_mb_per_second": received,
             "min_link_share": compute_ratio(received["min"] if received else None, link_mb_per_second)}
    if is_complete:
        errors = compute_eta_errors(samples)
        known_errors = [error for error in errors if error is not None]
        move |= {"tail_time_share": (last["unix_time"] - bulk_end_time) / seconds,
                 "first_eta_error": errors[0] if errors else None,
                 "worst_eta_error": max(known_errors, key=abs) if errors and errors == known_errors else None}
    return move


def summarize_run(results: Results, link_mb_per_second: float | None) -> Json:
    # Without a schedule, only the partial first and last second are left out.
    seconds = [second for second, histograms in results.timeline.histograms.items() if histograms.keys() - {"echo"}]
    end_time = results.schedule.get("end_time", max(seconds, default=0))
    join_time = results.schedule.get("join_time", end_time)
    steady_time = results.schedule.get("steady_time", min(seconds, default=0) + 1)
    loads = results.loads.values()
    summary: Json = {key: sum(load[key] for load in loads)
                     for key in ("error_count", "wrong_answer_count", "unissued_count")}
    summary |= {"examples": [example for load in loads for example in load["examples"]][:20],
                "leader_timeout_count": results.schedule.get("leader_timeout_count"),
                "is_verified": all(load["is_verified"] for load in loads),
                "peak_memory_mb": {role: summarize_values((samples[-1].get(f"{role}_peak_bytes")
                                                           for samples in results.samples.values()), 1e-6)
                                   for role in ("server", "mount")}}
    if steady_time < join_time:
        summary["steady"] = summarize_window(results, steady_time, join_time)
    join_time = results.schedule.get("fault_time", join_time)
    if join_time < end_time:
        # The last window overlaps its predecessor, so that it has the full length.
        last_begin_time = max(join_time, end_time - WINDOW_SECONDS)
        phase = "fault" if "fault_time" in results.schedule else "growth"
        summary[phase] = summarize_window(results, join_time, end_time)
        summary["windows"] = [summarize_window(results, begin_time, min(begin_time + WINDOW_SECONDS, end_time))
                              for begin_time in [*range(join_time, last_begin_time, WINDOW_SECONDS), last_begin_time]]
    if "rebalance" in results.schedule:
        summary["move"] = summarize_move(results, link_mb_per_second)
    return summary
