"""A library client that closes while only a server with an older cluster map answers."""
import subprocess
import sys
import time

from test_library_process import get_environment

CLIENT_SCRIPT = """
import hlfs, sys
with hlfs.Client(sys.argv[1], timeout=10) as client:
    client.mkdir("/run")
    print("ready", flush=True)
    input()
    try:
        client.listdir("/")
    except OSError as error:
        print(error, file=sys.stderr, flush=True)
"""


def test_client_closes_beside_a_server_with_an_older_map(machines):
    machines.create_cluster(0, 1, 2)
    time.sleep(2)  # Server 2 stores the cluster map.
    machines.kill_machines(2)
    machines.run("rebalance", "limit", 50)
    with subprocess.Popen([sys.executable, "-B", "-c", CLIENT_SCRIPT, machines.write_config(0, 1, 2)],
                          env=get_environment(machines), stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout.readline() == b"ready\n"
            machines.kill_machines(0, 1)
            machines.start_machines(2)
            process.communicate(b"\n", timeout=90)
            assert process.returncode == 0
        finally:
            process.kill()
