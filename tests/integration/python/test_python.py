"""The Python package, and through it the blocking library and path resolution."""
import concurrent.futures
import contextlib
import errno
import fcntl
import importlib
import io
import multiprocessing
import os
import pathlib
import pickle
import random
import subprocess
import sys
import unittest.mock

import fsspec
import numpy
import pytest

from background_calls import repeat_in_background
from known_issues import expect_failure
from local_cluster import import_hlfs
from mount_support import expect_errno

hlfs = import_hlfs()
importlib.import_module("hlfs.filesystem")


@pytest.fixture(scope="module")
def client(shared_cluster):
    with hlfs.Client(shared_cluster.client_config) as connected_client:
        yield connected_client


@pytest.fixture
def directory(client, request):
    path = "/" + request.node.name.replace("[", "_").replace("]", "")
    client.mkdir(path)
    return path


@pytest.fixture
def filesystem(shared_cluster):
    return fsspec.filesystem("hlfs", config=str(shared_cluster.client_config))


def run_path_operation(module, open_file, name, first_path, second_path):
    """Returns a result that is comparable between hlfs.Client and os."""
    try:
        if name in ("stat", "lstat"):
            return getattr(module, name)(first_path).st_mode >> 12
        if name == "listdir":
            return sorted(module.listdir(first_path))
        if name == "symlink":
            return module.symlink(first_path.split("/root/")[1], second_path)
        if name in ("rename", "link"):
            return getattr(module, name)(first_path, second_path)
        if name.endswith("b"):
            with open_file(first_path, name) as file:
                return file.read() if name == "rb" else file.write(b"x")
        return getattr(module, name)(first_path)
    except OSError as error:
        return type(error), errno.errorcode[error.errno]


@pytest.mark.parametrize("seed", range(4))
def test_paths_resolve_as_on_linux(client, directory, tmp_path, seed):
    generator = random.Random(seed)
    operations = "stat lstat listdir mkdir mkdir rmdir unlink readlink symlink link rename rb wb ab xb".split()
    client.mkdir(f"{directory}/root")
    (tmp_path / "root").mkdir()

    def generate_path():
        names = generator.choices(["a", "b", "c", "d"], k=generator.choice([1, 1, 2, 2, 3]))
        return "/root/" + "/".join(names) + generator.choice([""] * 12 + ["/", "//", "/.", "/./a"])

    for step in range(1500):
        name, paths = generator.choice(operations), (generate_path(), generate_path())
        expected = run_path_operation(os, open, name, *(f"{tmp_path}{path}" for path in paths))
        actual = run_path_operation(client, client.open, name, *(f"{directory}{path}" for path in paths))
        # For a file with a trailing slash and a target that is its ancestor, the error depends on the kernel's version.
        if name == "rename" and (actual, expected) == ((NotADirectoryError, "ENOTDIR"), (OSError, "ENOTEMPTY")):
            assert any(path.endswith("/") for path in paths)
            continue
        assert actual == expected, f"step {step}: {name}{paths}"


def test_dot_dot_follows_the_real_parent(client, directory):
    client.makedirs(f"{directory}/a/b")
    client.symlink(f"{directory}/a/b", f"{directory}/link")
    assert client.listdir(f"{directory}/link/..") == ["b"]
    client.rename(f"{directory}/a/b", f"{directory}/b")
    assert client.stat(f"{directory}/b/..").st_ino == client.stat(directory).st_ino
    assert client.stat("/../..").st_ino == 1


