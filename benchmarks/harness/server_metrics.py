"""Reads the metrics of this machine's servers from their HTTP ports."""

import collections
import http.client
import re

from harness.processes import Json

FIRST_METRICS_PORT = 7660
TIMEOUT_SECONDS = 2
# The key of each labeled counter in a sample.
COUNTER_KEYS = {"request_duration_seconds_count": "request_count", "request_duration_seconds_sum": "request_seconds",
                "refusals_total": "refusals", "events_total": "events"}
COUNTER_PATTERN = re.compile(rf'^hlfs_({"|".join(COUNTER_KEYS)}){{\w+="(.*)"}} (?!0$)(\S+)$', re.MULTILINE)
EPOCH_PATTERN = re.compile(r"^hlfs_layout_epoch{.*} (\S+)$", re.MULTILINE)
MISPLACED_PATTERN = re.compile(r'^hlfs_migrations{.*"layout_misplaced".*} (\S+)$', re.MULTILINE)


def get_metrics_address(server_index: int) -> str:
    return f"127.0.0.1:{FIRST_METRICS_PORT + server_index}"


def fetch_metrics_text(server_index: int) -> str:
    connection = http.client.HTTPConnection(get_metrics_address(server_index), timeout=TIMEOUT_SECONDS)
    try:
        connection.request("GET", "/metrics")
        response = connection.getresponse()
        if response.status != http.HTTPStatus.OK:
            raise http.client.HTTPException(f"server_index={server_index}: status={response.status}")
        return response.read().decode()
    finally:
        connection.close()


def parse_metrics(text: str) -> Json:
    """Returns the sums over the servers whose metrics `text` concatenates, without the counters that are 0."""
    counters: Json = {key: collections.defaultdict(float) for key in COUNTER_KEYS.values()}
    for name, label, value in COUNTER_PATTERN.findall(text):
        counters[COUNTER_KEYS[name]][label] += round(float(value), 3)
    epochs = [int(float(value)) for value in EPOCH_PATTERN.findall(text)]
    return counters | {"led_shard_count": len(epochs), "layout_epoch": min(epochs, default=0),
                       "misplaced_file_count": sum(map(float, MISPLACED_PATTERN.findall(text)))}


def sample_server_metrics(server_count: int) -> Json | None:
    """Returns None if a server does not answer in time."""
    try:
        return parse_metrics("".join(map(fetch_metrics_text, range(server_count))))
    except (OSError, http.client.HTTPException):
        return None
