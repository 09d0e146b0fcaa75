import pathlib
import subprocess
import sys


def test_current_program_reads_format_version_1(tmp_path):
    # A server keeps its address for life. In a new network namespace, the fixture's ports are always free.
    script = pathlib.Path(__file__).with_name("format_fixture.py")
    subprocess.run(["unshare", "--net", "--map-root-user", "sh", "-c", '/bin/ip link set lo up && exec "$@"', "sh",
                    sys.executable, "-B", script, "--verify", tmp_path], check=True, timeout=900)
