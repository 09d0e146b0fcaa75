"""The cluster map changes while fsck repeats its check."""
import json
import subprocess
import time

from local_cluster import HLFS_BINARY


def test_fsck_follows_the_removal_of_a_server_that_it_waits_for(start_cluster):
    cluster = start_cluster(4, 0, 1)
    cluster.run("mkdir", *(f"/{index}" for index in range(20)))
    cluster.kill_server(3)
    with subprocess.Popen([HLFS_BINARY, "--config", cluster.admin_config, "fsck", "--verify-content", "--json",
                           "--timeout", "60"], stdout=subprocess.PIPE) as process:
        time.sleep(2)  # It reads the map, and then repeats its check because server 3 does not answer.
        cluster.run("server", "remove", 3)
        report = json.loads(process.communicate()[0])
    assert report["violations"] == {} and report["unanswered_replica_count"] == 0
