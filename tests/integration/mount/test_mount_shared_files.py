"""Two mounts use one program or one reference."""
import os
import shutil
import subprocess
import time

import pytest

from background_calls import repeat_in_background
from known_issues import expect_failure
from local_cluster import pause_processes, wait_until

pytestmark = pytest.mark.native_only


def test_program_survives_an_overwrite_on_another_mount(directories):
    shutil.copy("/bin/bash", directories[0] / "tool")
    with subprocess.Popen([directories[1] / "tool", "-c", "echo ready; read line; printf '%s' $((6 * 7))"],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        process.stdout.readline()
        subprocess.run(["cp", "/bin/dash", directories[0] / "tool"])  # It may fail with ETXTBSY.
        (directories[1] / "tool").read_bytes()  # The second mount has then seen the new content.
        output = process.communicate("\n")[0]
    with expect_failure("overwrite-kills-program-on-other-mount"):
        assert (process.returncode, output) == (0, "42")


def test_slow_mount_delays_no_link_of_a_shared_reference(mounted_cluster, directories):
    def link_reference(mount_index):
        path = directories[mount_index] / f"run{mount_index}/input"
        os.link(directories[mount_index] / "reference", path)
        descriptor = os.open(path, os.O_RDONLY)
        assert os.read(descriptor, 8) == b"ACGT"
        os.close(descriptor)
        os.unlink(path)
        link_counts[mount_index] += 1

    def list_new_events(*names):
        events = mounted_cluster.run_json("events")["events"]
        return [name for name in names if events[name] != initial_events[name]]

    def measure_two_links():
        start_time = time.monotonic()
        expected_count = link_counts[1] + 2
        wait_until(lambda: link_counts[1] >= expected_count, 60, "two links of the second mount", 0.005)
        return time.monotonic() - start_time

    link_counts = [0, 0]
    (directories[0] / "reference").write_text("ACGT")
    for index in range(2):
        (directories[0] / f"run{index}").mkdir()
    initial_events = mounted_cluster.run_json("events")["events"]
    durations, control_durations = [], []
    with repeat_in_background(lambda _: link_reference(0)), repeat_in_background(lambda _: link_reference(1)):
        for _ in range(100):
            time.sleep(0.05)
            control_durations.append(measure_two_links())
            with pause_processes(mounted_cluster.get_mount_pid(0)):
                durations.append(measure_two_links())
    assert not list_new_events("sender.reservation_awaited", "link_count.observer_waited",
                               "link_count.overtaking_waited")
    # Only a machine that is slow without the pause too excuses a long duration.
    assert max(durations) < max(0.5, 4 * max(control_durations))
    assert max(durations) < 0.5 or not list_new_events("link_count.reservation_waited", "lease.waited_out",
                                                       "delegation.recalled")
