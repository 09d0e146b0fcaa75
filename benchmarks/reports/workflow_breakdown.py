"""Computes where the time of a run of the workflow benchmark goes, and the limits of its hardware."""

import collections
import math
import statistics
from collections.abc import Callable, Iterable

from harness.processes import Json
from reports.workflow_figures import MUTATION_TYPES, compute_rate, compute_ratio
from reports.workflow_results import Histogram, Results, get_quantile_ms

BLOB_COPY_COUNT = 3
PEAK_RATE_SECONDS = 4
# A mutation needs a request, its replication and a confirmation, and one sync.
MUTATION_ROUND_TRIP_COUNT = 3
SIGNIFICANT_BIT_COUNT = 7
LAST_MACHINE_COUNT = 3
# The name, the counter, the counter that it is divided by, and the scale of each figure of a machine.
MACHINE_FIGURES = [
    *((f"{name}_percent", f"{key}_ticks", "total_ticks", 100) for name, key in
      (("computing", "busy"), ("kernel", "kernel"), ("stolen", "steal"), ("disk_wait", "iowait"), ("idle", "idle"))),
    ("disk_busy_percent", "disk_busy_seconds", "unix_time", 100),
    *((f"{name}_mb_per_second", f"{name}_bytes", "unix_time", 1e-6) for name in ("sent", "received")),
    *((f"{role}_core_percent", f"{role}_cpu_seconds", "unix_time", 100) for role in ("server", "mount", "load")),
    *((f"{role}_run_queue_percent", f"{role}_run_queue_seconds", "unix_time", 100) for role in ("server", "mount"))]


def compute_median(values: Iterable[float | None]) -> float | None:
    known = [value for value in values if value is not None]
    return statistics.median(known) if known else None


def select_quantile(sorted_values: list[float], quantile: float) -> float:
    return sorted_values[math.ceil(quantile * len(sorted_values)) - 1]


def convolve_histograms(first: Histogram, second: Histogram) -> Histogram:
    """Returns the distribution of the sum of two independent latencies, rounded down by less than 1/64."""
    sums = Histogram()
    for first_microseconds, first_count in first.items():
        for second_microseconds, second_count in second.items():
            microseconds = first_microseconds + second_microseconds
            shift = max(microseconds.bit_length() - SIGNIFICANT_BIT_COUNT, 0)
            sums[microseconds >> shift << shift] += first_count * second_count
    return sums


def compute_latency_limits(echoes: Histogram, sync_ms: float) -> Json:
    sums = echoes
    for _ in range(MUTATION_ROUND_TRIP_COUNT - 1):
        sums = convolve_histograms(sums, echoes)
    quantiles = {label: get_quantile_ms(sums, quantile) for label, quantile in (("p50", 0.5), ("p99", 0.99))}
    return {f"{label}_ms": None if value is None else value + sync_ms for label, value in quantiles.items()}


def compute_duration_limit(results: Results, link_mb_per_second: float | None) -> Json:
    """The time in which a new server receives its copies at its link's rate, or else at the median peak rate."""
    new_servers, last = results.schedule["new_servers"], results.schedule["rebalance"][-1]
    begin_times = range(results.schedule["join_time"], results.schedule["end_time"])

    def compute_peak_rate(address: str) -> float:
        return max((compute_rate(results.samples.get(address, []), "received_bytes", time, time + PEAK_RATE_SECONDS)
                    or 0 for time in begin_times), default=0) / 1e6

    required_mb = last["moved_bytes"] / 1e6 * min(BLOB_COPY_COUNT, len(new_servers)) / len(new_servers)
    rate = link_mb_per_second or compute_median(map(compute_peak_rate, new_servers))
    return {"seconds": compute_ratio(required_mb, rate), "mb_per_new_server": required_mb, "mb_per_second": rate}


def compute_machine_figures(results: Results, address: str, begin_time: float, end_time: float) -> Json:
    rates = ((name, compute_rate(results.samples.get(address, []), key, begin_time, end_time, time_key), scale)
             for name, key, time_key, scale in MACHINE_FIGURES)
    return {name: rate * scale for name, rate, scale in rates if rate is not None}


