"""Fixtures with real processes. For another scope, use local_cluster.create_local_cluster in a fixture of your own."""
import contextlib
import ctypes
import faulthandler
import os
import subprocess
import tempfile

import pytest

from known_issues import record_unexpected_passes
from local_cluster import LocalCluster, create_local_cluster
from machine_support import machines  # noqa: F401
from run_entry import STACK_DUMP_SIGNAL
from stopped_clocks import pause_machine  # noqa: F401

CLONE_NEWNS = 0x20000
CLONE_NEWNET = 0x40000000

# Most tests have small directories, whose operations must span shards. HLFS_WIDE_DIRECTORIES=0 overrides this.
os.environ.setdefault("HLFS_WIDE_DIRECTORIES", "1")


def pytest_addoption(parser):
    parser.addoption("--case-indexes", help="run only these comma-separated indexes into the sorted node ids")


def pytest_collection_modifyitems(config, items):
    if indexes := config.getoption("--case-indexes", None):
        node_ids = sorted(item.nodeid for item in items)
        selected_ids = {node_ids[int(index)] for index in indexes.split(",")}
        items[:] = [item for item in items if item.nodeid in selected_ids]


def pytest_configure(config):
    config.addinivalue_line("markers", "exclusive_processors: depends on short durations, or overloads its processors")
    config.addinivalue_line("markers", "wide_only: needs small directories that span shards")
    config.addinivalue_line("markers", "native_only: makes too many calls for emulation or sanitizers")
    faulthandler.register(STACK_DUMP_SIGNAL, os.dup(2))
    # Otherwise the mount namespace of a concurrent test would copy this one's mounts and keep them after an unmount,
    # and a concurrent cluster could take the port of a stopped server.
    if ctypes.CDLL(None).unshare(CLONE_NEWNS | CLONE_NEWNET) == 0:
        subprocess.run(["mount", "--make-rprivate", "/"], check=True)
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def fail_if_skipped_in_ci(report):
    """pytest reports an expected failure as skipped too."""
    if report.skipped and not hasattr(report, "wasxfail") and os.environ.get("CI"):
        report.outcome = "failed"
        report.longrepr = f"skipped although CI is set: {report.longrepr}"


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item):
    report = (yield).get_result()
    record_unexpected_passes(item, report)
    if report.failed:
        report.sections += [(f"cluster {cluster.directory}", cluster.format_diagnostics())
                            for cluster in LocalCluster.instances if cluster.admin_config.exists()]
    fail_if_skipped_in_ci(report)


@pytest.hookimpl(hookwrapper=True)
def pytest_make_collect_report():
    fail_if_skipped_in_ci((yield).get_result())


def pytest_sessionfinish(session, exitstatus):
    """A file whose tests are all native_only is no error in a run that excludes them."""
    if exitstatus == pytest.ExitCode.NO_TESTS_COLLECTED and session.config.option.markexpr == "not native_only":
        session.exitstatus = pytest.ExitCode.OK


@pytest.fixture
def start_cluster():
    """Returns a function (server_count, mount_count=0) that starts a LocalCluster for this test."""
    with contextlib.ExitStack() as stack:
        yield lambda *arguments, **options: stack.enter_context(create_local_cluster(*arguments, **options))


@pytest.fixture
def narrow_directories(monkeypatch):
    """The servers that this test starts create narrow directories, as they do by default."""
    monkeypatch.delenv("HLFS_WIDE_DIRECTORIES")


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
