"""`hlfs mv`, `put -r` and `get -r` of a symlink onto a regular file, which it may name."""
import concurrent.futures
import contextlib
import itertools
import os
import re
import subprocess
import time

import pytest

from known_issues import expect_failure
from local_cluster import pause_processes, wait_until
from test_sync_removals import mount_directory  # noqa: F401

# The text of the symlink work/file, and whether GNU mv refuses to move it to data/file.
SYMLINK_CASES = [("../data/file", True), ("../alias/file", True), ("chain", True), ("../data/other", False),
                 ("missing", False), ("file", False), ("../data", False)]


def create_symlink_tree(root, link_text):
    for name in ("data", "work"):
        (root / name).mkdir(parents=True)
    for name in ("file", "other"):
        (root / "data" / name).write_text("content")
    (root / "alias").symlink_to("data")
    (root / "work/chain").symlink_to("../data/file")
    (root / "work/file").symlink_to(link_text)


@pytest.mark.parametrize("link_text, is_refused", SYMLINK_CASES)
@pytest.mark.parametrize("command", ["coreutils", "mv", "put", "get"])
def test_symlink_does_not_replace_its_target(mounted_cluster, directories, command, link_text, is_refused):
    root = directories[0]
    create_symlink_tree(root, link_text)
    source = f"{root}/work/file" if command == "put" else f"/{root.name}/work/file"
    target = f"{root}/data" if command == "get" else f"/{root.name}/data"
    if command == "coreutils":
        result = subprocess.run(["mv", "work/file", "data"], cwd=root, capture_output=True, text=True, timeout=120)
        assert (result.returncode, (directories[1] / "data/file").is_symlink()) == (int(is_refused), not is_refused)
        return
    arguments = [command, *([] if command == "mv" else ["-r"]), source, target]
    result = mounted_cluster.run(*arguments, check=False)
    assert (result.returncode, "--force" in result.stderr) == (1, True)
    assert {path.name: path.is_symlink() for path in (directories[1] / "data").iterdir()} == {
        "file": False, "other": False}
    mounted_cluster.run(*arguments, "--force")
    assert os.readlink(directories[1] / "data/file") == link_text


@pytest.mark.parametrize("link_text", ["../data/file", "../data/link", "../file"])
def test_moved_symlink_replaces_no_hard_link(mounted_cluster, directories, link_text):
    root = directories[0]
    create_symlink_tree(root, link_text)
    for name in ("data/link", "file"):
        os.link(root / "data/file", root / name)
    result = mounted_cluster.run("mv", f"/{root.name}/work/file", f"/{root.name}/data", check=False)
    assert (result.returncode, (directories[1] / "data/file").lstat().st_nlink) == (1, 3)


def test_moved_symlink_replaces_a_symlink(mounted_cluster, directories):
    root = directories[0]
    create_symlink_tree(root, "missing")
    mounted_cluster.run("mv", f"/{root.name}/work/file", f"/{root.name}/work/chain")
    assert os.readlink(root / "work/chain") == "missing"


def test_put_of_an_absolute_symlink_replaces_only_a_copy_of_its_target(mounted_cluster, directories):
    root = directories[0]
    create_symlink_tree(root, root / "data/file")
    mounted_cluster.run("put", root / "work/file", f"/{root.name}/copy")
    mounted_cluster.run("put", "-r", "--force", root / "work/file", f"/{root.name}/copy")
    assert mounted_cluster.run("put", "-r", f"{root}/work/.", f"/{root.name}/data", check=False).returncode == 1
    assert (directories[1] / "copy").is_symlink() and (directories[1] / "copy").read_text() == "content"


def test_put_of_absolute_symlinks_keeps_hard_linked_targets(mounted_cluster, directories, tmp_path):
    root = directories[0]
    (root / "first").write_text("content")
    os.link(root / "first", root / "second")
    for name in ("first", "second"):
        (tmp_path / name).symlink_to(root / name)
    assert mounted_cluster.run("put", "-r", f"{tmp_path}/.", f"/{root.name}", check=False).returncode == 1
    assert [path.read_text() for path in directories[1].iterdir()] == ["content"] * 2


