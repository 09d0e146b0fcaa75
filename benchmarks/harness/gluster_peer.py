"""GlusterFS with three replicas, as a peer in the workflow benchmark. Needs root and the package glusterfs-server."""

import contextlib
import subprocess
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from xml.etree import ElementTree

from harness.processes import MOUNT_TIMEOUT_SECONDS, ExperimentError, Json, start_mount_process, start_process
from local_cluster import wait_until

VOLUME = "archive"
REPLICA_COUNT = 3
# Exists once all bricks have started. A mount can start earlier.
READY_MARKER = "ready"
VOLUME_OPTIONS = {
    "client.event-threads": 4, "server.event-threads": 4, "cluster.lookup-optimize": "on",
    "cluster.readdir-optimize": "on", "cluster.min-free-disk": "1%",
    # Without this cache, most calls look up several directories on every brick.
    "features.cache-invalidation": "on", "features.cache-invalidation-timeout": 600,
    "performance.cache-invalidation": "on", "performance.md-cache-timeout": 600, "network.inode-lru-limit": 200000,
    # The workload's hard links exceed the defaults.
    "storage.max-hardlinks": 0, "storage.gfid2path": "off"}
DAEMON_SCRIPT = """
for path in /srv /var/lib/glusterd /var/log/glusterfs /run/gluster; do
  mkdir -p "$0$path" "$path" && mount --bind "$0$path" "$path"
done
glusterd --no-daemon --pid-file /run/gluster/glusterd.pid --xlator-option "management.glusterd-sockfile=$0/socket" \\
  --xlator-option management.base-port=8000 --xlator-option management.max-port=8999
exit
"""


def start_daemon(directory: Path) -> contextlib.AbstractContextManager[subprocess.Popen[bytes]]:
    """Keeps all state and the bricks in `directory`. The bricks' processes end with the daemon's PID namespace."""
    return start_process(["unshare", "--pid", "--kill-child", "--mount-proc", "sh", "-ec", DAEMON_SCRIPT, directory],
                         stop_seconds=2)


@contextlib.contextmanager
def start_mount(server: str, mount_point: Path) -> Iterator[subprocess.Popen[bytes]]:
    """Waits until the volume has started."""
    command = ["glusterfs", "--no-daemon", "--volfile-server", server, "--volfile-id", VOLUME,
               "--log-file", mount_point.with_suffix(".log"), mount_point]
    deadline = time.monotonic() + MOUNT_TIMEOUT_SECONDS
    with contextlib.ExitStack() as stack:
        while True:
            try:
                process = stack.enter_context(start_mount_process(command, mount_point))
                break
            except (ExperimentError, OSError):
                if time.monotonic() > deadline:
                    raise
                time.sleep(2)
        yield process


class GlusterVolume:
    """Is administered through the daemon of `directory`, which has no bricks."""

    def __init__(self, directory: Path, server_counts: Sequence[int]) -> None:
        # One brick per server is faster, but requires that each batch of servers is a multiple of three.
        self.bricks_per_server = REPLICA_COUNT if any(count % REPLICA_COUNT for count in server_counts) else 1
        self.command = ["gluster", "--mode=script", "--xml", "--timeout=600", f"--glusterd-sock={directory}/socket",
                        f"--log-file={directory}/cli.log"]

    def run_command(self, *arguments: object) -> ElementTree.Element:
        """Repeats a command that fails, as it does until the peers have connected and while they hold a lock."""
        for _ in range(30):
            result = subprocess.run([*self.command, *map(str, arguments)], capture_output=True, text=True)
            if result.returncode == 0 and "<opRet>0<" in result.stdout:
                return ElementTree.fromstring(result.stdout)
            time.sleep(1)
        raise ExperimentError(f"gluster {' '.join(map(str, arguments))} failed:\n{result.stdout}{result.stderr}")

    def add_peers(self, servers: Sequence[str]) -> list[str]:
        """Returns their bricks, in the order of the replica sets."""
        for server in servers:
            self.run_command("peer", "probe", server)
        return [f"{servers[(index + offset) % len(servers)]}:/srv/{offset}"
                for index in range(0, len(servers), REPLICA_COUNT // self.bricks_per_server)
                for offset in range(REPLICA_COUNT)]

    def wait_for_bricks(self) -> None:
        wait_until(lambda: all(status.text == "1" for status in
                               self.run_command("volume", "status", VOLUME).iterfind(".//node/status")),
                   120, "the start of the bricks", 1)

    def create_cluster(self, servers: Sequence[str]) -> None:
        self.run_command("volume", "create", VOLUME, "replica", REPLICA_COUNT, *self.add_peers(servers), "force")
        self.run_command("volume", "set", VOLUME, *(word for option in VOLUME_OPTIONS.items() for word in option))
        self.run_command("volume", "start", VOLUME)
        self.wait_for_bricks()

    def join_servers(self, servers: Sequence[str]) -> None:
        self.run_command("volume", "add-brick", VOLUME, *self.add_peers(servers), "force")
        self.wait_for_bricks()
        # Without force, a file stays if its destination has less free space than its source.
        self.run_command("volume", "rebalance", VOLUME, "start", "force")

    def query_rebalance(self) -> Json:
        """Returns the keys of `hlfs rebalance status --json` that have an equivalent."""
        status = self.run_command("volume", "rebalance", VOLUME, "status")
        return {"state": "idle" if status.findtext(".//aggregate/statusStr") == "completed" else "running",
                "moved_file_count": int(status.findtext(".//aggregate/files", "0")),
                "moved_bytes": int(status.findtext(".//aggregate/size", "0")), "remaining_bytes": None}
