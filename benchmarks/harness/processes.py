"""Starts processes, mounts and clusters so that a signal ends them, and reads their resource usage."""

import contextlib
import os
import shutil
import signal
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import IO, Any

from local_cluster import HLFS_BINARY, ClusterError, LocalCluster, wait_until

Json = dict[str, Any]

DEFAULT_PROGRAM = Path(HLFS_BINARY)
DEFAULT_PORT = 7460
MOUNT_TIMEOUT_SECONDS = 600


class ExperimentError(Exception):
    """A command has failed, or a result is wrong."""


def list_server_addresses(hosts: Iterable[str], servers_per_host: int) -> list[str]:
    return [f"{host}:{DEFAULT_PORT + index}" if index else host for host in hosts for index in range(servers_per_host)]


def get_cpu_seconds(process_ids: Iterable[int]) -> float:
    """Returns the sum of the user and system times."""
    tick_count = 0
    for process_id in process_ids:
        fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
        tick_count += int(fields[11]) + int(fields[12])
    return tick_count / os.sysconf("SC_CLK_TCK")


def get_run_queue_seconds(process_ids: Iterable[int]) -> float:
    """Returns the time for which the processes' present threads have been runnable without a processor."""
    nanoseconds = 0
    for process_id in process_ids:
        for thread_id in os.listdir(f"/proc/{process_id}/task"):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                with open(f"/proc/{process_id}/task/{thread_id}/schedstat", "rb", buffering=0) as file:
                    nanoseconds += int(file.read().split()[1])
    return nanoseconds / 1e9


def get_disk_busy_seconds(directory: Path) -> float | None:
    """Returns the time with requests in progress, or None if `directory` is not on a block device."""
    device = directory.stat().st_dev
    path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    return int(path.read_text().split()[9]) / 1000 if path.exists() else None


def get_steal_seconds() -> float:
    """Returns the time for which a hypervisor has withheld this machine's processors, summed over them."""
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def get_peak_memory_bytes(process_id: int) -> int:
    return 1024 * int(Path(f"/proc/{process_id}/status").read_text().partition("VmHWM:")[2].split()[0])


@contextlib.contextmanager
def replace_interrupt_handlers(handler: signal.Handlers | Callable[[int, object], None]) -> Iterator[None]:
    handlers = {number: signal.signal(number, handler) for number in (signal.SIGINT, signal.SIGTERM)}
    try:
        yield
    finally:
        for number, previous_handler in handlers.items():
            signal.signal(number, previous_handler)


@contextlib.contextmanager
def start_process(command: Iterable[object], stdout: IO[bytes] | None = None, stderr: IO[bytes] | None = None,
                  stop_seconds: float = 10) -> Iterator[subprocess.Popen[bytes]]:
    """On exit, sends SIGTERM, and SIGKILL after `stop_seconds`. Ctrl-C does not reach the process directly."""
    arguments = [str(word) for word in command]
    deferred_signals: list[int] = []
    # An exception within Popen() would leave the process running.
    with replace_interrupt_handlers(lambda number, _: deferred_signals.append(number)):
        process = subprocess.Popen(arguments, stdout=stdout, stderr=stderr, start_new_session=True)
    try:
        for number in deferred_signals:
            signal.raise_signal(number)
        yield process
    finally:
        with replace_interrupt_handlers(signal.SIG_IGN):
            process.terminate()
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(stop_seconds)
            process.kill()
            # A process that waits for a FUSE reply exits only when the mount ends.
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(stop_seconds)


@contextlib.contextmanager
def start_mount_process(command: Iterable[object], mount_point: Path) -> Iterator[subprocess.Popen[bytes]]:
    """Creates `mount_point`, and waits until `command` has mounted it."""
    mount_point.mkdir(exist_ok=True)
    with contextlib.ExitStack() as stack:
        # A process that was killed has not unmounted.
        stack.callback(lambda: subprocess.run(["umount", "--lazy", "--quiet", mount_point]))
        process = stack.enter_context(start_process(command))
        wait_until(lambda: process.poll() is not None or mount_point.is_mount(), MOUNT_TIMEOUT_SECONDS,
                   f"the mount at {mount_point}")
        if process.returncode is not None:
            raise ExperimentError(f"the mount at {mount_point} exited with status {process.returncode}")
        yield process


def start_mount(program: Path, config_path: Path,
                mount_point: Path) -> contextlib.AbstractContextManager[subprocess.Popen[bytes]]:
    """Waits for the cluster if it does not exist yet."""
    return start_mount_process([program, "--config", config_path, "mount", "--foreground", "--wait",
                                MOUNT_TIMEOUT_SECONDS, mount_point], mount_point)


def print_logged_problems(directory: Path) -> None:
    for path in sorted(directory.glob("log/*")):
        lines = [line for line in path.read_text(errors="replace").splitlines() if "[info]" not in line]
        for line in lines[-10:]:
            print(f"{path.relative_to(directory)}: {line}", file=sys.stderr)


@contextlib.contextmanager
def start_cluster(program: Path, parent_directory: Path, server_count: int,
                  mount_count: int = 0) -> Iterator[LocalCluster]:
    """Stops the cluster and deletes its directory on exit, also after a failure or a signal."""
    cluster = LocalCluster(Path(tempfile.mkdtemp(prefix="hlfs-", dir=parent_directory), "cluster"), program)
    try:
        cluster.start("--servers", server_count, "--mounts", mount_count)
        yield cluster
    except (ClusterError, ExperimentError):
        print_logged_problems(cluster.directory)
        raise
    finally:
        with replace_interrupt_handlers(signal.SIG_IGN):
            if cluster.directory.exists():
                cluster.stop()
            shutil.rmtree(cluster.directory.parent)


def run_main(main: Callable[[], None]) -> None:
    """Runs `main` with SIGTERM and SIGHUP acting like Ctrl-C, and turns a failure into a message and an exit status."""
    for number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, signal.default_int_handler)
    try:
        main()
    except (ClusterError, ExperimentError, OSError) as error:
        sys.exit(f"failed: {error}")
    except KeyboardInterrupt:
        print("interrupted", file=sys.stderr)
        sys.exit(130)
