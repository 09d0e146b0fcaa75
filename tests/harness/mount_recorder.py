"""Runs random system calls on several mounts of one cluster until SIGTERM: mount_recorder.py HISTORY_FILE MOUNT...

Namespace operations go to a history for `history_tool check`. What that model cannot express is checked as it happens:
close-to-open consistency, file locks, and paths through a renamed directory. Any violation, and any error that no state
of the file system explains, ends the program with status 1. A mount may be killed and mounted again.
"""
import contextlib
import ctypes
import errno
import fcntl
import functools
import itertools
import os
import random
import signal
import stat
import sys
import threading
import time
import traceback

GROUP_COUNT = 4  # The default of history_tool, which reads the final state of /mount-0, /mount-1, ...
ROOT_ID = 1
PARENT_NAMES = ["a", "b", "c"]
FILE_NAMES = ["n0", "n0.tmp", "n1", "n2"]
DIRECTORY_NAMES = ["d0", "d1"]
SEED_COUNT = 12
OPERATION_DELAY = 0.004
RENAME_NOREPLACE = 1
ERROR_NAMES = {errno.ENOENT: "NotFound", errno.EEXIST: "Exists", errno.ENOTEMPTY: "NotEmpty",
               errno.ESTALE: "FileDeleted", errno.ENOSPC: "NoSpace"}
DISCONNECTION_ERRORS = (errno.ENOTCONN, errno.ECONNABORTED)

libc = ctypes.CDLL(None, use_errno=True)
is_stopping = threading.Event()


def get_content_length(seed):
    """Inline content, blobs, and both sides of the size up to which a mount bypasses the page cache."""
    return [100, 5000, 20000][seed % 3]


@functools.cache
def generate_content(seed):
    """Equals generate_content in tests/history/content.cc."""
    def generate_byte(index):
        value = (seed * 0x9e3779b97f4a7c15 + index) % 2**64
        value = (value ^ value >> 29) * 0xbf58476d1ce4e5b9 % 2**64
        value = (value ^ value >> 32) * 0x94d049bb133111eb % 2**64
        return value >> 56 | 1
    return bytes(map(generate_byte, range(get_content_length(seed))))


@functools.cache
def compute_crc32c(content):
    checksum = 0xffffffff
    for byte in content:
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ (0x82f63b78 if checksum & 1 else 0)
    return checksum ^ 0xffffffff


def to_file_id(inode_number):
    """The inverse of the mount's to_inode_number."""
    if 2**53 <= inode_number < 2**63:
        inverse_multiplier = pow(0x9e3779b97f4a7c15, -1, 2**63)
        while (inode_number := inode_number * inverse_multiplier % 2**63) < 2**53:
            pass
    shard = inode_number >> 32 & 0xffff
    return shard << 48 | inode_number >> 48 << 32 | (inode_number - shard * 0x9e3779b9) & 0xffffffff


def format_name(directory_id, name):
    return f'{{directory_id: {directory_id} name: "{name}"}}'


def format_identity(status):
    return f"file {{file_id: {to_file_id(status.st_ino)}}}"


@contextlib.contextmanager
def open_descriptor(name, flags, directory_descriptor):
    descriptor = os.open(name, flags, 0o644, dir_fd=directory_descriptor)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


class History:
    """Writes the text format of tests/history/history.h."""

    def __init__(self, path):
        self.descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
        self.client_id = random.getrandbits(63)
        self.sequences = itertools.count()
        os.write(self.descriptor, b"hlfs-history 1\n")

    def record(self, request, function, format_outcome=lambda result: "", invoke_time=None):
        """Calls `function` and returns its result. `invoke_time` is that of an earlier call that belongs to it."""
        line = (f"client_id: {self.client_id} sequence: {next(self.sequences)} "
                f"invoke_time: {invoke_time or time.time_ns()} {request}")
        outcome = 'error: "OutcomeUnknown"'
        try:
            result = function()
            outcome = format_outcome(result)
            return result
        except OSError as error:
            if error.errno in ERROR_NAMES:
                outcome = f'error: "{ERROR_NAMES[error.errno]}"'
            raise
        finally:
            os.write(self.descriptor, f"{line} return_time: {time.time_ns()} outcome {{{outcome}}}\n".encode())


