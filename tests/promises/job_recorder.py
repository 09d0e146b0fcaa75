"""Runs and records jobs until SIGTERM: job_recorder.py OUTPUT_DIRECTORY CLIENT_CONFIG MOUNT...

They cover the promises that the model of `history_tool` cannot express. job_checker.py has the rule for each kind.
"""
import concurrent.futures
import ctypes
import fcntl
import itertools
import mmap
import os
import pathlib
import random
import signal
import struct
import sys
import threading
import time
import traceback

from job_records import RecordFile
from local_cluster import import_hlfs, run_hlfs
from tree_models import MODEL_COUNT, MountClient, TreeModel, describe_local_tree, describe_tree, get_checksum

hlfs = import_hlfs()
MIB = 1 << 20
ARCHIVE_FILE_COUNT = 160
REWRITTEN_FILE_COUNT = 24
is_stopping = threading.Event()


def iterate_until_stop(maximum_delay_seconds):
    """Yields 1, 2, ... after random delays."""
    for number in itertools.count(1):
        if is_stopping.wait(random.uniform(0, maximum_delay_seconds)):
            return
        yield number


def describe_file(client, path):
    status = client.stat(path)
    with client.open(path, "rb", 0) as file:
        checksum, hole_offset = get_checksum(file.read()), file.seek(0, os.SEEK_HOLE)
    return [status.st_nlink, status.st_mode, status.st_size, status.st_mtime_ns, status.st_ctime_ns, checksum,
            hole_offset, client.getxattr(path, "user.index").decode()]


def encode_version(version):
    return struct.pack("Q", version)


def read_version(client, path):
    with client.open(path, "rb", 0) as file:
        return struct.unpack("Q", file.read(8))[0]


