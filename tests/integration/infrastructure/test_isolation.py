"""Concurrent test files share no ports and no mounts."""
import os

import pytest


@pytest.mark.skipif(os.geteuid() != 0, reason="creating a namespace needs root")
@pytest.mark.parametrize("namespace_type", ["net", "mnt"])
def test_namespace_differs_from_that_of_the_parent_process(namespace_type):
    assert os.readlink(f"/proc/self/ns/{namespace_type}") != os.readlink(f"/proc/{os.getppid()}/ns/{namespace_type}")