def test_errors_are_oserror_subclasses(client, directory):
    client.makedirs(f"{directory}/full/child")
    client.write_bytes(f"{directory}/file", b"data")
    client.symlink("loop", f"{directory}/loop")
    with pytest.raises(FileNotFoundError) as missing:
        client.rename(f"{directory}/missing", f"{directory}/new")
    assert (missing.value.filename, missing.value.filename2) == (f"{directory}/missing", f"{directory}/new")
    for function, names, expected_errno in [
        (client.rename, ["file", "full"], errno.EISDIR),
        (client.rename, ["full", "file"], errno.ENOTDIR),
        (client.rename, ["full", "full/child/inner"], errno.EINVAL),
        (client.rename, ["file", "new/"], errno.ENOTDIR),
        (client.link, ["full", "new"], errno.EPERM),
        (client.link, ["file", "loop"], errno.EEXIST),
        (client.rmdir, ["full"], errno.ENOTEMPTY),
        (client.stat, ["loop"], errno.ELOOP),
        (client.mkdir, ["x" * 256], errno.ENAMETOOLONG),
    ]:
        with pytest.raises(OSError) as failure:
            function(*(f"{directory}/{name}" for name in names))
        assert failure.value.errno == expected_errno, names
    for mode, options in [("rw", {}), ("wb", {"encoding": "utf-8"}), ("w", {"newline": "x"})]:
        with pytest.raises(ValueError):
            client.open(f"{directory}/file", mode, **options)
    assert client.read_bytes(f"{directory}/file") == b"data"


def test_negative_size_is_invalid(client, directory):
    client.write_bytes(f"{directory}/file", b"data")
    expect_errno(errno.EINVAL, client.truncate, f"{directory}/file", -1)


@pytest.mark.exclusive_processors
def test_unreachable_cluster_is_named(start_cluster):
    cluster = start_cluster(3)
    with hlfs.Client(cluster.client_config, timeout=0.5) as short_client:
        cluster.stop()
        with pytest.raises(OSError) as failure:
            short_client.exists("/file")
        assert failure.value.errno in (errno.EHOSTUNREACH, errno.EIO)
    with pytest.raises(OSError, match="unreachable"):
        hlfs.Client(cluster.client_config)


def test_names_attributes_and_xattrs(client, directory):
    path = directory.encode() + b"/\xff"
    client.write_bytes(path, bytearray(b"data"), permissions=0o600)
    assert client.listdir(directory.encode()) == [b"\xff"]
    assert client.listdir(pathlib.PurePosixPath(directory)) == ["\udcff"]
    client.chown(path, 7, -1)
    client.truncate(path, 2)
    client.utime(path, ns=(1, 1_234_567_890_123_456_789))
    status = client.listdir_stat(directory)["\udcff"]
    assert (status.st_mode, status.st_uid, status.st_size) == (0o100600, 7, 2)
    assert status.st_mtime_ns == 1_234_567_890_123_456_789
    client.setxattr(path, "user.sum", b"\0\1")
    assert (client.listxattr(path), client.getxattr(path, "user.sum")) == (["user.sum"], b"\0\1")
    client.removexattr(path, "user.sum")
    assert client.listxattr(path) == []
    usage = client.get_space_usage()
    assert 0 < usage.available_bytes <= usage.total_bytes


def test_setgid_directory_passes_on_its_group(client, directory):
    client.chown(directory, -1, 4321)
    client.chmod(directory, 0o2775)
    client.mkdir(f"{directory}/child")
    client.write_bytes(f"{directory}/child/file", b"")
    assert client.stat(f"{directory}/child").st_mode == 0o42755
    assert client.stat(f"{directory}/child/file").st_gid == 4321


def test_file_objects(client, directory):
    path, data = f"{directory}/file", random.randbytes(41 << 20)
    with client.open(path, "w+b") as file:
        for offset in range(0, len(data), 100_000):
            file.write(data[offset:offset + 100_000])
        assert file.seek(-5, os.SEEK_END) == len(data) - 5
        assert file.read() == data[-5:]
    with client.open(path, "rb") as file:
        assert b"".join(iter(lambda: file.read(70_000), b"")) == data
    assert client.read_bytes(path) == data
    for mode in "wa":
        with client.open(path, mode, encoding="utf-8") as file:
            file.write(f"{mode}é\n")
    with client.open(path, encoding="utf-8") as file:
        assert list(file) == ["wé\n", "aé\n"]
        with pytest.raises(io.UnsupportedOperation):
            file.write("x")


def increment_counter(client, path):
    for _ in range(20):
        # close() must flush before it releases the lock.
        with hlfs.file.QueuedFile(client.open(path, "r+b").detach()) as file:
            file.flock(fcntl.LOCK_EX)
            value = int(file.read())
            file.seek(0)
            file.write(b"%d" % (value + 1))


