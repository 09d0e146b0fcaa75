import subprocess
import sys
import tarfile

import pytest

from local_cluster import HARNESS_DIRECTORY, REPOSITORY


# Fixtures 2 and 3 are from development versions, and the others of those formats from the releases 0.2.0 and 0.3.0.
@pytest.mark.parametrize("version", ["1", "2", "2-released", "3", "3-released", "4"])
def test_current_program_reads_format_version(tmp_path, version):
    with tarfile.open(REPOSITORY / f"tests/fixtures/format-{version}.tar.xz") as archive:
        archive.extractall(tmp_path)
    # A server keeps its address for life. In a new network namespace, the fixture's ports are always free.
    script = HARNESS_DIRECTORY / "format_fixture.py"
    options = ["--has-snapshot"] if version >= "3" else []
    subprocess.run(["unshare", "--net", "--map-root-user", "sh", "-c", '/bin/ip link set lo up && exec "$@"', "sh",
                    sys.executable, "-B", script, "--verify", tmp_path, *options], check=True, timeout=900)
