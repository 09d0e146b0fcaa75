"""Random sequences of calls on two mounts have the results of the same sequence on a local file system.

$HLFS_REFERENCE_SEEDS (default 2) sets the number of sequences.
"""
import errno
import fcntl
import mmap
import os
import random
import stat
import struct

import pytest

from known_issues import expect_failure
from mount_support import call_kernel, requires_fuse

pytestmark = [requires_fuse, pytest.mark.parametrize("seed", range(int(os.environ.get("HLFS_REFERENCE_SEEDS", "2"))))]

STEP_COUNT = 1000
SYS_FALLOCATE = 285 if os.uname().machine == "x86_64" else 47
FALLOC_FL_PUNCH_HOLE_KEEP_SIZE = 3


class Comparison:
    """An operand is a pair of its value on a mount and its value on the local file system."""

    def __init__(self):
        self.trace = []

    def run(self, function, *operands):
        results = []
        for side in range(2):
            try:
                results.append(function(*(value[side] if isinstance(value, tuple) else value for value in operands)))
            except OSError as error:
                results.append(errno.errorcode[error.errno])
        arguments = [repr(value[0] if isinstance(value, tuple) else value)[-48:] for value in operands]
        self.trace.append(f"{function.__name__}({', '.join(arguments)}) = {results[0]!r:.60}")
        return tuple(results)

    def require(self, condition, results):
        if not condition:
            pytest.fail("\n".join([*self.trace[-25:], f"expected {results[1]!r:.60}"]), pytrace=False)

    def compare(self, function, *operands):
        results = self.run(function, *operands)
        self.require(results[0] == results[1], results)

    def open(self, function, *operands):
        """Returns the pair of new descriptors, or None after equal errors."""
        results = self.run(function, *operands)
        if all(isinstance(result, int) for result in results):
            return results
        self.require(results[0] == results[1], results)
        return None


def get_status(path, directory=None):
    status = os.stat(path) if isinstance(path, int) else os.lstat(path, dir_fd=directory)
    return [status.st_mode] if stat.S_ISDIR(status.st_mode) else [status.st_mode, status.st_nlink, status.st_size]


def store_bytes(mapping, offset, data):
    mapping[offset:offset + len(data)] = data


def load_bytes(mapping, size):
    return mapping[:size]


def send_bytes(descriptor, offset, length):
    with open(os.memfd_create("output"), "rb") as output:
        return os.pread(output.fileno(), os.sendfile(output.fileno(), descriptor, offset, length), 0)


def punch_hole(descriptor, offset, length):
    call_kernel(SYS_FALLOCATE, descriptor, FALLOC_FL_PUNCH_HOLE_KEEP_SIZE, offset, length)


def reopen_file(path, flags):
    os.close(os.open(path, flags))


@pytest.mark.parametrize("maximum_size", [12_000, 300_000])
def test_content_under_a_lock_that_changes_mounts(directories, tmp_path, seed, maximum_size):
    generator, comparison = random.Random(seed), Comparison()
    for directory in (directories[0], tmp_path):
        (directory / "file").write_bytes(bytes(2 * maximum_size))
        os.link(directory / "file", directory / "link")
    mounts = []
    for directory in directories:
        paths = [(directory / name, tmp_path / name) for name in ("file", "link")]
        descriptors = [comparison.open(os.open, generator.choice(paths), flags) for flags in (
            os.O_RDONLY, os.O_RDWR, os.O_WRONLY, os.O_WRONLY | os.O_APPEND, os.O_RDWR | os.O_APPEND)]
        mounts.append((paths, descriptors, comparison.run(mmap.mmap, descriptors[1], 0)))
    paths, descriptors, mapping = mounts[0]
    fcntl.flock(descriptors[0][0], fcntl.LOCK_EX)
    for _ in range(STEP_COUNT):
        if generator.random() < 0.15:
            fcntl.flock(descriptors[0][0], fcntl.LOCK_UN)
            paths, descriptors, mapping = generator.choice(mounts)
            fcntl.flock(descriptors[0][0], fcntl.LOCK_EX)
            comparison.trace.append(f"flock {descriptors[0][0]}")
        path, descriptor = generator.choice(paths), generator.choice(descriptors)
        offset, length = generator.randrange(maximum_size), generator.randint(1, generator.choice([20, maximum_size]))
        data = bytes([generator.randrange(3)]) * length  # Few values, so that a store often restores an earlier one.
        mapped_size = min(2 * maximum_size, os.fstat(descriptor[1]).st_size)
        comparison.compare(*generator.choice([
            [os.pwrite, descriptor, data, offset], [os.pread, descriptor, length, offset],
            [send_bytes, descriptors[1], offset, length], [os.lseek, descriptor, 0, os.SEEK_END],
            [os.ftruncate, descriptor, offset], [os.truncate, path, offset + length],
            [punch_hole, descriptor, offset, length], [os.posix_fallocate, descriptors[1], offset, length],
            [os.fsync, descriptor], [get_status, generator.choice([path, descriptor])],
            [reopen_file, path, generator.choice([os.O_RDONLY, os.O_RDWR, os.O_WRONLY, os.O_WRONLY | os.O_TRUNC])],
            *[[store_bytes, mapping, offset, data[:max(0, mapped_size - offset)]],
              [load_bytes, mapping, mapped_size]] * 3]))
    for _, descriptors, mapping in mounts:
        comparison.compare(mmap.mmap.close, mapping)
        for descriptor in descriptors:
            comparison.compare(os.close, descriptor)
    assert (directories[1] / "file").read_bytes() == (tmp_path / "file").read_bytes()


def lock_range(descriptor, command, lock_type, offset, length):
    reply = fcntl.fcntl(descriptor, command, struct.pack("hhqqi", lock_type, 0, offset, length, 0))
    return struct.unpack_from("h", reply)[0] == fcntl.F_UNLCK