def test_flock_excludes_threads_and_forked_processes(client, directory):
    path = f"{directory}/counter"
    client.write_bytes(path, b"0")
    context = multiprocessing.get_context("fork")
    processes = [context.Process(target=increment_counter, args=(client, path)) for _ in range(2)]
    for process in processes:
        process.start()
    with concurrent.futures.ThreadPoolExecutor() as pool:
        list(pool.map(increment_counter, [client, client, pickle.loads(pickle.dumps(client))], [path] * 3))
    for process in processes:
        process.join()
    assert client.read_bytes(path) == b"100"


def test_error_of_a_file_method_has_the_filename(client, directory):
    with client.open(f"{directory}/file", "wb") as file, pytest.raises(OSError) as error:
        file.seek(1, os.SEEK_DATA)
    assert (error.value.errno, error.value.filename) == (errno.ENXIO, f"{directory}/file")


def test_fsspec_operations(filesystem, directory, tmp_path):
    filesystem.mkdir(f"{directory}/a/b")
    filesystem.pipe({f"{directory}/a/b/one.txt": b"0123456789", f"{directory}/a/two.txt": b"2"})
    with fsspec.open(f"hlfs://{directory}/a/text.gz", "wt", compression="infer", **filesystem.storage_options) as file:
        file.write("text")
    assert filesystem.cat_file(f"{directory}/a/text.gz", 0, 2) == b"\x1f\x8b"
    assert filesystem.cat_file(f"{directory}/a/b/one.txt", -4, -1) == b"678"
    assert filesystem.glob(f"{directory}/**.txt") == [f"{directory}/a/b/one.txt", f"{directory}/a/two.txt"]
    file_id = filesystem.info(f"{directory}/a/two.txt")["ino"]
    filesystem.mv(f"{directory}/a", f"{directory}/moved")
    assert filesystem.info(f"{directory}/moved/two.txt")["ino"] == file_id
    filesystem.copy(f"{directory}/moved", f"{directory}/copy", recursive=True)
    filesystem.get(f"{directory}/copy", str(tmp_path / "local"), recursive=True)
    filesystem.put(str(tmp_path / "local"), f"{directory}/uploaded", recursive=True)
    assert filesystem.cat(f"{directory}/uploaded/b/one.txt") == b"0123456789"

    filesystem.symlink(directory, f"{directory}/uploaded/loop")
    assert len(filesystem.find(f"{directory}/uploaded")) == 4
    filesystem.rm([f"{directory}/uploaded", f"{directory}/c*"], recursive=True)
    assert pickle.loads(pickle.dumps(filesystem)).ls(directory) == [f"{directory}/moved"]


FSSPEC_OPERATIONS = {
    "read_block": lambda filesystem, root: filesystem.read_block(f"{root}/file", 1, 3, delimiter=b"\n"),
    "tail": lambda filesystem, root: (filesystem.tail(f"{root}/file", 3), filesystem.tail(f"{root}/file", 300)),
    "size": lambda filesystem, root: [filesystem.open(f"{root}/file", mode).size for mode in ("rb", "r+b", "ab")],
    "pickle": lambda filesystem, root: pickle.loads(pickle.dumps(filesystem.open(f"{root}/file"))).read(),
    "blockcache": lambda filesystem, root: fsspec.filesystem("blockcache", fs=filesystem).open(f"{root}/file").read(),
    "islink": lambda filesystem, root: [filesystem.islink(f"{root}/{name}") for name in ("file", "dangling", "none")],
    "lexists": lambda filesystem, root: [filesystem.lexists(f"{root}/{name}") for name in ("dangling", "file/none")],
    "created": lambda filesystem, root: type(filesystem.created(f"{root}/file")),
    "chmod": lambda filesystem, root: filesystem.chmod(f"{root}/file", 0) or filesystem.info(f"{root}/file")["mode"],
    "mv": lambda filesystem, root: filesystem.mv(f"{root}/file", f"{root}/new") or filesystem.cat(f"{root}/new"),
}


