"""The outcomes of tests that use expect_failure."""
import os
import subprocess
import sys

import pytest

from entry_results import format_summary, read_case_results
from local_cluster import REPOSITORY


@pytest.mark.parametrize("statement, is_intermittent, expected_outcome, expected_prefix", [
    ("assert False", False, "1 xfailed", None), ("assert False", True, "1 xfailed", None),
    ("pass", False, "2 passed", "KNOWN ISSUE DID NOT OCCUR"), ("pass", True, "2 passed", None),
    ("raise OSError()", True, "1 failed", "FAILED")])
def test_outcome_and_summary(tmp_path, statement, is_intermittent, expected_outcome, expected_prefix):
    (tmp_path / "test_example.py").write_text(f"""from known_issues import expect_failure
def test_bug():
    with expect_failure("directory-lock-is-local", is_intermittent={is_intermittent}):
        {statement}
def test_next():
    pass
""")
    python_path = ":".join(f"{REPOSITORY}/tests/{name}" for name in ("harness", "integration", "pool"))
    command = [sys.executable, "-B", "-m", "pytest", "-q", "-p", "conftest", "--junitxml=entry/junit.xml"]
    result = subprocess.run(command, cwd=tmp_path, env=os.environ | {"PYTHONPATH": python_path}, capture_output=True,
                            text=True)
    outcomes = result.stdout.splitlines()[-1]
    assert expected_outcome in outcomes and " passed" in outcomes
    assert result.returncode == (expected_outcome == "1 failed")
    prefixes = [line.partition(" entry::test_bug: ")[0] for line in format_summary(list(read_case_results(tmp_path)))]
    assert prefixes == ([expected_prefix] if expected_prefix else [])
