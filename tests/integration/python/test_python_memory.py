"""The memory that the library needs for a large call."""
import subprocess
import sys

from local_cluster import HARNESS_DIRECTORY

APPEND_SCRIPT = """
import resource, sys
from local_cluster import import_hlfs
client = import_hlfs().Client(sys.argv[1])
content = b"x" * (400 << 20)
initial_kib = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
with client.open("/file", "ab") as file:
    file.write(content)
print(resource.getrusage(resource.RUSAGE_SELF).ru_maxrss - initial_kib)
"""


def test_append_copies_no_more_than_the_write_buffer(start_cluster):
    cluster = start_cluster(1)
    added_kib = subprocess.check_output([sys.executable, "-Bc", APPEND_SCRIPT, cluster.client_config], timeout=300,
                                        cwd=HARNESS_DIRECTORY)
    assert int(added_kib) < 256 << 10