@pytest.mark.parametrize("name", FSSPEC_OPERATIONS)
def test_fsspec_operation_matches_local_file_system(filesystem, directory, tmp_path, name):
    results = []
    for compared_filesystem, root in ((filesystem, directory), (fsspec.filesystem("file"), str(tmp_path))):
        compared_filesystem.pipe_file(f"{root}/file", b"ab\ncd\nef")
        compared_filesystem.symlink(f"{root}/none", f"{root}/dangling")
        results.append(FSSPEC_OPERATIONS[name](compared_filesystem, root))
    assert results[0] == results[1]


def test_fsspec_exclusive_write_in_transaction_never_overwrites(filesystem, client, directory):
    with pytest.raises(FileExistsError), filesystem.transaction:
        filesystem.pipe_file(f"{directory}/file", b"second", mode="create")
        filesystem.pipe_file(f"{directory}/discarded", b"data")
        client.write_bytes(f"{directory}/file", b"first")
    filesystem.pipe_file(f"{directory}/later", b"data")
    with pytest.raises(FileExistsError), filesystem.transaction:
        filesystem.pipe_file(f"{directory}/discarded", b"data")
        filesystem.pipe_file(f"{directory}/file", b"third", mode="create")
    with pytest.raises(ValueError):
        filesystem.pipe_file(f"{directory}/file", b"fourth", mode="xb")
    assert filesystem.cat(filesystem.ls(directory)) == {f"{directory}/file": b"first", f"{directory}/later": b"data"}


def test_fsspec_transaction_publishes_only_on_success(filesystem, directory):
    with pytest.raises(KeyError), filesystem.transaction:
        filesystem.pipe_file(f"{directory}/discarded", b"data")
        raise KeyError
    with filesystem.transaction:
        filesystem.pipe_file(f"{directory}/committed", b"data")
        assert not filesystem.exists(f"{directory}/committed")
    assert filesystem.cat(f"{directory}/*") == {f"{directory}/committed": b"data"}
    assert len(filesystem.ls(directory)) == 1


def test_temporary_path_is_on_the_server_of_the_final_path(client, directory, shared_cluster):
    for index in range(10):
        final_path = f"{directory}/result{index}.bam"
        temporary_path = hlfs.make_temporary_path(pathlib.Path(final_path))
        assert temporary_path.startswith(f"{directory}/.result{index}.bam.")
        assert temporary_path != hlfs.make_temporary_path(final_path)
        client.write_bytes(temporary_path, b"data")
        client.rename(temporary_path, final_path)
        assert shared_cluster.run_json("info", final_path)["hop_count"] == 0
    assert hlfs.make_temporary_path(b"\xff")[:3] == b".\xff."


@pytest.mark.parametrize("mode, buffering", [("w", -1), ("ab", -1), ("w+b", -1), ("wb", 0)])
def test_flushed_data_survives_an_exit_without_destructors(client, directory, mode, buffering):
    def write_and_exit():
        file = client.open(f"{directory}/file", mode, buffering)
        file.write(b"data" if "b" in mode else "data")
        file.flush()
        os._exit(0)

    process = multiprocessing.get_context("fork").Process(target=write_and_exit)
    process.start()
    process.join()
    assert client.read_bytes(f"{directory}/file") == b"data"


def test_invalid_argument_of_open_keeps_the_content(client, filesystem, directory):
    path = f"{directory}/file"
    client.write_bytes(path, b"old")
    for open_file, options in [(client.open, {"buffering": 1e6}), (client.open, {"buffering": 1 << 70}),
                               (filesystem.open, {"compression": "none"}), (filesystem.open, {"encoding": "none"})]:
        with pytest.raises((TypeError, ValueError, LookupError, OverflowError)):
            open_file(path, "w", **options)
        assert client.read_bytes(path) == b"old", options


def test_makedirs_succeeds_for_one_caller(client, directory):
    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        for index in range(20):
            futures = [executor.submit(client.makedirs, f"{directory}/{index}/run") for _ in range(4)]
            errors = [future.exception() for future in futures]
            assert [type(error) for error in errors if error] == [FileExistsError] * 3


def test_numpy_saves_and_loads(client, filesystem, directory):
    for open_file in (client.open, filesystem.open):
        with open_file(f"{directory}/array", "wb") as file:
            numpy.save(file, numpy.arange(3))
        with open_file(f"{directory}/array", "rb") as file:
            assert numpy.load(file).tolist() == [0, 1, 2]


