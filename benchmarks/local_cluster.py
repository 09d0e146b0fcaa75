"""A temporary cluster on this machine, driven through the `hlfs` command."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import IO, Any

Json = dict[str, Any]

DEFAULT_PROGRAM = Path(__file__).resolve().parent.parent / "build/release/bin/hlfs"
DEFAULT_PORT = 7460
POLL_SECONDS = 0.02
MOUNT_TIMEOUT_SECONDS = 600


class ExperimentError(Exception):
    """A command has failed, or a result is wrong."""


def wait_until(predicate: Callable[[], bool], description: str, timeout_seconds: float,
               poll_seconds: float = POLL_SECONDS) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not predicate():
        if time.monotonic() > deadline:
            raise ExperimentError(f"timeout after {timeout_seconds} s: {description}")
        time.sleep(poll_seconds)


def list_server_addresses(hosts: Iterable[str], servers_per_host: int) -> list[str]:
    return [f"{host}:{DEFAULT_PORT + index}" if index else host for host in hosts for index in range(servers_per_host)]


def get_cpu_seconds(process_ids: Iterable[int]) -> float:
    """Returns the sum of the user and system times."""
    tick_count = 0
    for process_id in process_ids:
        fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
        tick_count += int(fields[11]) + int(fields[12])
    return tick_count / os.sysconf("SC_CLK_TCK")


def get_steal_seconds() -> float:
    """Returns the time for which a hypervisor has withheld this machine's processors, summed over them."""
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def get_peak_memory_bytes(process_id: int) -> int:
    return 1024 * int(Path(f"/proc/{process_id}/status").read_text().partition("VmHWM:")[2].split()[0])


class Cluster:
    def __init__(self, program: Path, config_path: Path) -> None:
        self.command = [str(program), "--config", str(config_path)]

    def run_command(self, *arguments: object) -> str:
        """Returns the standard output of `hlfs ARGUMENTS`."""
        words = [str(argument) for argument in arguments]
        result = subprocess.run(self.command + words, capture_output=True, text=True, stdin=subprocess.DEVNULL)
        if result.returncode != 0:
            raise ExperimentError(f"hlfs {' '.join(words)} exited with status {result.returncode}:\n"
                                  f"{result.stdout[:4000]}{result.stderr}")
        return result.stdout

    def query_json(self, *arguments: object) -> Json:
        return json.loads(self.run_command(*arguments, "--json"))

    def create_cluster(self, servers: Sequence[str]) -> None:
        self.run_command("cluster", "create", *servers)

    def join_servers(self, servers: Sequence[str]) -> None:
        self.run_command("cluster", "join", *servers)

    def query_rebalance(self) -> Json:
        return self.query_json("rebalance", "status")

    def check_file_system(self, *options: str) -> Json:
        """Waits for the rebalance, and raises unless fsck is clean."""
        self.run_command("rebalance", "wait", "--timeout", 1800)
        return self.query_json("fsck", "--timeout", 60, *options)


class LocalCluster(Cluster):
    def __init__(self, program: Path, work_directory: Path) -> None:
        self.work_directory = work_directory
        self.directory = work_directory / "cluster"
        super().__init__(program, self.directory / "admin.conf")

    def get_process_id(self, kind: str, index: int) -> int:
        """`kind` is "server" or "mount"."""
        return int((self.directory / kind / f"{index}.pid").read_text())

    def list_process_ids(self) -> list[int]:
        return [int(path.read_text()) for path in self.directory.glob("*/*.pid")]

    def list_mounts(self) -> list[Path]:
        return sorted(path.with_suffix("") for path in self.directory.glob("mount/*.pid"))

    def add_servers(self, server_count: int) -> None:
        self.run_command("cluster", "add", self.directory, "--servers", server_count)

    def kill_server(self, server_id: int) -> None:
        os.kill(self.get_process_id("server", server_id), signal.SIGKILL)

    def restart_servers(self) -> None:
        self.run_command("cluster", "start", self.directory)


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
        wait_until(lambda: process.poll() is not None or mount_point.is_mount(), f"the mount at {mount_point}",
                   MOUNT_TIMEOUT_SECONDS)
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
    cluster = LocalCluster(program, Path(tempfile.mkdtemp(prefix="hlfs-", dir=parent_directory)))
    try:
        cluster.run_command("cluster", "start", cluster.directory, "--servers", server_count, "--mounts", mount_count)
        yield cluster
    except ExperimentError:
        print_logged_problems(cluster.directory)
        raise
    finally:
        with replace_interrupt_handlers(signal.SIG_IGN):
            if cluster.directory.exists():
                cluster.run_command("cluster", "stop", cluster.directory)
            shutil.rmtree(cluster.work_directory)


def run_main(main: Callable[[], None]) -> None:
    """Runs `main` with SIGTERM and SIGHUP acting like Ctrl-C, and turns a failure into a message and an exit status."""
    for number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, signal.default_int_handler)
    try:
        main()
    except (ExperimentError, OSError) as error:
        sys.exit(f"failed: {error}")
    except KeyboardInterrupt:
        print("interrupted", file=sys.stderr)
        sys.exit(130)
