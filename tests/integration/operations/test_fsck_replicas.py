"""fsck beside replicas that are being copied or do not answer."""
import json


def test_incomplete_new_replicas_cause_no_violation(machines):
    machines.create_cluster(0)
    contents = machines.write_files("/data")
    # No peer reaches these addresses, so the copies never finish.
    for index in (1, 2):
        machines.launch_machine(index, "--listen", machines.addresses[index], "--advertise", f"127.0.2.{index}:7460")
    machines.run("cluster", "join", *machines.addresses[1:3], "--timeout", 5, check=False)
    assert "REPLICA_MOVING" in machines.get_problem_codes()
    assert machines.run_json("fsck", "--verify-content")["blob_count"] == len(contents)


def test_content_verification_fails_without_a_replica(machines):
    machines.create_cluster(0, 1, 2)
    machines.write_files("/data")
    machines.kill_machines(2)
    assert machines.run_json("fsck", "--timeout", 120)["violation_count"] == 0
    result = machines.run("fsck", "--verify-content", "--json", "--timeout", 5, check=False)
    assert result.returncode == 1
    assert json.loads(result.stdout)["unanswered_replica_count"] == 6