def summarize_machine_groups(results: Results, begin_time: float, end_time: float) -> Json:
    """Returns the means over the old machines, which include those of the clients, and over the new ones."""
    groups: Json = collections.defaultdict(lambda: collections.defaultdict(list))
    for address in results.samples:
        group = "new" if address in results.schedule.get("new_servers", []) else "old"
        for name, value in compute_machine_figures(results, address, begin_time, end_time).items():
            groups[group][name].append(value)
    return {group: {name: statistics.mean(values) for name, values in groups[group].items()}
            for group in ("old", "new") if group in groups}


def list_metrics(results: Results, address: str, begin_time: float, end_time: float) -> list[tuple[float, Json]]:
    """Returns (time, metrics) from the last sample before the second `begin_time` ends, until `end_time` ends."""
    series = [(sample["unix_time"], sample["metrics"]) for sample in results.samples.get(address, [])
              if sample.get("metrics") and sample["unix_time"] < end_time + 1]
    return series[max(sum(time < begin_time + 1 for time, _ in series) - 1, 0):]


def compute_counter_rates(series: list[tuple[float, Json]], key: str) -> collections.Counter[str]:
    if len(series) < 2:
        return collections.Counter()
    (first_time, first), (last_time, last) = series[0], series[-1]
    return collections.Counter({label: (value - first[key].get(label, 0)) / (last_time - first_time)
                                for label, value in last[key].items()})


def summarize_leaders(results: Results, window: Json) -> Json:
    begin_time = window["begin_time"]
    all_series = [list_metrics(results, address, begin_time, begin_time + window["seconds"])
                  for address in results.samples]
    rates = {key: [compute_counter_rates(series, key) for series in all_series]
             for key in ("request_count", "request_seconds", "refusals", "events")}
    totals = {key: sum(counters, collections.Counter[str]()) for key, counters in rates.items()}
    counts, seconds = totals["request_count"], totals["request_seconds"]
    server_rates = [counter.total() for counter in rates["request_count"] if counter.total()]
    return {"requests_per_second": counts.total(),
            "requests_per_call": compute_ratio(counts.total(), window["completed_per_second"]),
            "busiest_to_median": compute_ratio(max(server_rates, default=None), compute_median(server_rates)),
            "operations": {
                name: {"per_second": counts[name],
                       "per_call": compute_ratio(counts[name], window["completed_per_second"]),
                       "mean_ms": compute_ratio(1000 * value, counts[name]),
                       "time_percent": 100 * value / seconds.total(),
                       "busiest_time_percent": 100 * max(counter[name] for counter in rates["request_seconds"]) / value}
                for name, value in seconds.most_common()},
            "refusals_per_second": dict(totals["refusals"].most_common()),
            "events_per_second": dict(totals["events"].most_common())}


def summarize_clients(results: Results, window: Json) -> Json:
    """Returns the mutations' p99 of the median client machine, and the machines with the highest ones."""
    begin_time, end_time = window["begin_time"], window["begin_time"] + window["seconds"]
    clients = []
    for path, timeline in results.load_timelines.items():
        histograms = timeline.merge_histograms(begin_time, end_time)
        mutations = sum((histograms[call_type] for call_type in MUTATION_TYPES), Histogram())
        if mutations:
            clients.append((get_quantile_ms(mutations, 0.99) or math.inf, results.addresses.get(path, path.name)))
    clients.sort()
    median_ms = compute_median(p99_ms for p99_ms, _ in clients)
    return {"median_p99_ms": None if median_ms == math.inf else median_ms,
            "slowest": {address: {"p99_ms": None if p99_ms == math.inf else p99_ms}
                        | compute_machine_figures(results, address, begin_time, end_time)
                        for p99_ms, address in clients[:-LAST_MACHINE_COUNT - 1:-1]}}


def count_events(before: Json, after: Json, name: str) -> float:
    return after["events"].get(name, 0) - before["events"].get(name, 0)


