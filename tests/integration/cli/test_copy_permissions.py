"""The permissions and the durability of new files and copies, through the commands, Python and fsspec."""
import os
import re
import stat
import struct
import subprocess

import pytest

from fsspec_support import act_as_user, unprivileged_directory  # noqa: F401
from local_cluster import HLFS_BINARY
from test_python_copies import filesystem, select_file_systems  # noqa: F401

ACL_NAME = "system.posix_acl_access"


@pytest.fixture(autouse=True)
def restore_umask():
    previous_mask = os.umask(0o022)
    yield
    os.umask(previous_mask)


@pytest.fixture(params=["command", "fsspec"])
def put_tree(request, shared_cluster, filesystem):  # noqa: F811
    if request.param == "command":
        return lambda source, target: shared_cluster.run("put", "-r", source, target)
    return lambda source, target: filesystem.put(str(source), str(target), recursive=True)


def get_mode(module, path):
    return stat.S_IMODE(module.stat(path).st_mode)


def encode_acl(user_bits, group_bits, named_group_bits, mask_bits, other_bits):
    entries = [(1, 7), (2, user_bits), (4, group_bits), (8, named_group_bits), (16, mask_bits), (32, other_bits)]
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHI", tag, bits, 2005) for tag, bits in entries)


@pytest.mark.parametrize("mask", [0o077, 0o002])
def test_new_files_follow_the_umask(shared_cluster, filesystem, tmp_path, mask):  # noqa: F811
    os.umask(mask)
    client = filesystem.client
    shared_cluster.run("put", "-", tmp_path / "stream", input="data")
    client.write_bytes(tmp_path / "bytes", b"")
    client.open(tmp_path / "opened", "w").close()
    filesystem.pipe_file(f"{tmp_path}/piped", b"")
    with filesystem.transaction:
        filesystem.touch(f"{tmp_path}/committed")
    assert [stat.S_IMODE(status.st_mode) for status in client.listdir_stat(tmp_path).values()] == [0o666 & ~mask] * 5
    filesystem.makedirs(f"{tmp_path}/a/b/c")
    assert {get_mode(client, tmp_path / name) for name in ("a", "a/b", "a/b/c")} == {0o777 & ~mask}
    client.write_bytes(tmp_path / "explicit", b"", permissions=0o666)
    assert get_mode(client, tmp_path / "explicit") == 0o666


@pytest.mark.parametrize("pattern", ["", "/**/file"])
@pytest.mark.parametrize("method", ["copy", "get", "put"])
def test_fsspec_copy_adds_no_permission(filesystem, tmp_path, method, pattern):  # noqa: F811
    source, target = select_file_systems(filesystem, method)
    source.makedirs(f"{tmp_path}/source/private")
    source.pipe({f"{tmp_path}/source/{name}": b"data" for name in ("file", "private/file")})
    for name, mode in {"file": 0o666, "private": 0o700, "private/file": 0o600}.items():
        getattr(source, "client", os).chmod(tmp_path / "source" / name, mode)
    os.umask(0o027)
    getattr(filesystem, method)(f"{tmp_path}/source{pattern}", f"{tmp_path}/copy", recursive=True)
    modes = [get_mode(getattr(target, "client", os), tmp_path / "copy" / name)
             for name in ("file", "private", "private/file")]
    assert modes == [0o640, 0o700, 0o600]


@pytest.mark.parametrize("source_mode, expected_mode", [(0o644, 0o660), (0o600, 0o600)])
@pytest.mark.parametrize("method", ["copy", "get", "put"])
def test_fsspec_copy_keeps_the_metadata_of_a_replaced_file(filesystem, tmp_path,  # noqa: F811
                                                           method, source_mode, expected_mode):
    source, target = select_file_systems(filesystem, method)
    module, path = getattr(target, "client", os), f"{tmp_path}/target"
    source.pipe_file(f"{tmp_path}/source", b"new")
    getattr(source, "client", os).chmod(tmp_path / "source", source_mode)
    target.pipe_file(path, b"old")
    module.chown(path, 1234, 5678)
    module.chmod(path, 0o660)
    module.setxattr(path, "user.sample", b"1")
    getattr(filesystem, method)(f"{tmp_path}/source", path)
    status = module.stat(path)
    assert (stat.S_IMODE(status.st_mode), status.st_uid, status.st_gid) == (expected_mode, 1234, 5678)
    assert (target.cat_file(path), module.getxattr(path, "user.sample")) == (b"new", b"1")


