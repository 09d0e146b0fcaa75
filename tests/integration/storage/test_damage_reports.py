"""The status, the alert rules and fsck follow the damage that exists."""
import os
import re

from local_cluster import REPOSITORY, create_local_cluster, import_hlfs, wait_until
from separate_servers import SeparateServers
from test_damaged_state import flip_bit
from test_metrics import parse_samples, sum_samples

hlfs = import_hlfs()
MAP_GROUP_ID = 65535
TABLE_MAGIC_NUMBER = bytes.fromhex("f7cff485b741e288")


def read_rule(alert_name):
    rules = (REPOSITORY / "packaging/prometheus-alerts.yml").read_text()
    return re.search(rf"alert: {alert_name}\n.*?expr:(.*?)(for|labels):", rules, re.DOTALL)[1]


def read_samples(cluster, server_id):
    return parse_samples(cluster.run("metrics", server_id).stdout)


def damage_rows(cluster, group):
    """Damages a block that the restart has cached, so that only a verification reads it from the disk."""
    def list_complete_table_files():
        return [path for path in cluster.get_data_directory(1).glob(f"replicas/{group}/rows/*/*.sst")
                if path.read_bytes().endswith(TABLE_MAGIC_NUMBER)]

    wait_until(list_complete_table_files)
    cluster.stop()
    cluster.start()
    cluster.wait_until_healthy()
    flip_bit(min(list_complete_table_files()), 0)


def test_damaged_rows_count_an_event_of_the_alert():
    event = "replication.corrupt_rows_detected"
    assert re.fullmatch(re.search('event=~"(.*?)"', read_rule("HlfsCorruptionDetected"))[1], event)
    with create_local_cluster(3, shards_per_server=1) as cluster:
        damage_rows(cluster, 0)
        cluster.run("fsck", "--verify-content", "--timeout", 60)
        wait_until(lambda: cluster.run_json("events")["events"].get(event), timeout=30)


def test_fsck_verifies_the_rows_of_the_map_group():
    with create_local_cluster(3, shards_per_server=1) as cluster:
        damage_rows(cluster, MAP_GROUP_ID)
        assert cluster.run_json("fsck", "--verify-content", "--timeout", 60)["violation_count"] == 0
        wait_until(lambda: cluster.run_json("events")["events"].get("replication.corrupt_rows_detected"), timeout=30)
        cluster.wait_until_healthy()


def test_second_damaged_log_changes_an_input_of_the_alert(tmp_path):
    metric_names = re.findall(r"hlfs_\w+", read_rule("HlfsCorruptionDetected"))
    with SeparateServers(tmp_path / "cluster", 3) as cluster:
        cluster.create_cluster(["size=256m"] * 3, create_options=("--shards-per-server", 1))
        inputs = []
        for _ in range(2):
            cluster.kill_server(1)
            flip_bit(cluster.get_data_directory(1) / "log/identity", 0)
            cluster.start_server(1)
            cluster.wait_until_healthy()
            inputs.append([sample for sample in read_samples(cluster, 1)
                           if sample.name in metric_names and "corrupt" in sample.labels.get("event", "corrupt")])
            assert sum_samples(inputs[-1], "hlfs_events_total", event="replication.corrupt_log_discarded") == 1
        assert inputs[0] != inputs[1]


def test_space_alert_covers_the_data_directory_beside_a_blob_directory(tmp_path):
    with SeparateServers(tmp_path / "cluster", 2) as cluster:
        cluster.mount_disk(1, "size=1g")
        cluster.server_options[0] = ["--blob-directory", cluster.get_data_directory(1)]
        cluster.create_cluster(["size=256m"], create_options=("--shards-per-server", 1))
        available_bytes = sum_samples(read_samples(cluster, 0), "hlfs_directory_available_bytes", directory="data")
        (cluster.get_data_directory(0) / "filler").write_bytes(bytes(int(available_bytes) - (10 << 20)))
        wait_until(lambda: "DISK_NEARLY_FULL" in cluster.get_problem_codes())
        samples = read_samples(cluster, 0)
        ratios = []
        for dividend, directory, divisor in re.findall(r'(\w+)(?:\{directory="(\w+)"\})? / (\w+) < 0\.1',
                                                       read_rule("HlfsDiskNearlyFull")):
            labels = {"directory": directory} if directory else {}
            ratios.append(sum_samples(samples, dividend, **labels) / sum_samples(samples, divisor, **labels))
        assert min(ratios) < 0.1


def test_lost_blob_is_reported_until_its_file_is_deleted():
    with create_local_cluster(1, shards_per_server=1) as cluster, hlfs.Client(cluster.client_config) as client:
        for index in range(40):
            client.write_bytes(f"/{index}", os.urandom(100_000))
        cluster.stop()
        for path in cluster.get_data_directory(0).glob("replicas/0/blobs/??/*"):
            path.unlink()
        cluster.start()

        def count_damaged_blobs():
            return sum_samples(read_samples(cluster, 0), "hlfs_replica_damaged_blobs")

        wait_until(lambda: count_damaged_blobs() == 40)
        for index in range(20, 40):
            client.unlink(f"/{index}")
        wait_until(lambda: count_damaged_blobs() == 20, timeout=90)