def count_precopied_blobs(before: Json, after: Json) -> float:
    return count_events(before, after, "precopy.blob_added")


def count_handoffs_and_moves(before: Json, after: Json) -> float:
    """Renames move files at any time, so a move counts only while the layout has work for the server."""
    handoff_count = count_events(before, after, "handoff.committed")
    is_active = handoff_count > 0 or before["misplaced_file_count"] > 0
    return handoff_count + count_events(before, after, "move.committed") if is_active else 0


def summarize_phase(results: Results, addresses: Iterable[str], begin_time: float,
                    measure_work: Callable[[Json, Json], float]) -> Json | None:
    """A machine finishes with its last pair of successive metrics for which `measure_work` is positive."""
    join_time, finish_times, work = results.schedule["join_time"], {}, {}
    for address in addresses:
        series = list_metrics(results, address, join_time - 1, results.schedule["end_time"])
        steps = [(time, amount) for (_, before), (time, after) in zip(series, series[1:])
                 if (amount := measure_work(before, after)) > 0]
        if steps:
            finish_times[address], work[address] = steps[-1][0], sum(amount for _, amount in steps)
    if not finish_times:
        return None
    times = sorted(finish_times.values())
    machines = {address: {"seconds": finish_times[address] - join_time, "work": work[address]}
                | compute_machine_figures(results, address, begin_time, finish_times[address])
                for address in sorted(finish_times, key=finish_times.__getitem__, reverse=True)}
    names = dict.fromkeys(name for figures in machines.values() for name in figures)
    return {"machine_count": len(times), "begin_seconds": begin_time - join_time,
            **{f"{label}_seconds": select_quantile(times, quantile) - join_time
               for label, quantile in (("half", 0.5), ("p90", 0.9), ("last", 1))},
            "machines": summarize_machine_groups(results, begin_time, select_quantile(times, 0.9)),
            "last_machines": dict(list(machines.items())[:LAST_MACHINE_COUNT]),
            "median_machine": {name: compute_median(figures.get(name) for figures in machines.values())
                               for name in names}}


def summarize_phases(results: Results) -> Json:
    """The work is blobs in the precopy, and handoffs and files in the moves."""
    new_servers, join_time = results.schedule["new_servers"], results.schedule["join_time"]
    old_servers = [address for address in results.samples if address not in new_servers]
    epoch = results.schedule["rebalance"][-1].get("epoch", 0)
    precopy = summarize_phase(results, new_servers, join_time, count_precopied_blobs)
    # A server that leads no shard has a layout_epoch of 0.
    publication = summarize_phase(results, old_servers, join_time + (precopy["p90_seconds"] if precopy else 0),
                                  lambda before, after: 0 < before["layout_epoch"] < epoch <= after["layout_epoch"])
    moves = summarize_phase(results, old_servers, join_time + (publication["half_seconds"] - 1 if publication else 0),
                            count_handoffs_and_moves)
    return {name: phase for name, phase in (("precopy", precopy), ("publication", publication), ("moves", moves))
            if phase}


def summarize_breakdown(results: Results, summary: Json, link_mb_per_second: float | None) -> Json:
    """`summary` is the result of summarize_run()."""
    breakdown: Json = {"windows": {}}
    for name in ("steady", "growth", "fault"):
        if window := summary.get(name):
            begin_time, end_time = window["begin_time"], window["begin_time"] + window["seconds"]
            echoes = results.timeline.merge_histograms(begin_time, end_time)["echo"]
            breakdown["windows"][name] = {
                "mutation_limit": compute_latency_limits(echoes, (window["disk_sync"] or {}).get("p50_ms", 0)),
                "clients": summarize_clients(results, window), "leaders": summarize_leaders(results, window),
                "machines": summarize_machine_groups(results, begin_time, end_time)}
    if "move" in summary:
        breakdown |= {"duration_limit": compute_duration_limit(results, link_mb_per_second),
                      "phases": summarize_phases(results)}
    return breakdown
