"""POSIX behavior of files and directories on a mount."""
import ctypes
import errno
import mmap
import os
import random
import shutil
import socket
import stat
import subprocess

import pytest

from mount_support import MIB, expect_errno

RENAME_NOREPLACE = 1
RENAME_EXCHANGE = 2
AT_FDCWD = -100


def rename_with_flags(source, target, flags):
    if ctypes.CDLL(None, use_errno=True).renameat2(AT_FDCWD, bytes(source), AT_FDCWD, bytes(target), flags) != 0:
        raise OSError(ctypes.get_errno(), "renameat2")


def test_inode_number_and_link_count_follow_the_file(directories):
    first, second = directories
    (first / "a").write_bytes(b"content")
    inode = (first / "a").stat().st_ino
    os.link(first / "a", first / "b")
    assert (second / "a").stat().st_nlink == 2
    os.rename(second / "a", second / "c")
    assert {entry.name: entry.inode() for entry in os.scandir(first)} == {"b": inode, "c": inode}
    os.rename(first / "b", first / "c")
    assert sorted(os.listdir(second)) == ["b", "c"]
    os.unlink(second / "b")
    assert ((first / "c").stat().st_ino, (first / "c").stat().st_nlink) == (inode, 1)


def test_invalid_operations_report_their_errno(directories):
    directory = directories[0]
    (directory / "full/child").mkdir(parents=True)
    (directory / "empty").mkdir()
    (directory / "file").touch()
    expect_errno(errno.ENOENT, os.mkdir, directory / "missing/child")
    expect_errno(errno.ENAMETOOLONG, os.mkdir, directory / ("x" * 256))
    expect_errno(errno.ENOTEMPTY, os.rmdir, directory / "full")
    expect_errno(errno.ENOTEMPTY, os.rename, directory / "empty", directory / "full")
    expect_errno(errno.EINVAL, os.rename, directory / "full", directory / "full/child/loop")
    expect_errno(errno.EEXIST, rename_with_flags, directory / "full", directory / "empty", RENAME_NOREPLACE)
    expect_errno(errno.EINVAL, rename_with_flags, directory / "file", directory / "empty", RENAME_EXCHANGE)
    assert sorted(os.listdir(directory)) == ["empty", "file", "full"]


def test_names_are_arbitrary_bytes(directories):
    names = [b"\xff\xfe", b"line\nbreak", b"x" * 255]
    for name in names:
        os.symlink(name, bytes(directories[0]) + b"/" + name)
    assert sorted(os.listdir(bytes(directories[1]))) == sorted(names)
    assert [os.readlink(bytes(directories[1]) + b"/" + name) for name in names] == names


@pytest.mark.parametrize("time_ns", [1_700_000_000_123_456_789, 0, -1_500_000_001])
def test_times_keep_nanoseconds(directories, time_ns):
    with open(directories[0] / "file", "wb", buffering=0) as file:
        file.write(b"buffered by the mount")
        os.utime(file.fileno(), ns=(time_ns + 1, time_ns))
    status = (directories[1] / "file").stat()
    assert (status.st_atime_ns, status.st_mtime_ns) == (time_ns + 1, time_ns)


def test_statfs_reports_capacity(directories):
    status = os.statvfs(directories[0])
    assert 0 < status.f_bavail <= status.f_blocks
    assert status.f_namemax == 255


def test_holes_are_found_and_take_no_space(directories):
    with open(directories[0] / "sparse", "wb", buffering=0) as file:
        os.pwrite(file.fileno(), b"x" * MIB, 64 * MIB)
        file.truncate(100 << 30)
    with open(directories[1] / "sparse", "rb", buffering=0) as file:
        assert os.fstat(file.fileno()).st_blocks * 512 == MIB
        assert file.seek(0, os.SEEK_DATA) == 64 * MIB
        assert file.seek(64 * MIB, os.SEEK_HOLE) == 65 * MIB
        expect_errno(errno.ENXIO, file.seek, 65 * MIB, os.SEEK_DATA)
        assert os.pread(file.fileno(), 4, 64 * MIB - 2) == b"\0\0xx"


@pytest.mark.parametrize("options", [[], ["--keep-size"], ["--zero-range"]])
def test_fallocate_beyond_the_free_space_changes_nothing(directories, options):
    path = directories[0] / "file"
    path.write_bytes(b"content")
    usage = os.statvfs(path)
    command = ["fallocate", "--length", str(2 * usage.f_blocks * usage.f_frsize), path]
    assert "No space left" in subprocess.run([*command, *options], capture_output=True, text=True).stderr
    assert path.stat().st_size == 7 and path.read_bytes() == b"content"
    subprocess.run([*command, "--punch-hole"], check=True)


def test_fallocate_extends_punches_and_zeroes(directories):
    path = directories[0] / "file"
    path.write_bytes(b"x" * 100)
    for arguments in (["-l", "200"], ["-l", "50"], ["-p", "-o", "10", "-l", "10"], ["-z", "-o", "90", "-l", "210"]):
        subprocess.run(["fallocate", *arguments, path], check=True)
    assert (directories[1] / "file").read_bytes() == b"x" * 10 + bytes(10) + b"x" * 70 + bytes(210)