def test_put_exchanges_the_names_of_a_file_and_its_symlink(mounted_cluster, directories, tmp_path):
    root = directories[0]
    for index in range(20):
        for directory, file_suffix, link_suffix in [(root, "old", "new"), (tmp_path, "new", "old")]:
            (directory / f"{index}.{file_suffix}").write_text(file_suffix)
            (directory / f"{index}.{link_suffix}").symlink_to(f"{index}.{file_suffix}")
    mounted_cluster.run("put", "-r", "--force", f"{tmp_path}/.", f"/{root.name}")
    assert [path.read_text() for path in directories[1].iterdir()] == ["new"] * 40


def test_mv_of_a_directory_does_not_wait_for_its_holders(start_cluster):
    def has_first_shard(name):
        (root / name).touch()
        shard = cluster.run_json("info", f"/{name}")["hashed_shard"]
        (root / name).unlink()
        return shard == 0

    cluster = start_cluster(6, 1, shards_per_server=1, voter_count=3)
    cluster.wait_until_healthy()
    root = cluster.get_mount(0)
    source, target = itertools.islice(filter(has_first_shard, map(str, range(400))), 2)
    (root / source).mkdir()
    for index in range(100):
        (root / source / str(index)).touch()
    with pause_processes(cluster.get_server_pid(3), cluster.get_server_pid(4)):
        cluster.run("mv", f"/{source}", f"/{target}", timeout=60)
    assert os.listdir(root) == [target]


def test_put_of_a_symlink_is_refused_beside_changes_of_its_target(mounted_cluster, directories, tmp_path):
    root = directories[0]
    (root / "file").write_text("content")
    (tmp_path / "file").symlink_to(root / "file")
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        for _ in range(10):
            command = executor.submit(mounted_cluster.run, "put", "-r", tmp_path / "file", f"/{root.name}", check=False)
            while not command.done():
                (directories[1] / "file").chmod(0o644)
            assert command.result().returncode == 1
    assert (root / "file").read_text() == "content"


@pytest.mark.parametrize("names", [("latest", "result"), ("result", "latest")])
def test_put_of_a_symlink_chain_keeps_its_file(mounted_cluster, directories, tmp_path, names):
    root = directories[0]
    (root / "result").write_text("content")
    (root / "latest").symlink_to("result")
    for name in names:
        (tmp_path / name).symlink_to(root / "latest")
    sources = [tmp_path / name for name in names]
    assert mounted_cluster.run("put", "-r", "--jobs", 1, *sources, f"/{root.name}", check=False).returncode == 1
    assert (root / "result").read_text() == "content"


def test_put_replaces_a_hard_link_with_a_symlink_to_another_name(mounted_cluster, directories, tmp_path):
    root = directories[0]
    (root / "reference").write_text("content")
    os.link(root / "reference", root / "input")
    (tmp_path / "input").symlink_to(root / "reference")
    mounted_cluster.run("put", "-r", "--force", tmp_path / "input", f"/{root.name}")
    assert (root / "input").is_symlink() and (root / "input").read_text() == "content"


def test_put_keeps_the_file_behind_a_symlink_that_it_redirects(mounted_cluster, directories, tmp_path):
    root = directories[0]
    for directory, version in [(root, "v1"), (tmp_path, "v2")]:
        (directory / "v1").mkdir()
        (directory / "current").symlink_to(version)
    (root / "v1/file").write_text("content")
    (tmp_path / "v1/file").symlink_to(root / "current/file")
    mounted_cluster.run("put", "-r", "--jobs", 1, tmp_path / "v1", tmp_path / "current", f"/{root.name}", check=False)
    assert not (root / "v1/file").is_symlink()


def test_put_exchanges_the_names_of_a_file_and_its_absolute_symlink(mounted_cluster, directories, tmp_path):
    root = directories[0]
    for index in range(20):
        for directory, file_suffix, link_suffix in [(root, "old", "new"), (tmp_path, "new", "old")]:
            (directory / f"{index}.{file_suffix}").write_text(file_suffix)
            (directory / f"{index}.{link_suffix}").symlink_to(root / f"{index}.{file_suffix}")
    mounted_cluster.run("put", "-r", "--force", f"{tmp_path}/.", f"/{root.name}")
    assert [path.read_text() for path in root.iterdir()] == ["new"] * 40