def test_fsspec_mv_refuses_sources_with_one_target(filesystem, directory):
    contents = {f"{directory}/runs/{index}/counts": b"%d" % index for index in range(3)}
    for path in [*contents, f"{directory}/archive/counts"]:
        filesystem.makedirs(os.path.dirname(path))
    filesystem.pipe(contents)
    for sources, targets in [(f"{directory}/runs/*/counts", f"{directory}/archive/"),
                             (list(contents), [f"{directory}/archive"] * 3)]:
        with pytest.raises(FileExistsError):
            filesystem.mv(sources, targets)
    assert filesystem.cat(filesystem.find(directory)) == contents


def test_fsspec_existing_name_is_no_pattern(filesystem, directory, tmp_path):
    path = f"{directory}/sample[1]"
    filesystem.pipe({path: b"own", f"{directory}/sample1": b"other"})
    filesystem.copy(path, f"{directory}/copy")
    filesystem.get(path, str(tmp_path / "copy"))
    assert filesystem.cat(path) == filesystem.cat(f"{directory}/copy") == (tmp_path / "copy").read_bytes() == b"own"
    assert path in filesystem.expand_path(f"{directory}/s*", recursive=True)


def test_fsspec_pairs_lists_of_paths_in_their_order(filesystem, directory, tmp_path):
    for name in "ba":
        (tmp_path / name).write_text(name)
    filesystem.put([str(tmp_path / name) for name in "ba"], [f"{directory}/{name}" for name in "ba"])
    assert filesystem.cat(f"{directory}/a") == b"a"
    filesystem.copy([f"{directory}/{name}" for name in "ba"], [f"{directory}/{name}.copy" for name in "ba"])
    assert filesystem.cat(f"{directory}/a.copy") == b"a"
    filesystem.get([f"{directory}/{name}" for name in "ba"], [f"{tmp_path}/{name}.copy" for name in "ba"])
    assert (tmp_path / "a.copy").read_text() == "a"
    filesystem.mv([f"{directory}/{name}" for name in "ba"], [f"{directory}/{name}.moved" for name in "ba"])
    assert filesystem.cat(f"{directory}/a.moved") == b"a"


def test_fsspec_find_is_complete_beside_a_changing_symlink(filesystem, client, directory):
    def create_and_remove_symlink(_index):
        client.symlink("file", f"{directory}/lock")
        client.unlink(f"{directory}/lock")

    filesystem.touch(f"{directory}/file")
    with repeat_in_background(create_and_remove_symlink):
        for _ in range(500):
            assert f"{directory}/file" in filesystem.find(directory)


def test_fsspec_transaction_covers_every_write(filesystem, directory):
    contents = {f"{directory}/{name}": name.encode() for name in ("source", "copied", "touched")}
    filesystem.pipe(contents)
    with pytest.raises(ValueError, match="transaction"), filesystem.transaction:
        filesystem.copy(f"{directory}/source", f"{directory}/copied")
        filesystem.touch(f"{directory}/touched")
        filesystem.open(f"{directory}/source", "r+b")
    assert filesystem.cat(filesystem.ls(directory)) == contents
    with filesystem.transaction:
        unclosed_file = filesystem.open(f"{directory}/text.gz", "w", compression="infer")
        unclosed_file.write("text")
    assert filesystem.open(f"{directory}/text.gz", "r", compression="infer").read() == "text"


def test_fsspec_resolves_a_snapshot_within_its_timeout(start_cluster):
    cluster = start_cluster(1)
    cluster.run("snapshot", "create", "daily")
    with unittest.mock.patch("hlfs.filesystem.Client", wraps=hlfs.Client) as client_type:
        fsspec.filesystem("hlfs", config=str(cluster.client_config), timeout=77, snapshot="daily")
    assert [call.kwargs.get("timeout") for call in client_type.call_args_list] == [77, 77]


