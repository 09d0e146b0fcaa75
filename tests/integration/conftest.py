"""Fixtures with real processes. For another scope, use local_cluster.create_local_cluster in a fixture of your own."""
import contextlib
import os
import tempfile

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


@pytest.fixture(scope="module")
def mounted_cluster():
    """Like shared_cluster, with two mounts."""
    if not os.access("/dev/fuse", os.R_OK | os.W_OK):
        pytest.skip("/dev/fuse is not accessible")
    with create_local_cluster(4, 2) as cluster:
        yield cluster


@pytest.fixture
def directories(mounted_cluster):
    """The paths of one new directory on both mounts."""
    name = os.path.basename(tempfile.mkdtemp(dir=mounted_cluster.get_mount(0)))
    os.chmod(mounted_cluster.get_mount(0) / name, 0o755)
    return [mounted_cluster.get_mount(index) / name for index in range(2)]
