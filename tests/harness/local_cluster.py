"""Drives the hlfs program and its clusters, for tests and benchmarks. $HLFS_BINARY overrides the program's path."""
import contextlib
import importlib
import json
import os
import pathlib
import re
import select
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import weakref
from typing import Any, Callable, Iterator

HARNESS_DIRECTORY = pathlib.Path(__file__).resolve().parent
REPOSITORY = HARNESS_DIRECTORY.parents[1]
HLFS_BINARY = os.environ.get("HLFS_BINARY", str(REPOSITORY / "build/release/bin/hlfs"))
HISTORY_TOOL = pathlib.Path(HLFS_BINARY).with_name("history_tool")
COMMAND_TIMEOUT_SECONDS = 300
REPORTED_LOG_LINE_COUNT = 60


class ClusterError(AssertionError):
    """A command has failed, or a wait has timed out."""


def import_hlfs() -> Any:
    """Returns the Python package of the build that has HLFS_BINARY."""
    sys.path.insert(0, str(pathlib.Path(HLFS_BINARY).parents[1] / "python"))
    return importlib.import_module("hlfs")


def run_hlfs(*arguments: Any, check: bool = True, program: str | pathlib.Path = HLFS_BINARY,
             **options: Any) -> subprocess.CompletedProcess:
    """Runs the program with captured output. `options` go to subprocess.run."""
    options = {"timeout": COMMAND_TIMEOUT_SECONDS, "encoding": "utf-8", "errors": "surrogateescape", **options}
    command: list[Any] = [word if isinstance(word, bytes) else str(word) for word in (program, *arguments)]
    result = subprocess.run(command, capture_output=True, **options)
    if check and result.returncode != 0:
        raise ClusterError(f"{command} exited with {result.returncode}: {result.stderr}\n{result.stdout[:4000]}")
    return result


def wait_until(predicate: Callable[[], Any], timeout: float = 120, description: str = "the predicate",
               poll_seconds: float = 0.1) -> None:
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() >= deadline:
            raise ClusterError(f"timeout after {timeout} s of waiting for {description}")
        time.sleep(poll_seconds)


def kill_process(pid: int, signal_number: int = signal.SIGKILL) -> None:
    """Sends a signal that ends the process, and waits for its end."""
    descriptor = os.pidfd_open(pid)
    try:
        signal.pidfd_send_signal(descriptor, signal_number)
        assert select.select([descriptor], [], [], 60)[0], f"process {pid} has not exited"
    finally:
        os.close(descriptor)


def has_running_thread(pid: int) -> bool:
    """A thread in an uninterruptible wait does not count: it stops before it returns to user space."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        for path in pathlib.Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                if (path / "stat").read_bytes().rpartition(b") ")[2][0] in b"RS":
                    return True
    return False


@contextlib.contextmanager
def pause_processes(*pids: int) -> Iterator[None]:
    """The block starts when all threads have stopped. They run until one of them has been scheduled for SIGSTOP."""
    try:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        wait_until(lambda: not any(map(has_running_thread, pids)), description=f"the stop of {pids=}",
                   poll_seconds=0.001)
        yield
    finally:
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)


class Cluster:
    """A cluster on any machines."""
    command_timeout_seconds: float | None = COMMAND_TIMEOUT_SECONDS

    def __init__(self, admin_config: pathlib.Path, program: str | pathlib.Path = HLFS_BINARY) -> None:
        self.admin_config = admin_config
        self.program = program

    def get_command_prefix(self) -> list[str]:
        return [str(self.program), "--config", str(self.admin_config)]

    def run(self, *arguments: Any, **options: Any) -> subprocess.CompletedProcess:
        """Runs a command with the administrator's configuration."""
        options.setdefault("timeout", self.command_timeout_seconds)
        return run_hlfs("--config", self.admin_config, *arguments, program=self.program, **options)

    def run_json(self, *arguments: Any) -> Any:
        return json.loads(self.run(*arguments, "--json").stdout)

    def query_rebalance(self) -> dict[str, Any]:
        return self.run_json("rebalance", "status")

    def check_file_system(self, *options: str) -> dict[str, Any]:
        """Waits for the rebalance, and raises unless fsck is clean."""
        self.run("rebalance", "wait", "--timeout", 1800)
        return self.run_json("fsck", "--timeout", 60, *options)