def test_fsspec_reports_every_error_of_an_outage(start_cluster):
    cluster = start_cluster(3)
    filesystem = fsspec.filesystem("hlfs", config=str(cluster.client_config), timeout=5)
    filesystem.pipe("/result", b"old")
    compressed_file = filesystem.open("/file.gz", "wb", compression="gzip")
    filesystem.start_transaction()
    failed_file = filesystem.open("/result", "wb")
    cluster.stop()
    for file in (compressed_file, failed_file):
        file.write(b"new")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        futures = list(map(executor.submit, [compressed_file.close, failed_file.close, lambda: filesystem.du("/")]))
    assert [isinstance(future.exception(), OSError) for future in futures] == [True] * 3
    cluster.start()
    with pytest.raises(OSError):
        filesystem.end_transaction()
    assert hlfs.Client(cluster.client_config).read_bytes("/result") == b"old"


def test_unbuffered_append_raises_its_own_error(start_cluster):
    cluster = start_cluster(1)
    file = hlfs.Client(cluster.client_config, timeout=5).open("/log", "ab", buffering=0)
    cluster.stop()
    with pytest.raises(OSError):
        file.write(b"record")
    with pytest.raises(OSError):
        file.close()


def test_unbuffered_append_succeeds_after_a_failed_one(client, directory):
    path = f"{directory}/log"
    file = client.open(path, "ab", buffering=0)
    try:
        client.truncate(path, 2**63 - 1)
        expect_errno(errno.EFBIG, file.write, b"refused")
        client.truncate(path, 0)
        with expect_failure("unbuffered-append-repeats-error", errno.EFBIG):
            file.write(b"record")
    finally:
        with contextlib.suppress(OSError):  # close() raises the stored error.
            file.close()
    assert client.read_bytes(path) == b"record"


def test_fsspec_find_raises_the_error_of_a_subdirectory(filesystem, directory, monkeypatch):
    def list_directory(path, list_reachable_directory=filesystem.client.listdir_stat):
        if path != directory:
            raise OSError(errno.EHOSTUNREACH, "injected")
        return list_reachable_directory(path)

    filesystem.makedirs(f"{directory}/nested")
    monkeypatch.setattr(filesystem.client, "listdir_stat", list_directory)
    expect_errno(errno.EHOSTUNREACH, filesystem.find, directory)


def test_fsspec_pipe_works_after_the_main_thread(shared_cluster, client, directory):
    program = """import atexit, sys, hlfs.filesystem
atexit.register(hlfs.filesystem.HlfsFileSystem(sys.argv[1]).pipe, {sys.argv[2]: b"data"})"""
    subprocess.run([sys.executable, "-B", "-c", program, shared_cluster.client_config, f"{directory}/file"],
                   env={"PYTHONPATH": pathlib.Path(hlfs.__file__).parents[1]}, check=True)
    assert client.read_bytes(f"{directory}/file") == b"data"


def test_threads_share_the_position_of_an_unbuffered_file(client, directory):
    records = [b"%08d" % index for index in range(2000)]
    with client.open(f"{directory}/file", "w+b", buffering=0) as file, concurrent.futures.ThreadPoolExecutor(8) as pool:
        list(pool.map(file.write, records))
        file.seek(0)
        assert sorted(pool.map(file.read, [8] * len(records))) == records


@pytest.mark.parametrize("own_data", [b"", b"request"])
def test_append_position_precedes_the_appends_of_others(client, directory, own_data):
    client.write_bytes(f"{directory}/file", b"old")
    with client.open(f"{directory}/file", "a+b", buffering=0) as file:
        file.write(own_data)
        file.fsync()
        with pickle.loads(pickle.dumps(client)).open(f"{directory}/file", "ab") as other_file:
            other_file.write(b"reply")
        assert (file.tell(), file.read()) == (3 + len(own_data), b"reply")


def test_existing_target_precedes_a_cycle_without_replacement(client, directory):
    client.makedirs(f"{directory}/a/b")
    with pytest.raises(FileExistsError):
        client.rename(f"{directory}/a", f"{directory}/a/b", replace=False)


def test_fsspec_blockcache_closes_its_file(filesystem, directory):
    filesystem.pipe_file(f"{directory}/file", b"data")
    with fsspec.filesystem("blockcache", fs=filesystem).open(f"{directory}/file") as file:
        assert file.read() == b"data"
    assert file.closed


