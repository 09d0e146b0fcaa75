"""Fixtures with real processes. For another scope, use local_cluster.create_local_cluster in a fixture of your own."""
import contextlib

import pytest

from local_cluster import create_local_cluster


@pytest.fixture
def start_cluster():
    """Returns a function (server_count, mount_count=0) that starts a LocalCluster for this test."""
    with contextlib.ExitStack() as stack:
        yield lambda *arguments, **options: stack.enter_context(create_local_cluster(*arguments, **options))


@pytest.fixture(scope="module")
def shared_cluster():
    """A cluster of four servers for the tests of one file that leave it healthy."""
    with create_local_cluster(4) as cluster:
        yield cluster
