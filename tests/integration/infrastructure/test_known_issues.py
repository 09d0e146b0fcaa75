"""The outcomes of tests that use expect_failure."""
import os
import subprocess
import sys

import pytest

from local_cluster import REPOSITORY


@pytest.mark.parametrize("is_fixed, is_intermittent, expected_summary", [
    (False, False, "1 xfailed"), (False, True, "1 xfailed"), (True, False, "1 failed"), (True, True, "2 passed")])
def test_only_an_unexpected_pass_fails(tmp_path, is_fixed, is_intermittent, expected_summary):
    (tmp_path / "test_example.py").write_text(f"""from known_issues import expect_failure
def test_bug():
    with expect_failure("directory-lock-is-local", is_intermittent={is_intermittent}):
        assert {is_fixed}
def test_next():
    pass
""")
    environment = os.environ | {"PYTHONPATH": f"{REPOSITORY}/tests/harness:{REPOSITORY}/tests/integration"}
    result = subprocess.run([sys.executable, "-B", "-m", "pytest", "-q", "-p", "conftest"], cwd=tmp_path,
                            env=environment, capture_output=True, text=True)
    summary = result.stdout.splitlines()[-1]
    assert expected_summary in summary and " passed" in summary
    assert result.returncode == (expected_summary == "1 failed")