def test_random_changes_match_a_model(directories):
    generator = random.Random(1)
    expected = bytearray()
    (directories[0] / "file").touch()
    for _ in range(40):
        with open(generator.choice(directories) / "file", "r+b", buffering=0) as file:
            assert file.read() == expected
            for _ in range(10):
                offset, length = generator.randrange(5 * MIB), generator.choice([1, 4096, 70_000])
                expected.extend(bytes(max(0, offset - len(expected))))
                if generator.random() < 0.1:
                    file.truncate(offset)
                    del expected[offset:]
                else:
                    expected[offset:offset + length] = generator.randbytes(length)
                    os.pwrite(file.fileno(), expected[offset:offset + length], offset)
                offset = generator.randrange(5 * MIB)
                assert os.pread(file.fileno(), length, offset) == expected[offset:offset + length]


@pytest.mark.parametrize("size", [100, 3 * MIB])
def test_shared_mapping_is_written_back(directories, size):
    (directories[0] / "file").write_bytes(bytes(size))
    with open(directories[0] / "file", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[size - 4:] = b"ACGT"
        mapping.flush()
        with open(directories[1] / "file", "rb") as reader, mmap.mmap(reader.fileno(), 0, prot=mmap.PROT_READ) as view:
            assert view[:] == bytes(size - 4) + b"ACGT"


def test_reader_sees_writes_of_another_descriptor(directories):
    path = directories[0] / "file"
    path.write_bytes(b"a" * 100_001)
    with open(path, "rb", buffering=0) as reader:
        assert reader.read() == b"a" * 100_001
        with open(path, "ab", buffering=0) as writer:
            writer.write(b"tail")
            assert reader.read() == b"tail"
        descriptor = os.open(path, os.O_WRONLY)
        os.write(descriptor, b"head")
        assert os.pread(reader.fileno(), 5, 0) == b"heada"
        os.close(descriptor)


def test_hard_linked_executable_runs_under_its_own_name(directories):
    shutil.copy(shutil.which("bash"), directories[0] / "shell")
    os.link(directories[0] / "shell", directories[0] / "link")
    program = directories[1] / "link"
    output = subprocess.check_output([program, "-c", 'test -f "$0" && readlink /proc/$$/exe && true'], text=True)
    assert output == f"{program}\n"


def test_special_files_keep_their_type(directories):
    first, second = directories
    os.mkfifo(first / "fifo")
    directory_descriptor = os.open(first, os.O_RDONLY)
    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind(f"/proc/self/fd/{directory_descriptor}/socket")
    os.close(directory_descriptor)
    assert (second / "fifo").is_fifo() and (second / "socket").is_socket()
    if os.geteuid() == 0:
        os.mknod(first / "device", stat.S_IFCHR | 0o600, os.makedev(1, 3))
        assert (second / "device").stat().st_rdev == os.makedev(1, 3)


def test_unlinked_file_stays_usable_while_open(directories):
    with open(directories[0] / "file", "w+b", buffering=0) as file:
        file.write(b"before")
        os.unlink(directories[1] / "file")
        file.write(b" after")
        os.fsync(file.fileno())
        assert os.fstat(file.fileno()).st_nlink == 0
        assert os.pread(file.fileno(), 100, 0) == b"before after"
        assert os.listdir(directories[0]) == []


def test_extended_attributes(directories):
    first, second = (directory / "file" for directory in directories)
    first.touch()
    os.setxattr(first, "user.sample", b"\0" * 1000)
    expect_errno(errno.EEXIST, os.setxattr, second, "user.sample", b"", os.XATTR_CREATE)
    expect_errno(errno.EOPNOTSUPP, os.getxattr, second, "system.posix_acl_access")
    assert (os.listxattr(second), os.getxattr(second, "user.sample")) == (["user.sample"], b"\0" * 1000)
    os.removexattr(second, "user.sample")
    expect_errno(errno.ENODATA, os.getxattr, first, "user.sample")


def test_seekdir_returns_to_the_same_snapshot(directories):
    libc = ctypes.CDLL(None)
    libc.opendir.restype = libc.readdir64.restype = ctypes.c_void_p
    libc.telldir.restype = ctypes.c_long
    name_offset = 19

    def read_names(count):
        entries = (libc.readdir64(stream) for _ in range(count))
        return [ctypes.string_at(entry + name_offset) for entry in entries if entry]

    for index in range(500):
        (directories[0] / f"{index:0200}").touch()
    stream = ctypes.c_void_p(libc.opendir(bytes(directories[0])))
    assert len(read_names(102)) == 102
    offset = ctypes.c_long(libc.telldir(stream))
    remaining_names = read_names(1000)
    assert len(remaining_names) == 400
    (directories[1] / "new").touch()
    libc.seekdir(stream, offset)
    assert read_names(1000) == remaining_names
    libc.rewinddir(stream)
    assert b"new" in read_names(1000)
    libc.closedir(stream)