@pytest.mark.parametrize("config", [None, "client.conf"])
def test_fsspec_instance_follows_the_current_configuration(shared_cluster, start_cluster, directory, monkeypatch,
                                                           config):
    for cluster, has_directory in ((shared_cluster, True), (start_cluster(1), False)):
        monkeypatch.setenv("HLFS_CONFIG", str(cluster.client_config))
        monkeypatch.chdir(cluster.directory)
        assert fsspec.filesystem("hlfs", config=config).exists(directory) == has_directory


@pytest.mark.parametrize("mode, expected_mode", [(0o6755, 0o755), (0o2644, 0o2644)])
def test_chown_clears_privileges(client, directory, mode, expected_mode):
    client.write_bytes(f"{directory}/file", b"", permissions=mode)
    client.chown(f"{directory}/file", 7, -1)
    assert client.stat(f"{directory}/file").st_mode & 0o7777 == expected_mode


def test_fsspec_transaction_refuses_calls_that_would_precede_its_writes(filesystem, directory):
    source, staged, published = (f"{directory}/{name}" for name in ("source", "staged", "published"))
    contents = {source: b"new", staged: b"old"}
    filesystem.pipe(contents)
    for function, *arguments in [(filesystem.mv, staged, published), (filesystem.copy, staged, published),
                                 (filesystem.link, staged, published), (filesystem.mv, source, staged),
                                 (filesystem.rm, source), (filesystem.rm, directory, True)]:
        with pytest.raises(ValueError, match="transaction"), filesystem.transaction:
            filesystem.copy(source, staged)
            function(*arguments)
        assert filesystem.cat(filesystem.ls(directory)) == contents
    with filesystem.transaction:
        filesystem.pipe(published, b"data")
        filesystem.touch(published, truncate=False)
    assert filesystem.cat(published) == b"data"


def test_fsspec_put_and_open_use_the_named_files(filesystem, directory, tmp_path):
    names = ("sample[1]", "sample1", "s*", "s!")
    for name in names:
        (tmp_path / name).write_text(name)
    filesystem.put(*(tuple(f"{root}/{name}" for name in names) for root in (tmp_path, directory)))
    for name in names:
        with fsspec.open(f"hlfs://{directory}/{name}", "r", **filesystem.storage_options) as file:
            assert file.read() == name


def test_fsspec_recursive_copy_refuses_a_missing_source(filesystem, directory, tmp_path):
    (tmp_path / "one").mkdir()
    (tmp_path / "one/file").touch()
    with pytest.raises(FileNotFoundError):
        filesystem.put([f"{tmp_path}/one", f"{tmp_path}/missing"], [f"{directory}/x", f"{directory}/y"], recursive=True)
    assert filesystem.ls(directory) == []


@pytest.mark.parametrize("start_method", ["fork", "forkserver"])
@pytest.mark.parametrize("opens_at_import", [False, True])
def test_worker_exit_sends_unbuffered_writes(shared_cluster, client, directory, tmp_path, start_method,
                                             opens_at_import):
    (tmp_path / "main.py").write_text(f"""
import multiprocessing, sys
sys.path.insert(0, {os.path.dirname(hlfs.__path__[0])!r})
import hlfs

def open_log():
    client = hlfs.Client({str(shared_cluster.client_config)!r})
    return hlfs.file.QueuedFile(client.open("{directory}/log", "wb").detach())

log_file = open_log() if {opens_at_import} and __name__ != "__main__" else None

def write_record():
    global log_file
    log_file = log_file or open_log()
    log_file.write(b"record")

if __name__ == "__main__":
    multiprocessing.get_context({start_method!r}).Process(target=write_record).start()
""")
    result = subprocess.run([sys.executable, tmp_path / "main.py"], capture_output=True, timeout=120, check=True)
    assert (result.stderr, client.read_bytes(f"{directory}/log")) == (b"", b"record")


@pytest.mark.parametrize("mode", ["r", "rt", "r+", "w", "w+", "a"])
def test_text_file_has_the_mode_of_the_built_in_open(client, directory, tmp_path, mode):
    client.write_bytes(f"{directory}/file", b"")
    (tmp_path / "file").touch()
    with client.open(f"{directory}/file", mode) as file, open(tmp_path / "file", mode) as local_file:
        assert file.mode == local_file.mode
