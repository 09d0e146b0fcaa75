"""The faults of check_promises.py. Each method inject_NAME ends with all of its faults healed."""
import contextlib
import os
import random
import shutil
import signal
import subprocess
import time

from local_cluster import kill_process, pause_processes

FIRST_GROUP_ID = 61000  # Each server and mount has its own group id, by which a firewall rule selects its packets.
FIRST_MOUNT_GROUP_ID = 62000


def make_group_wrapper(group_id):
    return ["setpriv", f"--regid={group_id}", "--clear-groups"]


def copy_directory(source, target):
    subprocess.run(["cp", "-a", "--sparse=always", source, target], check=True)


def sleep_randomly():
    time.sleep(random.choice([0.3, 1.3, 2.5, 4]))


@contextlib.contextmanager
def apply_firewall_rules(*rules):
    chain = "".join(f"{rule};" for rule in rules)
    subprocess.run(["nft", "-f", "-"], check=True, text=True,
                   input=f"table ip faults {{ chain output {{ type filter hook output priority 0; {chain} }}\n}}\n")
    try:
        yield
    finally:
        subprocess.run(["nft", "delete", "table", "ip", "faults"], check=True)


class FaultInjector:
    """`wait_for_progress` is called while a fault lasts that five voters must tolerate without an operator."""

    def __init__(self, cluster, pause_machine):
        self.cluster, self.pause_machine = cluster, pause_machine
        self.wait_for_progress = None
        self.server_ids = [server["id"] for server in cluster.run_json("status")["servers"]]

    def start_servers(self, *server_ids):
        for server_id in server_ids:
            self.cluster.start_server(server_id, *make_group_wrapper(FIRST_GROUP_ID + server_id))

    def kill_servers(self, *server_ids):
        with pause_processes(*map(self.cluster.get_server_pid, server_ids)):
            for server_id in server_ids:
                self.cluster.kill_server(server_id)

    def select_servers(self, count):
        return random.sample(self.server_ids, count)

    def select_isolatable_servers(self, count):
        """A server that `cluster add` has started has no group id of its own before its first restart."""
        return random.sample([server_id for server_id in self.server_ids
                              if os.stat(f"/proc/{self.cluster.get_server_pid(server_id)}").st_gid], count)

    def format_ports(self, server_ids):
        return "{" + ",".join(self.cluster.get_server_address(index).split(":")[1] for index in server_ids) + "}"

    def make_partition_rules(self, server_ids):
        """Returns a rule for the connections that `server_ids` open, and one for those that they accept."""
        group_ids = "{" + ",".join(str(FIRST_GROUP_ID + server_id) for server_id in server_ids) + "}"
        other_ports = self.format_ports(set(self.server_ids) - set(server_ids))
        return [f"meta skgid {group_ids} tcp dport {other_ports} drop",
                f"meta skgid != {group_ids} tcp dport {self.format_ports(server_ids)} drop"]

    def replace_data_directory(self, server_id, source_directory):
        shutil.rmtree(self.cluster.get_data_directory(server_id))
        if source_directory:
            os.rename(source_directory, self.cluster.get_data_directory(server_id))

    def copy_data_directory(self, server_id, target_directory):
        with pause_processes(self.cluster.get_server_pid(server_id)):
            copy_directory(self.cluster.get_data_directory(server_id), target_directory)

    @contextlib.contextmanager
    def keep_servers_down(self, *server_ids):
        self.kill_servers(*server_ids)
        yield
        self.start_servers(*server_ids)

    def require_progress(self):
        sleep_randomly()
        self.wait_for_progress()

    def inject_kill_of_one(self):
        with self.keep_servers_down(*self.select_servers(1)):
            sleep_randomly()

    def inject_kill_of_two(self):
        with self.keep_servers_down(*self.select_servers(2)):
            self.require_progress()

    def inject_kill_of_all(self):
        """One server returns only after the others have served."""
        late_id, *other_ids = self.select_servers(len(self.server_ids))
        self.kill_servers(late_id, *other_ids)
        self.start_servers(*other_ids)
        self.require_progress()
        self.start_servers(late_id)

    def inject_restarts_beside_kill(self):
        dead_id, *restarted_ids = self.select_servers(4)
        with self.keep_servers_down(dead_id):
            for server_id in restarted_ids:
                time.sleep(random.random())
                kill_process(self.cluster.get_server_pid(server_id), random.choice([signal.SIGKILL, signal.SIGTERM]))
                self.start_servers(server_id)
            self.require_progress()

    def inject_pause_of_two(self):
        with pause_processes(*map(self.cluster.get_server_pid, self.select_servers(2))):
            self.require_progress()

    def inject_stopped_server_clocks(self):
        with self.pause_machine(*map(self.cluster.get_server_pid, self.select_servers(1))):
            sleep_randomly()

    def inject_pause_of_mount(self):
        with random.choice([pause_processes, self.pause_machine])(self.cluster.get_mount_pid(random.randrange(2))):
            sleep_randomly()

    def inject_isolation_of_mount(self):
        with apply_firewall_rules(f"meta skgid {FIRST_MOUNT_GROUP_ID + random.randrange(2)} meta l4proto tcp drop"):
            sleep_randomly()

    def inject_isolation_of_two(self):
        with apply_firewall_rules(*self.make_partition_rules(self.select_isolatable_servers(2))):
            self.require_progress()

    def inject_partition_into_halves(self):
        with apply_firewall_rules(*self.make_partition_rules(self.select_isolatable_servers(4))):
            sleep_randomly()

    def inject_one_way_partition(self):
        with apply_firewall_rules(random.choice(self.make_partition_rules(self.select_isolatable_servers(2)))):
            sleep_randomly()

    def inject_isolated_leader_with_stopped_clocks(self):
        """The server cannot reach its peers after its pause, but its clients reach it."""
        (server_id,) = self.select_isolatable_servers(1)
        peer_rule = f"meta skgid {FIRST_GROUP_ID}-{FIRST_MOUNT_GROUP_ID - 1} tcp dport {self.format_ports([server_id])}"
        with apply_firewall_rules(self.make_partition_rules([server_id])[0], f"{peer_rule} drop"):
            with self.pause_machine(self.cluster.get_server_pid(server_id)):
                time.sleep(2.5)
            time.sleep(1.5)

    def inject_connection_resets(self):
        with apply_firewall_rules("meta l4proto tcp numgen random mod 1000 < 3 reject with tcp reset"):
            time.sleep(4)

    def restart_with_other_disk(self, is_old):
        """Another server is down from before the restart until after it."""
        server_id, down_id = self.select_servers(2)
        old_directory = self.cluster.directory / "old-disk" if is_old else None
        if old_directory:
            self.copy_data_directory(server_id, old_directory)
            self.require_progress()
        with self.keep_servers_down(down_id):
            time.sleep(random.choice([0, 0, 1]))
            with self.keep_servers_down(server_id):
                self.replace_data_directory(server_id, old_directory)
            sleep_randomly()

    def inject_old_disk_beside_kill(self):
        self.restart_with_other_disk(is_old=True)

    def inject_empty_disk_beside_kill(self):
        self.restart_with_other_disk(is_old=False)


FAULT_NAMES = [name.removeprefix("inject_") for name in vars(FaultInjector) if name.startswith("inject_")]
