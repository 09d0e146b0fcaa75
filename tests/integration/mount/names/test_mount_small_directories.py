"""The default layout through mounts: a small directory is on one server, so a rename within it moves no data."""
import os

import pytest

pytestmark = pytest.mark.skipif(not os.access("/dev/fuse", os.R_OK | os.W_OK), reason="/dev/fuse is not accessible")


def test_outputs_stay_on_their_server_and_a_large_directory_uses_all(narrow_directories, start_cluster):
    cluster = start_cluster(4, 2)
    mount = cluster.get_mount(0)
    for path in ("task/scratch", "results", "large"):
        (mount / path).mkdir(parents=True)
    contents = [os.urandom(1 << 20) for _ in range(16)]
    data_servers = set()
    for index, content in enumerate(contents):
        temporary_path = f"task/scratch/tmp{index}" if index % 2 else f"task/tmp{index}"
        (mount / temporary_path).write_bytes(content)
        data_servers.add(cluster.run_json("info", f"/{temporary_path}")["data_server"])
        (mount / temporary_path).rename(mount / f"task/output{index}")
    (mount / "task").rename(mount / "results/task")
    for index in range(200):
        (mount / f"large/{index}").touch()
    cluster.wait_for_rebalance()

    for index, content in enumerate(contents):
        assert (cluster.get_mount(1) / f"results/task/output{index}").read_bytes() == content
        info = cluster.run_json("info", f"/results/task/output{index}")
        assert {info["data_server"], info["hashed_server"]} == data_servers
    assert [entry["server"] for entry in cluster.run_json("layout", "/results/task")["ranges"]] == list(data_servers)
    assert {cluster.run_json("info", f"/large/{index}")["data_server"] for index in range(120, 200)} == {0, 1, 2, 3}
    assert cluster.run_json("fsck")["pointer_count"] == 0