class LocalCluster(Cluster):
    instances: "weakref.WeakSet[LocalCluster]" = weakref.WeakSet()  # For the report of a failed test.

    def __init__(self, directory: pathlib.Path, program: str | pathlib.Path = HLFS_BINARY) -> None:
        Cluster.__init__(self, directory / "admin.conf", program)
        self.directory = directory
        self.client_config = directory / "client.conf"
        self.server_options: dict[int, list[Any]] = {}  # Further arguments for start_server(), by server id.
        self.instances.add(self)

    def start(self, *arguments: Any) -> None:
        run_hlfs("cluster", "start", self.directory, *arguments, program=self.program)

    def add_servers(self, server_count: int) -> None:
        run_hlfs("cluster", "add", self.directory, "--servers", server_count, program=self.program)

    def stop(self) -> None:
        run_hlfs("cluster", "stop", self.directory, program=self.program)

    def wait_for_rebalance(self) -> None:
        self.run("rebalance", "wait", "--timeout", 240)

    def wait_until_healthy(self) -> None:
        self.run("status", "--wait", 120)

    def wait_for_replication(self) -> None:
        """Returns once every replica has stored all committed changes. A reply proves that only for a majority."""
        def is_replicated() -> bool:
            metrics = "".join(self.run("metrics", server["id"]).stdout for server in self.run_json("status")["servers"])
            return (not re.search(r"^hlfs_replication_lag_entries{.*} [1-9]", metrics, re.MULTILINE)
                    and not self.run_json("fsck", "--timeout", 60)["pending"].get("blob_copy"))

        self.wait_until_healthy()
        wait_until(is_replicated, description="the replication to all followers")

    def get_mount(self, index: int) -> pathlib.Path:
        return self.directory / "mount" / str(index)

    def get_data_directory(self, server_id: int) -> pathlib.Path:
        return self.directory / "server" / str(server_id)

    def get_server_pid(self, server_id: int) -> int:
        return int((self.directory / "server" / f"{server_id}.pid").read_text())

    def get_mount_pid(self, index: int) -> int:
        return int((self.directory / "mount" / f"{index}.pid").read_text())

    def list_mounts(self) -> list[pathlib.Path]:
        return sorted(path.with_suffix("") for path in self.directory.glob("mount/*.pid"))

    def list_process_ids(self) -> list[int]:
        return [int(path.read_text()) for path in self.directory.glob("*/*.pid")]

    def get_server_address(self, server_id: int) -> str:
        return re.findall(r"^address = (.*)$", self.admin_config.read_text(), re.MULTILINE)[server_id]

    def kill_server(self, server_id: int) -> None:
        kill_process(self.get_server_pid(server_id))

    def start_server(self, server_id: int, *wrapper_command: str) -> subprocess.Popen:
        """Starts one server as `cluster start` does, without starting the others or waiting for them."""
        command = [*wrapper_command, self.program, "--config", str(self.directory / "server.conf"), "server", "run",
                   *self.server_options.get(server_id, []), "--listen", self.get_server_address(server_id),
                   "--data-directory", str(self.get_data_directory(server_id))]  # `cluster stop` needs this last.
        with open(self.directory / "log" / f"server-{server_id}.log", "a") as log_file:
            process = subprocess.Popen(command, stdout=log_file, stderr=log_file)
        (self.directory / "server" / f"{server_id}.pid").write_text(f"{process.pid}\n")
        return process

    def get_problem_codes(self) -> list[str]:
        result = self.run("status", "--json", check=False)
        return [problem["code"] for problem in json.loads(result.stdout)["problems"]] if result.returncode == 0 else []

    def format_diagnostics(self) -> str:
        """Returns the status and the end of each log."""
        lines = []
        with contextlib.suppress(OSError, subprocess.TimeoutExpired):
            result = self.run("status", check=False, timeout=20)
            lines += ["--- status", result.stdout + result.stderr]
        for path in sorted(self.directory.glob("log/*")):
            lines += [f"--- {path.name}", *path.read_text(errors="replace").splitlines()[-REPORTED_LOG_LINE_COUNT:]]
        return "\n".join(lines)


@contextlib.contextmanager
def create_local_cluster(server_count: int, mount_count: int = 0, shards_per_server: int | None = None,
                         voter_count: int | None = None) -> Iterator[LocalCluster]:
    """Yields a running cluster under $TMPDIR, then stops and deletes it."""
    cluster = LocalCluster(pathlib.Path(tempfile.mkdtemp(prefix="hlfs-test-")))
    cluster.directory.chmod(0o755)
    try:
        shard_options = ["--shards-per-server", shards_per_server] if shards_per_server else []
        voter_options = ["--voters", voter_count] if voter_count else []
        cluster.start("--servers", server_count, "--mounts", mount_count, *shard_options, *voter_options)
        yield cluster
    except BaseException:
        print(cluster.format_diagnostics())
        raise
    finally:
        cluster.stop()
        shutil.rmtree(cluster.directory)
