"""A schedule of snapshots replaces an earlier one."""
import pytest

from local_cluster import wait_until


@pytest.mark.native_only
def test_second_schedule_takes_a_snapshot_at_once(start_cluster):
    cluster = start_cluster(1, 0, 1)
    cluster.run("snapshot", "schedule", "--every", "1h", "--keep", 24)
    wait_until(lambda: cluster.run_json("snapshot", "list"))
    cluster.run("snapshot", "schedule", "--off")
    for snapshot in cluster.run_json("snapshot", "list"):
        cluster.run("snapshot", "delete", snapshot["name"])
    wait_until(lambda: not cluster.run_json("snapshot", "list"))
    cluster.run("snapshot", "schedule", "--every", "7d", "--keep", 4)
    wait_until(lambda: cluster.run_json("snapshot", "list"), 60, "a snapshot of the second schedule")


@pytest.mark.native_only
def test_each_new_interval_takes_a_snapshot(start_cluster):
    cluster = start_cluster(1, 0, 1)
    for count in range(1, 6):
        cluster.run("snapshot", "schedule", "--every", f"{count}d", "--keep", 24)
        wait_until(lambda: len(cluster.run_json("snapshot", "list")) >= count, 40, "a snapshot of the new interval")
