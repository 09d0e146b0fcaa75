"""Runs fsspec's conformance tests, and each test file that uses fsspec, with a current version instead of Debian's."""
import os
import pathlib
import subprocess
import sys

import pytest

from local_cluster import REPOSITORY

OWN_PATH = pathlib.Path(__file__)
TEST_PATHS = [path for path in sorted(OWN_PATH.parents[1].rglob("test_*.py"))
              if path.parent.name in ("cli", "library", "python") and path != OWN_PATH and "fsspec" in path.read_text()]

MIXED_FILE_STEMS = ("test_commands_through_mount", "test_library_process")  # Their few cases with fsspec name it.


@pytest.fixture(scope="module")
def environment():
    """Tests have no network, so `make current-fsspec` must have run the installation."""
    directory = subprocess.check_output([REPOSITORY / "scripts/install-fsspec"], text=True).strip()
    variables = os.environ | {"PYTHONPATH": directory}
    command = [sys.executable, "-B", "-c", "import fsspec; print(fsspec.__file__)"]
    assert subprocess.check_output(command, env=variables, text=True).startswith(directory)
    return variables


@pytest.mark.parametrize("path", [OWN_PATH.with_name("fsspec_conformance.py"), *TEST_PATHS], ids=lambda path: path.stem)
def test_file_passes_with_current_fsspec(environment, path):
    command = [sys.executable, "-B", "-m", "pytest", "-q", "-p", "no:cacheprovider", path]
    if path.stem in MIXED_FILE_STEMS:
        command += ["-k", "fsspec"]
    assert subprocess.run(command, env=environment).returncode == 0
