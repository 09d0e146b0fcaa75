"""A server's limit of open files is too low for its replicas."""
from known_issues import expect_failure


def test_server_runs_with_fewer_descriptors_than_its_replicas_hold(start_cluster):
    cluster = start_cluster(3)
    cluster.kill_server(0)
    process = cluster.start_server(0, "prlimit", "--nofile=64")
    cluster.run("status", "--wait", 10, check=False)
    with expect_failure("low-descriptor-limit"):
        assert process.poll() is None