@pytest.mark.parametrize("writer", ["transaction", "stream"])
def test_new_content_keeps_extended_attributes(shared_cluster, filesystem, tmp_path, writer):  # noqa: F811
    path = f"{tmp_path}/file"
    filesystem.pipe_file(path, b"old")
    filesystem.client.setxattr(path, "user.sample", b"1")
    if writer == "stream":
        shared_cluster.run("put", "-", path, input="new")
    else:
        with filesystem.transaction:
            filesystem.pipe_file(path, b"new")
    assert (filesystem.cat_file(path), filesystem.client.getxattr(path, "user.sample")) == (b"new", b"1")


@pytest.mark.parametrize("acl_bits, expected_mode", [
    ((7, 0, 7, 7, 0), 0o700), ((7, 5, 7, 7, 5), 0o755), ((0, 5, 5, 5, 5), 0o700), ((5, 5, 0, 5, 5), 0o750)])
def test_put_grants_nothing_that_an_acl_denies(filesystem, put_tree, tmp_path, acl_bits, expected_mode):  # noqa: F811
    (tmp_path / "source").mkdir()
    (tmp_path / "source/file").touch()
    for name in (".", "file"):
        os.setxattr(tmp_path / "source" / name, ACL_NAME, encode_acl(*acl_bits))
    put_tree(tmp_path / "source", tmp_path / "copy")
    assert [get_mode(filesystem.client, tmp_path / "copy" / name) for name in (".", "file")] == [expected_mode] * 2


@pytest.mark.parametrize("has_setgid_target", [False, True])
def test_put_gives_group_permissions_to_no_other_group(filesystem, put_tree, tmp_path, has_setgid_target):  # noqa: F811
    (tmp_path / "source/nested").mkdir(parents=True)
    for name, size in (("small", 1), ("large", 5 << 20)):
        (tmp_path / "source/nested" / name).write_bytes(b"x" * size)
    names = [".", "nested", "nested/small", "nested/large"]
    for name in names:
        os.chown(tmp_path / "source" / name, -1, 3000)
        os.chmod(tmp_path / "source" / name, 0o750)
    if has_setgid_target:
        filesystem.client.chown(tmp_path, -1, 4000)
        filesystem.client.chmod(tmp_path, 0o2775)
    put_tree(tmp_path / "source", tmp_path / "copy")
    statuses = [filesystem.client.stat(tmp_path / "copy" / name) for name in names]
    group_id, directory_mode = (4000, 0o2750) if has_setgid_target else (3000, 0o750)
    assert [stat.S_IMODE(status.st_mode) for status in statuses] == [directory_mode] * 2 + [0o750] * 2
    assert {status.st_gid for status in statuses} == {group_id}


def test_user_outside_the_group_drops_its_permissions(filesystem, unprivileged_directory, tmp_path):  # noqa: F811
    path = unprivileged_directory / "file"
    path.touch(0o640)
    os.chown(path, 2000, 3000)
    with act_as_user(2000):
        filesystem.put(str(path), f"{tmp_path}/copy")
    assert get_mode(filesystem.client, tmp_path / "copy") == 0o600


@pytest.mark.parametrize("size", [1, 5 << 20])
def test_get_synchronizes_a_file_before_it_replaces_one(shared_cluster, filesystem, tmp_path, size):  # noqa: F811
    filesystem.pipe_file(f"{tmp_path}/file", b"x" * size)
    (tmp_path / "file").write_text("old")
    tracer = ["strace", "--follow-forks", "--output", tmp_path / "trace", "--trace=fsync,/^rename"]
    subprocess.run([*tracer, HLFS_BINARY, "--config", shared_cluster.client_config, "get", tmp_path / "file", tmp_path],
                   check=True, timeout=120)
    assert re.findall(r"(fsync|rename)\w*\(", (tmp_path / "trace").read_text()) == ["fsync", "rename", "fsync"]