class Directory:
    """An open directory. Every call is relative to one, so that none reaches the mount point of a killed mount."""

    def __init__(self, history, descriptor, directory_id):
        self.history = history
        self.descriptor = descriptor
        self.id = directory_id

    def format_name(self, name):
        return format_name(self.id, name)

    def get_status(self, name):
        """The kernel resolves the name and then reads the attributes, which are two operations."""
        invoke_time = time.time_ns()
        status = self.history.record(f"kind: LOOKUP name {self.format_name(name)}",
                                     lambda: os.stat(name, dir_fd=self.descriptor), format_identity)
        file_type = "DIRECTORY" if stat.S_ISDIR(status.st_mode) else "REGULAR"
        file_id = to_file_id(status.st_ino)
        outcome = (f"file {{file_id: {file_id} type: FILE_TYPE_{file_type} link_count: {status.st_nlink} "
                   f"mode: {stat.S_IMODE(status.st_mode)} size: {status.st_size} "
                   f"modify_time: {status.st_mtime_ns} change_time: {status.st_ctime_ns}}}")
        self.history.record(f"kind: GET_ATTRIBUTES file_id: {file_id}", lambda: outcome, str, invoke_time)

    @contextlib.contextmanager
    def open_entry(self, name, flags, kind="LOOKUP"):
        """Yields the descriptor and the file id."""
        with contextlib.ExitStack() as stack:
            def open_and_identify():
                descriptor = stack.enter_context(open_descriptor(name, flags, self.descriptor))
                return descriptor, get_file_id(descriptor)
            yield self.history.record(f"kind: {kind} name {self.format_name(name)}", open_and_identify,
                                      lambda result: f"file {{file_id: {result[1]}}}")

    def read_file(self, name):
        invoke_time = time.time_ns()
        with self.open_entry(name, os.O_RDONLY) as (descriptor, file_id):
            self.history.record(f"kind: READ file_id: {file_id} length: 65536", lambda: os.read(descriptor, 65536),
                                lambda data: f"length: {len(data)} checksum: {compute_crc32c(data)}", invoke_time)

    def create_file(self, name, seed=None):
        kind = "CREATE type: FILE_TYPE_REGULAR mode: 0644"
        with self.open_entry(name, os.O_WRONLY | os.O_CREAT | os.O_EXCL, kind) as (descriptor, file_id):
            def write_and_flush():
                assert os.write(descriptor, generate_content(seed)) == get_content_length(seed)
                os.fsync(descriptor) if seed % 2 else os.close(os.dup(descriptor))
            if seed is not None:
                request = f"kind: WRITE file_id: {file_id} length: {get_content_length(seed)} seed: {seed}"
                self.history.record(request, write_and_flush)

    def create_directory(self, name):
        """No other thread may change `name`, because mkdir does not return the id."""
        def create_and_identify():
            os.mkdir(name, 0o755, dir_fd=self.descriptor)
            return os.stat(name, dir_fd=self.descriptor)
        self.history.record(f"kind: CREATE type: FILE_TYPE_DIRECTORY mode: 0755 name {self.format_name(name)}",
                            create_and_identify, format_identity)

    def remove(self, name, is_directory=False):
        kind, function = ("REMOVE_DIRECTORY", os.rmdir) if is_directory else ("UNLINK", os.unlink)
        self.history.record(f"kind: {kind} name {self.format_name(name)}",
                            lambda: function(name, dir_fd=self.descriptor))

    def link(self, name, target, target_name):
        self.history.record(f"kind: LINK name {self.format_name(name)} target {target.format_name(target_name)}",
                            lambda: os.link(name, target_name, src_dir_fd=self.descriptor,
                                            dst_dir_fd=target.descriptor))

    def rename(self, name, target, target_name, flags=0):
        def call_renameat2():
            if libc.renameat2(self.descriptor, name.encode(), target.descriptor, target_name.encode(), flags) != 0:
                raise OSError(ctypes.get_errno(), "renameat2 has failed")
        if (self.id, name) != (target.id, target_name):
            self.history.record(f"kind: RENAME name {self.format_name(name)} target {target.format_name(target_name)} "
                                f"must_create: {flags}", call_renameat2)

    def list_entries(self):
        """Returns the names."""
        def read_entries():
            with open_descriptor(".", os.O_RDONLY, self.descriptor) as descriptor, os.scandir(descriptor) as entries:
                return {entry.name: to_file_id(entry.inode()) for entry in entries}

        def format_entries(file_ids):
            return " ".join(f'entries {{name: "{name}" file_id: {file_id}}}' for name, file_id in file_ids.items())
        return list(self.history.record(f"kind: LIST file_id: {self.id}", read_entries, format_entries))