class Jobs:
    def __init__(self, directory, client_config, mount_paths):
        self.directory, self.client_config = directory, client_config
        self.record_call = RecordFile(directory / "jobs.records").record_call
        self.library = hlfs.Client(client_config)
        self.mounts = [MountClient(path) for path in mount_paths]
        self.clients = [self.library, *self.mounts]
        self.moved_version, self.started_models = 0, threading.Semaphore(0)

    def create_files(self):
        for path in ("archive/a", "archive/b", "rewritten", "shared", "parent0/moved0/inner", "parent1", "chains"):
            self.library.makedirs(f"/jobs/{path}")
        for name in ("buffered", "mapped", "times", "counter"):
            self.library.write_bytes(f"/jobs/shared/{name}", encode_version(0))
            self.record_call("write_version", name, lambda: 0)
        self.record_call("write_version", "moved", lambda: 0)
        with concurrent.futures.ThreadPoolExecutor(16) as executor:
            list(executor.map(self.create_archive_file, range(ARCHIVE_FILE_COUNT)))
            list(executor.map(self.create_large_file, range(REWRITTEN_FILE_COUNT)))

    def create_archive_file(self, index):
        path = f"/jobs/archive/a/{index}"
        with self.library.open(path, "xb", 0) as file:
            file.write(random.randbytes(random.choice([4096, 24576, MIB, 3 * MIB])))
            file.seek(5 * MIB)
            file.write(b"end")
        self.library.setxattr(path, "user.index", b"%d" % index)
        self.library.link(path, f"/jobs/archive/b/{index}")
        self.record_call("describe_archive_file", index, lambda: describe_file(self.library, path))

    def create_large_file(self, index):
        self.library.write_bytes(f"/jobs/rewritten/{index}", encode_version(0) * (MIB // 8) * 5)
        self.record_call("write_version", f"rewritten{index}", lambda: 0)

    def read_archive(self):
        for _ in iterate_until_stop(0.2):
            index, client = random.randrange(ARCHIVE_FILE_COUNT), random.choice(self.clients)
            path = f"/jobs/archive/{random.choice('ab')}/{index}"
            self.record_call("describe_archive_file", index, lambda: describe_file(client, path))

    def rewrite_large_files(self):
        def write_version():
            with random.choice(self.clients).open(f"/jobs/rewritten/{index}", "r+b", 0) as file:
                file.write(encode_version(version) * 8192)
            return version
        for version in iterate_until_stop(0.3):
            index = random.randrange(REWRITTEN_FILE_COUNT)
            self.record_call("write_version", f"rewritten{index}", write_version)

    def read_large_files(self):
        for _ in iterate_until_stop(0.1):
            index, client = random.randrange(REWRITTEN_FILE_COUNT), random.choice(self.clients)
            self.record_call("read_version", f"rewritten{index}",
                             lambda: read_version(client, f"/jobs/rewritten/{index}"))

    def write_without_flush(self):
        with self.mounts[0].open("/jobs/shared/buffered", "r+b", 0) as file:
            for version in iterate_until_stop(0.2):
                self.record_call("write_version", "buffered",
                                 lambda: os.pwrite(file.fileno(), encode_version(version), 0) and version)

    def store_without_flush(self):
        def store_version():  # memmove releases the GIL, which a page fault would otherwise hold.
            ctypes.memmove(ctypes.addressof(ctypes.c_char.from_buffer(mapping)), encode_version(version), 8)
            return version
        with self.mounts[0].open("/jobs/shared/mapped", "r+b", 0) as file, mmap.mmap(file.fileno(), 8) as mapping:
            for version in iterate_until_stop(0.2):
                self.record_call("write_version", "mapped", store_version)

    def read_unflushed_file(self, name):
        for _ in iterate_until_stop(0.2):
            self.record_call("read_version", name, lambda: read_version(self.mounts[1], f"/jobs/shared/{name}"))

    def set_time_after_write(self):
        def write_and_set_time():
            with self.mounts[1].open(path, "r+b", 0) as file:
                file.write(encode_version(number))
                random.choice(self.clients).utime(path, ns=(number, number))
            return [number, self.library.stat(path).st_mtime_ns]
        path = "/jobs/shared/times"
        for number in iterate_until_stop(0.4):
            self.record_call("compare", "explicit_mtime", write_and_set_time)

    def move_directory(self):
        """The longer delays outlast the renewal of a lease that no process needs."""
        def move_to_next_parent():
            random.choice(self.clients).rename(get_moved_path(version - 1), get_moved_path(version))
            return version
        for version in iterate_until_stop(0.2):
            self.record_call("write_version", "moved", move_to_next_parent)
            self.moved_version = version
            is_stopping.wait(random.choice([0, 0, 1, 4]))

    def resolve_moved_directory(self, mount):
        for _ in iterate_until_stop(0.05):
            version = max(self.moved_version + random.choice([-1, 0, 0]), 0)
            self.record_call("probe_version", "moved",
                             lambda: [version, pathlib.Path(mount.path + get_moved_path(version), "inner").exists()])
            is_stopping.wait(4 * (random.random() < 0.02))

    def resolve_parent_of_held_directory(self, mount, descriptor):
        parent_inodes = [mount.stat(f"/jobs/parent{index}").st_ino for index in range(2)]
        for _ in iterate_until_stop(0.1):
            self.record_call("read_parity", "moved",
                             lambda: parent_inodes.index(os.stat("../..", dir_fd=descriptor).st_ino))
            is_stopping.wait(4 * (random.random() < 0.04))

    def replace_oldest_name(self, index):
        """Links a file under a new name and unlinks its former name, which keeps it moving."""
        def link_and_unlink():
            client.link(old_path, new_path)
            statuses = [client.stat(new_path)]
            client.unlink(old_path)
            statuses.append(client.stat(new_path))
            with client.open(new_path, "rb", 0) as file:
                return [[inode, 2, inode, 1, get_checksum(content[:4096])],
                        [statuses[0].st_ino, statuses[0].st_nlink, statuses[1].st_ino, statuses[1].st_nlink,
                         get_checksum(file.read(4096))]]
        client, content = self.clients[index % len(self.clients)], random.randbytes(2 * MIB)
        self.library.write_bytes(f"/jobs/chains/{index}-0", content)
        inode = client.stat(f"/jobs/chains/{index}-0").st_ino
        for number in iterate_until_stop(1):
            old_path, new_path = (f"/jobs/chains/{index}-{value}" for value in (number - 1, number))
            self.record_call("compare", "link_chain", link_and_unlink)

    def append_records(self, index):
        def append_record():
            with self.clients[index].open("/jobs/shared/log", "ab", 0) as file:
                file.write(f"{index}-{number}".ljust(random.choice([20, 200, 20000])).encode() + b"\n")
        for number in iterate_until_stop(0.4):
            self.record_call("append", f"{index}-{number}", append_record)

    def increment_counter(self, client):
        def increment_under_lock():
            with client.open("/jobs/shared/counter", "r+b", 0) as file:
                file.flock(fcntl.LOCK_EX) if client is self.library else fcntl.flock(file, fcntl.LOCK_EX)
                value = struct.unpack("Q", file.read(8))[0] + 1
                file.seek(0)
                file.write(encode_version(value))
            return value
        for _ in iterate_until_stop(0.3):
            self.record_call("increment", "counter", increment_under_lock)

    def change_modeled_tree(self, index):
        model = TreeModel(f"/jobs/model{index}")
        self.record_call("change_tree", index, lambda: model.create_directories(self.library))
        self.started_models.release()
        for _ in iterate_until_stop(0.1):
            self.record_call("change_tree", index, lambda: model.apply_random_change(self.library, self.clients))

    def synchronize_trees(self):
        """Changes a local tree, imports it, exports it again, and compares the two local trees."""
        def import_and_export():
            for operands in ((source, "hlfs:/jobs/imported"), ("hlfs:/jobs/imported", target)):
                result = run_hlfs("--config", self.client_config, "sync", "--delete", *operands, check=False)
                if result.returncode != 0:
                    raise OSError(f"hlfs sync {operands} exited with {result.returncode}: {result.stderr}")
            expected, actual = describe_local_tree(source), describe_local_tree(target)
            return [sorted(expected - actual), sorted(actual - expected)]
        source, target = self.directory / "sync-source", self.directory / "sync-target"
        model, local_client = TreeModel("/tree"), MountClient(str(source))
        source.mkdir()
        model.create_directories(local_client)
        for number in iterate_until_stop(2):
            for _ in range(10):
                model.apply_random_change(local_client, [local_client])
                time.sleep(0.02)  # `hlfs sync` takes two files of one size and mtime for equal.
            for path in random.sample(sorted(model.files), min(2, len(model.files))):
                local_client.setxattr(path, "user.number", b"%d" % number)
                local_client.chmod(path, 0o600 | number % 0o100)
            self.record_call("compare", "sync_round_trip", import_and_export)

    def plan_workers(self):
        descriptor = os.open(self.mounts[0].path + get_moved_path(0) + "/inner", os.O_PATH)
        yield self.resolve_parent_of_held_directory, self.mounts[0], descriptor
        yield from ((self.resolve_moved_directory, mount) for mount in self.mounts)
        yield from ((self.read_unflushed_file, name) for name in ("buffered", "mapped"))
        yield from ((self.replace_oldest_name, index) for index in range(6))
        yield from ((self.append_records, index) for index in range(len(self.clients)))
        yield from ((self.increment_counter, client) for client in self.clients)
        yield from ((self.change_modeled_tree, index) for index in range(MODEL_COUNT))
        yield from ((function,) for function in (
            self.read_archive, self.rewrite_large_files, self.read_large_files, self.write_without_flush,
            self.store_without_flush, self.set_time_after_write, self.move_directory, self.synchronize_trees))


def get_moved_path(version):
    return f"/jobs/parent{version % 2}/moved{version}"


def record_archive(record_call, client):
    def record_file(index):
        for side in "ab":
            record_call("describe_archive_file", index, lambda: describe_file(client, f"/jobs/archive/{side}/{index}"))
    with concurrent.futures.ThreadPoolExecutor(8) as executor:
        list(executor.map(record_file, range(ARCHIVE_FILE_COUNT)))


def record_final_state(record_call, client):
    record_archive(record_call, client)
    for index in range(REWRITTEN_FILE_COUNT):
        record_call("read_version", f"rewritten{index}", lambda: read_version(client, f"/jobs/rewritten/{index}"))
    for name in ("buffered", "mapped"):
        record_call("read_version", name, lambda: read_version(client, f"/jobs/shared/{name}"))
    record_call("read_counter", "counter", lambda: read_version(client, "/jobs/shared/counter"))
    record_call("read_log", "log", lambda: client.read_bytes("/jobs/shared/log").decode().split())
    record_call("read_trees", "final", lambda: describe_modeled_trees(client))


def describe_modeled_trees(client):
    return [describe_tree(client, f"/jobs/model{index}") for index in range(MODEL_COUNT)]


def run_worker(function, *arguments):
    try:
        function(*arguments)
    except BaseException:
        traceback.print_exc()
        os._exit(1)


def main(directory, client_config, *mount_paths):
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    jobs = Jobs(pathlib.Path(directory), client_config, mount_paths)
    jobs.create_files()
    threads = [threading.Thread(target=run_worker, args=plan) for plan in jobs.plan_workers()]
    for thread in threads:
        thread.start()
    for _ in range(MODEL_COUNT):
        jobs.started_models.acquire()
    (jobs.directory / "jobs-ready").touch()
    signal.sigwait([signal.SIGTERM])
    is_stopping.set()
    for thread in threads:
        thread.join()


if __name__ == "__main__":
    main(*sys.argv[1:])