def test_locks_of_open_file_descriptions(directories, tmp_path, seed):
    def open_file():
        path = (generator.choice(directories) / "file", tmp_path / "file")
        return comparison.open(os.open, path, os.O_RDWR | os.O_CREAT)

    generator, comparison = random.Random(seed), Comparison()
    descriptors = [open_file() for _ in range(5)]
    for _ in range(STEP_COUNT):
        generator.shuffle(descriptors)
        choice = generator.random()
        if choice < 0.15:
            comparison.compare(os.close, descriptors.pop())
            descriptors.append(open_file() if choice < 0.1 else comparison.open(os.dup, descriptors[0]))
        elif choice < 0.4:
            operation = generator.choice([fcntl.LOCK_SH, fcntl.LOCK_EX, fcntl.LOCK_UN])
            comparison.compare(fcntl.flock, descriptors[0], operation | fcntl.LOCK_NB)
        else:
            command, lock_type = generator.choice([
                *((fcntl.F_OFD_SETLK, value) for value in (fcntl.F_RDLCK, fcntl.F_WRLCK, fcntl.F_UNLCK)),
                (fcntl.F_OFD_GETLK, generator.choice([fcntl.F_RDLCK, fcntl.F_WRLCK]))])
            comparison.compare(lock_range, descriptors[0], command, lock_type,
                               generator.randrange(12), generator.randrange(5))
    for descriptor in descriptors:
        comparison.compare(os.close, descriptor)


def open_at(path, directory, flags):
    return os.open(path, flags, dir_fd=directory)


def write_at(path, directory, flags):
    with open(open_at(path, directory, os.O_WRONLY | flags), "wb") as file:
        file.write(b"x")


def list_at(path, directory):
    descriptor = open_at(path, directory, os.O_DIRECTORY)
    try:
        return sorted(os.listdir(descriptor))
    finally:
        os.close(descriptor)


def call_at(function, path, directory):
    return function(path, dir_fd=directory)


def create_symlink_at(target, path, directory):
    os.symlink(target, path, dir_fd=directory)


def call_with_two_paths(function, source, source_directory, target, target_directory):
    function(source, target, src_dir_fd=source_directory, dst_dir_fd=target_directory)


def find_type_error(function, source, source_directory, target, target_directory):
    """Returns the name of the error that the types of the operands call for, or None."""
    def is_directory(path, directory):
        return stat.S_ISDIR(os.lstat(path, dir_fd=directory).st_mode)

    try:
        if function is os.link:
            return "EPERM" if is_directory(source, source_directory) else None
        if is_directory(source.rstrip("/"), source_directory):
            return None if is_directory(target.rstrip("/"), target_directory) else "ENOTDIR"
        if source.endswith("/") or target.endswith("/"):
            return "ENOTDIR"
        return "EISDIR" if is_directory(target, target_directory) else None
    except OSError:
        return None


def is_reordered_error(result, expected, function, source, source_directory, target, target_directory):
    """POSIX allows any of the errors that apply. The kernel tests the types of the operands after its own record of
    removed directories and of ancestors, which can be outdated, and before it sends the request."""
    is_removed = "/" not in target.rstrip("/") and os.fstat(target_directory).st_nlink == 0
    return (expected in (["ENOENT"] if is_removed else ["EINVAL", "ENOTEMPTY"])
            and result == find_type_error(function, source, source_directory, target, target_directory)
            and result is not None)


@pytest.mark.parametrize("holds_directories", [False, True])
def test_names_and_held_inodes(directories, tmp_path, seed, holds_directories):
    def choose_path():
        return "/".join(generator.choices("abc", k=generator.choice([1, 1, 2, 2, 3])))

    def choose_operand():
        start = generator.choice([roots[index], *held[index]]) if holds_directories else roots[index]
        return [choose_path() + generator.choice([""] * 20 + ["/", "/."]), generator.choice([roots[index], start])]

    generator, comparison = random.Random(seed), Comparison()
    tmp_path.chmod(0o755)
    roots = [comparison.open(os.open, (directory, tmp_path), os.O_PATH) for directory in directories]
    held, reordered_errors = [[], []], []
    for _ in range(STEP_COUNT):
        index = generator.randrange(2)
        if generator.random() < 0.08:
            if descriptor := comparison.open(open_at, *choose_operand(), generator.choice([os.O_PATH, os.O_RDONLY])):
                held[index].append(descriptor)
            if len(held[index]) > 3:
                comparison.compare(os.close, held[index].pop(0))
        call, *operands = generator.choice([
            *([call_at, function, *choose_operand()]
              for function in (os.mkdir, os.mkdir, os.rmdir, os.unlink, os.unlink, os.readlink)),
            *([call_with_two_paths, function, *choose_operand(), *choose_operand()]
              for function in (os.rename, os.rename, os.link)),
            [write_at, *choose_operand(),
             generator.choice([os.O_CREAT | os.O_APPEND, os.O_CREAT | os.O_EXCL, os.O_TRUNC])],
            [create_symlink_at, choose_path(), *choose_operand()], [list_at, *choose_operand()],
            [get_status, *choose_operand()], [get_status, generator.choice([roots[index], *held[index]])]])
        results = comparison.run(call, *operands)
        if results[0] != results[1]:
            local_operands = [value[1] if isinstance(value, tuple) else value for value in operands]
            comparison.require(call is call_with_two_paths and is_reordered_error(*results, *local_operands), results)
            reordered_errors.append(results)
    for descriptor in [*roots, *held[0], *held[1]]:
        comparison.compare(os.close, descriptor)
    with expect_failure("removed-directory-error-order", is_intermittent=True):
        assert reordered_errors == []