def test_mv_of_a_symlink_is_refused_beside_replacements_of_its_target(mounted_cluster, directories):
    root, remote = directories
    create_symlink_tree(root, "../data/file")
    arguments = ["mv", f"/{root.name}/work/file", f"/{root.name}/data"]
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        for _ in range(100):
            command = executor.submit(mounted_cluster.run, *arguments, check=False)
            while not command.done():
                os.mknod(remote / "data/new")
                os.rename(remote / "data/new", remote / "data/file")
            assert command.result().returncode == 1


@contextlib.contextmanager
def delay_renames(cluster, arguments, trace):
    """Delays each rename of the command by 1 s. Yields a function that waits for the start of one, by its number."""
    trace.touch()
    with subprocess.Popen(["strace", "-f", "--output", trace, "--trace=/rename", "--inject=/rename:delay_enter=1s",
                           *cluster.get_command_prefix(), *arguments]) as process:
        yield lambda number: wait_until(
            lambda: len(re.findall(r"rename\w*\(", trace.read_text())) >= number or process.poll() is not None,
            poll_seconds=0.01)


@pytest.mark.native_only
@pytest.mark.parametrize("command", ["get", "sync"])
@pytest.mark.parametrize("file_count", [1, 2])
def test_copied_symlink_keeps_a_file_that_replaces_its_target_meanwhile(mounted_cluster, directories, tmp_path, command,
                                                                        file_count):
    """The second file arrives while the command restores the first."""
    (directories[0] / "name").symlink_to("new")
    target, source = tmp_path / "target/name", f"/{directories[0].name}"
    target.parent.mkdir()
    target.symlink_to("former")
    operands = ["-r", f"{source}/name"] if command == "get" else [f"hlfs:{source}"]
    with delay_renames(mounted_cluster, [command, *operands, target.parent], tmp_path / "trace") as wait_for_rename:
        for number in range(1, file_count + 1):
            (tmp_path / "result").write_text(str(number))
            wait_for_rename(number)
            (tmp_path / "result").rename(target)
    assert os.listdir(target.parent) == ["name"] and target.read_text() == str(file_count)


@pytest.mark.native_only
def test_get_of_a_symlink_keeps_a_new_file_without_rename_exchange(mounted_cluster, directories, tmp_path):
    (directories[0] / "source").mkdir()
    (directories[0] / "source/name").symlink_to("new")
    target = directories[0] / "name"
    target.symlink_to("former")
    (directories[0] / "result").write_text("only copy")
    arguments = ["get", "-r", f"/{directories[0].name}/source/name", directories[0]]
    with delay_renames(mounted_cluster, arguments, tmp_path / "trace") as wait_for_rename:
        wait_for_rename(1)
        (directories[0] / "result").rename(target)
    with expect_failure("local-symlink-replaces-new-file", is_intermittent=True):
        assert not target.is_symlink()


@pytest.mark.parametrize("create", [lambda path: path.symlink_to("former"), os.mkfifo, os.mknod],
                         ids=["symlink", "fifo", "file"])
def test_exported_symlink_replaces_an_entry_of_a_lower_layer(mounted_cluster, directories, tmp_path, create,
                                                             mount_directory):  # noqa: F811
    (directories[0] / "name").symlink_to("new")
    for name in ("lower", "upper", "work"):
        (tmp_path / name).mkdir()
    create(tmp_path / "lower/name")
    wait_until(lambda: time.time_ns() > (tmp_path / "lower/name").lstat().st_ctime_ns + 10**8)
    options = ",".join(f"{name}dir={tmp_path / name}" for name in ("lower", "upper", "work"))
    mount_directory("-t", "overlay", "-o", options, "overlay", tmp_path / "target")
    mounted_cluster.run("sync", "--delete", f"hlfs:/{directories[0].name}", tmp_path / "target")
    assert os.listdir(tmp_path / "target") == ["name"] and os.readlink(tmp_path / "target/name") == "new"
