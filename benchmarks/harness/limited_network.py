"""Hosts on one machine, each in its own network namespace, joined by a switch with rate-limited links. Needs root."""

import contextlib
import ipaddress
import os
import subprocess
from collections.abc import Iterator

INTERFACE = "eth0"
MTU = 9000
BURST_BYTES = 128 << 10
FIRST_ADDRESS = ipaddress.IPv4Address("10.0.0.1")


class Namespace:
    """A network namespace with no route to the machine's own. It ends with `stack`, or when this process dies."""

    def __init__(self, stack: contextlib.ExitStack) -> None:
        holder = stack.enter_context(subprocess.Popen(["unshare", "--net", "sh", "-c", "echo && exec cat"],
                                                      stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                                                      start_new_session=True))
        if not holder.stdout or not holder.stdout.readline():
            raise PermissionError(f"user id {os.geteuid()} cannot create a network namespace")
        self.process_id = holder.pid
        # Executes a command in the namespace, without a fork.
        self.command_prefix = ["nsenter", f"--net=/proc/{holder.pid}/ns/net"]

    def run_batch(self, program: str, *lines: str) -> None:
        subprocess.run([*self.command_prefix, program, "-batch", "-"], input="\n".join(lines), text=True, check=True)


class Host(Namespace):
    """Its only interfaces are loopback and INTERFACE, which has `address`."""

    def __init__(self, stack: contextlib.ExitStack, switch: Namespace, index: int) -> None:
        super().__init__(stack)
        self.address = str(FIRST_ADDRESS + index)
        self.switch = switch
        self.switch_port = f"port{index}"
        switch.run_batch("ip", f"link add {self.switch_port} type veth peer name {INTERFACE} netns {self.process_id}",
                         f"link set {self.switch_port} mtu {MTU} master switch up")
        self.run_batch("ip", "link set lo up", f"address add {self.address}/16 dev {INTERFACE}",
                       f"link set {INTERFACE} mtu {MTU} up")

    def limit_link(self, megabits_per_second: float, queue_ms: float = 50) -> None:
        """Limits each direction. Packets wait in one FIFO queue, and are dropped when it exceeds `queue_ms`."""
        for namespace, device in ((self, INTERFACE), (self.switch, self.switch_port)):
            namespace.run_batch("tc", f"qdisc replace dev {device} root tbf rate {megabits_per_second}mbit "
                                      f"burst {BURST_BYTES} latency {queue_ms}ms")


def get_interface_bytes(interface: str, process_id: int) -> tuple[int, int]:
    """Returns the received and the sent bytes of `interface` in the network namespace of `process_id`."""
    with open(f"/proc/{process_id}/net/dev") as lines:
        for line in lines:
            name, _, counters = line.partition(":")
            if name.strip() == interface:
                return int(counters.split()[0]), int(counters.split()[8])
    raise OSError(f"network interface {interface!r} does not exist")


@contextlib.contextmanager
def create_hosts(host_count: int) -> Iterator[list[Host]]:
    """Yields hosts whose links are not limited yet."""
    with contextlib.ExitStack() as stack:
        switch = Namespace(stack)
        switch.run_batch("ip", "link add switch type bridge", "link set switch up")
        yield [Host(stack, switch, index) for index in range(host_count)]
