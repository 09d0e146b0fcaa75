import contextlib
import re
import socket

import pytest
from prometheus_client.parser import text_string_to_metric_families

from local_cluster import REPOSITORY, create_local_cluster, import_hlfs, wait_until
from monitoring_support import reserve_port, run_http_process, send_request

FILE_COUNT = 60


def parse_samples(text):
    return [sample for family in text_string_to_metric_families(text) for sample in family.samples]


def sum_samples(samples, name, **labels):
    values = [sample.value for sample in samples if sample.name == name and labels.items() <= sample.labels.items()]
    assert values, f"no sample of {name} has the labels {labels}"
    return sum(values)


def read_all_samples(cluster):
    servers = cluster.run_json("status")["servers"]
    return [sample for server in servers for sample in parse_samples(cluster.run("metrics", server["id"]).stdout)]


@pytest.fixture(scope="module")
def source_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("source")
    for index in range(FILE_COUNT):
        (directory / f"file{index}").write_bytes(b"x" * 1000)
    return directory


@pytest.fixture(scope="module")
def scraped_server():
    """Yields a cluster of three servers, and the metrics port of server 2."""
    with create_local_cluster(3) as cluster:
        address = cluster.run_json("status")["servers"][2]["address"]
        cluster.kill_server(2)
        with run_http_process("--config", cluster.directory / "server.conf", "server", "run", "--listen", address,
                              "--data-directory", cluster.get_data_directory(2), "--metrics") as port:
            cluster.wait_until_healthy()
            yield cluster, port


@pytest.mark.wide_only
def test_metrics_follow_requests_and_a_rebalance(start_cluster, source_directory):
    cluster = start_cluster(3)
    cluster.run("put", "-r", source_directory, "/data")
    assert cluster.run("mkdir", "/data", check=False).returncode == 1
    samples = read_all_samples(cluster)
    create_count = sum_samples(samples, "hlfs_request_duration_seconds_count", operation="create")
    assert create_count > FILE_COUNT
    assert sum_samples(samples, "hlfs_request_duration_seconds_bucket", operation="create", le="+Inf") == create_count
    assert sum_samples(samples, "hlfs_request_duration_seconds_sum", operation="create") > 0
    assert sum_samples(samples, "hlfs_request_errors_total", code="Exists") >= 1
    assert sum_samples(samples, "hlfs_shard_files") == FILE_COUNT
    assert 0 < sum_samples(samples, "hlfs_disk_available_bytes") < sum_samples(samples, "hlfs_disk_capacity_bytes")

    with import_hlfs().Client(cluster.client_config) as outdated_client:
        file_ids = {name: outdated_client.stat(f"/data/{name}").st_ino for name in outdated_client.listdir("/data")}
        cluster.add_servers(1)
        cluster.wait_for_rebalance()
        assert all(outdated_client.stat(f"/data/{name}").st_ino == file_id for name, file_id in file_ids.items())
    samples = read_all_samples(cluster)
    rebalance = cluster.run_json("rebalance", "status")
    assert sum_samples(samples, "hlfs_rebalance_moved_files") == rebalance["moved_file_count"] > 0
    assert sum_samples(samples, "hlfs_rebalance_moved_bytes") == rebalance["moved_bytes"]
    assert sum_samples(samples, "hlfs_migrations") == 0
    assert sum_samples(samples, "hlfs_refusals_total") > 0
    totals = cluster.run_json("events", "move.")
    assert totals["events"]["move.committed"] == sum_samples(samples, "hlfs_events_total", event="move.committed")
    assert totals["events"]["move.committed"] >= rebalance["moved_file_count"]
    assert all(name.startswith("move.") for name in totals["events"]) and totals["unanswered_servers"] == []

    cluster.kill_server(3)
    assert cluster.run_json("events", "race.")["unanswered_servers"] == [3]
    assert "server 3" in cluster.run("metrics", 3, check=False).stderr
    cluster.run("put", "-r", source_directory, "/more")
    wait_until(lambda: any(
        sample.name == "hlfs_replication_lag_entries" and sample.labels["follower"] == "3" and sample.value > 0
        for server_id in range(3) for sample in parse_samples(cluster.run("metrics", server_id).stdout)))


def test_documentation_and_alerts_name_existing_metrics(scraped_server):
    cluster, port = scraped_server
    cluster.run("info", "/missing", check=False)
    cluster.run("rebalance", "pause")
    with run_http_process("--config", cluster.client_config, "dashboard", "--listen") as dashboard_port:
        samples = read_all_samples(cluster) + parse_samples(send_request(dashboard_port, "/metrics")[1])
    cluster.run("rebalance", "resume")

    def find_names(text):
        return {re.sub("_(bucket|count|sum)$", "", name) for name in re.findall(r"\bhlfs_\w+", text)}

    exported_names = find_names(" ".join(sample.name for sample in samples))
    assert find_names((REPOSITORY / "docs/reference/metrics.md").read_text()) == exported_names
    assert find_names((REPOSITORY / "packaging/prometheus-alerts.yml").read_text()) <= exported_names


def test_endpoint_answers_only_valid_requests(scraped_server):
    _, port = scraped_server
    status, text = send_request(port, "/metrics?ignored=1")
    assert status == 200 and sum_samples(parse_samples(text), "hlfs_server_info", server="2") == 1
    assert send_request(port, "/metrics", "HEAD") == (200, "")
    assert send_request(port, "/metrics", "POST")[0] == 405
    assert send_request(port, "/other")[0] == 404
    assert send_request(port, "/metrics", headers={"Host": "localhost:1"})[0] == 200
    assert send_request(port, "/metrics", headers={"Host": "other.example"})[0] == 403
    for request in (b"\xff\x00 not HTTP\r\n\r\n", b"GET /metrics HTTP/1.1\r\nName: ".ljust(16 << 10, b"x")):
        with socket.create_connection(("127.0.0.1", port), timeout=60) as connection:
            connection.sendall(request)
            assert connection.recv(12) == b"HTTP/1.1 400"


def test_silent_connections_block_nothing_and_are_closed(scraped_server):
    cluster, port = scraped_server
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(socket.create_connection(("127.0.0.1", port), 60)) for _ in range(50)]
        connections[-1].sendall(b"GET /metrics HTTP/1.1\r\nHo")
        assert send_request(port, "/metrics")[0] == 200
        cluster.wait_until_healthy()
        connections[-1].sendall(b"st: localhost\r\n\r\n")
        assert connections.pop().recv(12) == b"HTTP/1.1 200"
        assert all(connection.recv(1) == b"" for connection in connections)


def test_bad_arguments_name_their_cause(scraped_server, tmp_path):
    cluster, port = scraped_server
    with reserve_port() as listen_port:
        server_command = ("server", "run", "--config", cluster.directory / "server.conf", "--data-directory", tmp_path,
                          "--listen", f"127.0.0.1:{listen_port}", "--metrics", port)
        for arguments, expected_text in [(server_command, f"127.0.0.1:{port}"),
                                         (("dashboard", "--listen", "localhost"), "PORT or HOST:PORT"),
                                         (("dashboard", "--listen", "70000"), "from 1 to 65535"),
                                         (("metrics", 9), "no server 9"),
                                         (("events", "rcae"), "no event name starts with 'rcae'")]:
            result = cluster.run(*arguments, check=False)
            assert result.returncode == (2 if arguments[0] == "dashboard" else 1) and expected_text in result.stderr