def get_file_id(descriptor):
    """Reads st_ino as the kernel has cached it, which succeeds for a deleted file too."""
    at_empty_path, at_statx_dont_sync, statx_ino = 0x1000, 0x4000, 0x100
    buffer = ctypes.create_string_buffer(256)
    if libc.statx(descriptor, b"", at_empty_path | at_statx_dont_sync, statx_ino, buffer) != 0:
        raise OSError(ctypes.get_errno(), "statx has failed")
    return to_file_id(int.from_bytes(buffer[32:40], sys.byteorder))


def publish_file(source, target, private_name):
    """Writes use a private name, because a mount shows its own buffered writes before they are durable."""
    with contextlib.suppress(FileNotFoundError):
        source.remove(private_name)
    source.create_file(private_name, random.randrange(SEED_COUNT))
    source.rename(private_name, target, random.choice(FILE_NAMES))


def publish_directory(source, target, private_name):
    with contextlib.suppress(FileExistsError):
        source.create_directory(private_name)
    source.rename(private_name, target, random.choice(DIRECTORY_NAMES))


def use_subdirectory(parent):
    with parent.open_entry(random.choice(DIRECTORY_NAMES), os.O_PATH) as (descriptor, directory_id):
        directory = Directory(parent.history, descriptor, directory_id)
        random.choice([directory.create_file, directory.remove, directory.remove, directory.get_status])("n0")


def run_namespace_operations(history, paths, private_name, shares_mount):
    """As on a local file system, the kernel fails a link with ENOENT if another thread on the same mount sees its
    source being replaced. So only a thread that does not share its mount makes links."""
    with contextlib.ExitStack() as stack:
        descriptors = [stack.enter_context(open_descriptor(path, os.O_PATH, None)) for path in paths]
        parents = [Directory(history, descriptor, get_file_id(descriptor)) for descriptor in descriptors]
        while not is_stopping.wait(OPERATION_DELAY):
            source, target = random.choices(parents, k=2)
            name, target_name = random.choices(FILE_NAMES, k=2)
            directory_name, target_directory_name = random.choices(DIRECTORY_NAMES, k=2)
            weights, actions = zip(
                (3, lambda: publish_file(source, target, f"file-{private_name}")),
                (1, lambda: source.create_file(name)),
                (0 if shares_mount else 9, lambda: source.link(name, target, target_name)),
                (3, lambda: source.rename(name, target, target_name, random.choice([0, 0, RENAME_NOREPLACE]))),
                (3, lambda: source.remove(name)),
                (5, lambda: source.get_status(name)),
                (3, lambda: source.read_file(name)),
                (2, source.list_entries),
                (1, lambda: publish_directory(source, target, f"directory-{private_name}")),
                (1, lambda: source.rename(directory_name, target, target_directory_name)),
                (1, lambda: source.remove(directory_name, is_directory=True)),
                (2, lambda: use_subdirectory(source)))
            try:
                random.choices(actions, weights)[0]()
            except OSError as error:
                if error.errno not in ERROR_NAMES:
                    raise


class VersionedFile:
    """One thread overwrites the file in place. An open must show at least the version whose close has returned."""

    def __init__(self, name, size):
        self.name = name
        self.word_count = size // 8
        self.started_version = self.closed_version = 0

    def write_next_version(self, directory):
        self.started_version += 1
        with open_descriptor(self.name, os.O_WRONLY | os.O_CREAT, directory) as descriptor:
            os.write(descriptor, self.started_version.to_bytes(8, sys.byteorder) * self.word_count)
        self.closed_version = self.started_version

    def check_version(self, directory):
        minimum_version = self.closed_version
        with open_descriptor(self.name, os.O_RDONLY, directory) as descriptor:
            words = memoryview(os.read(descriptor, 16 * self.word_count)).cast("Q")
        versions = set(words[::64])
        assert len(words) == self.word_count, f"{self.name} has {len(words)} words"
        assert minimum_version <= min(versions) and max(versions) <= self.started_version, \
            f"{self.name} shows {versions} after the close of version {minimum_version}"


class LockedCounter:
    """An increment under a lock that `fsync` has acknowledged must exceed all that were acknowledged before."""

    def __init__(self):
        self.mutex = threading.Lock()
        self.acknowledged_values = set()
        self.maximum_value = 0

    def increment(self, directory):
        minimum_value = self.maximum_value
        try:
            with open_descriptor("counter", os.O_RDWR | os.O_CREAT, directory) as descriptor:
                fcntl.flock(descriptor, fcntl.LOCK_EX)
                value = int.from_bytes(os.pread(descriptor, 8, 0), "little") + 1
                os.pwrite(descriptor, value.to_bytes(8, "little"), 0)
                os.fsync(descriptor)
        except OSError as error:
            if error.errno != errno.EIO:  # The lock of a paused mount expires.
                raise
            return
        with self.mutex:
            assert value > minimum_value and value not in self.acknowledged_values, \
                f"increment to {value} after {minimum_value}, or twice"
            self.acknowledged_values.add(value)
            self.maximum_value = max(self.maximum_value, value)


class RenamedDirectory:
    """One thread renames v0 to v1, v2, ... The others resolve it often enough for the kernel to cache the name."""

    def __init__(self):
        self.started_version = self.renamed_version = 0

    def rename(self, directory):
        self.started_version = self.renamed_version + 1
        names = [f"v{self.renamed_version}", f"v{self.started_version}"]
        try:
            os.rename(*names, src_dir_fd=directory, dst_dir_fd=directory)
        except FileNotFoundError:  # The previous attempt took effect before its mount was killed.
            os.stat(names[1], dir_fd=directory)
        self.renamed_version = self.started_version
        time.sleep(1)

    def check_paths(self, directory):
        def has_file(version):
            try:
                return bool(os.stat(f"v{version}/inner/file", dir_fd=directory))
            except FileNotFoundError:
                return False
        version = self.renamed_version
        assert not has_file(version - 1), f"v{version - 1} resolves after its rename"
        assert has_file(version) or self.started_version > version, f"v{version} does not resolve before its rename"


def repeat_action(path, action):
    with open_descriptor(path, os.O_PATH, None) as directory:
        while not is_stopping.wait(OPERATION_DELAY):
            action(directory)


def run_worker(function, *arguments):
    """Restarts `function` after its mount was killed or a disk was full."""
    try:
        while not is_stopping.wait(0.1):
            try:
                function(*arguments)
            except OSError as error:
                is_unmounted = error.errno == errno.ENOENT and os.path.isabs(error.filename or "")
                if error.errno not in (*DISCONNECTION_ERRORS, errno.ENOSPC) and not is_unmounted:
                    raise
    except BaseException:
        traceback.print_exc()
        os._exit(1)


def plan_namespace_workers(history, mounts):
    with open_descriptor(mounts[0], os.O_PATH, None) as root_descriptor:
        root = Directory(history, root_descriptor, ROOT_ID)
        for group_index in range(GROUP_COUNT):
            group_name, shared_mount = f"mount-{group_index}", mounts[group_index % len(mounts)]
            root.create_directory(group_name)
            with root.open_entry(group_name, os.O_PATH) as (descriptor, group_id):
                for name in PARENT_NAMES:
                    Directory(history, descriptor, group_id).create_directory(name)
            for index, mount in enumerate([*mounts, shared_mount]):
                paths = [f"{mount}/{group_name}/{name}" for name in PARENT_NAMES]
                yield run_namespace_operations, history, paths, index, mount == shared_mount


def plan_coherence_workers(mounts):
    paths = [f"{mount}/coherence" for mount in mounts]
    files = [VersionedFile(f"file-{size}", size) for size in (4096, 128 << 10)]
    counter, renamed_directory = LockedCounter(), RenamedDirectory()
    os.makedirs(f"{paths[0]}/v0/inner")
    os.mknod(f"{paths[0]}/v0/inner/file")
    for file, path in zip(files, itertools.cycle(paths)):
        with open_descriptor(path, os.O_PATH, None) as directory:
            file.write_next_version(directory)
        yield repeat_action, path, lambda directory, file=file: (file.write_next_version(directory), time.sleep(0.05))
    yield repeat_action, paths[0], renamed_directory.rename
    for path in paths:
        for action in [counter.increment, renamed_directory.check_paths, *(file.check_version for file in files)]:
            yield repeat_action, path, action


def run_workers(plans):
    """`plans` yields the arguments of run_worker, and may create files."""
    os.umask(0)
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    threads = [threading.Thread(target=run_worker, args=plan) for plan in plans]
    for thread in threads:
        thread.start()
    signal.sigwait([signal.SIGTERM])
    is_stopping.set()


def main(history_path, *mounts):
    run_workers(itertools.chain(plan_coherence_workers(mounts), plan_namespace_workers(History(history_path), mounts)))


if __name__ == "__main__":
    main(*sys.argv[1:])
