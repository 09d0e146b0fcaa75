"""fsspec transactions: their nesting, and immediate calls that reach an uncommitted file."""
import errno
import importlib

import fsspec
import pytest

from local_cluster import import_hlfs

import_hlfs()
importlib.import_module("hlfs.filesystem")


@pytest.fixture
def filesystem(shared_cluster, tmp_path):
    filesystem = fsspec.filesystem("hlfs", config=str(shared_cluster.client_config), skip_instance_cache=True)
    filesystem.makedirs(str(tmp_path))
    return filesystem


@pytest.mark.parametrize("earlier_names", [[], ["first"]])
@pytest.mark.parametrize("commits", [False, True])
def test_block_inside_a_started_transaction_ends_with_it(filesystem, tmp_path, earlier_names, commits):
    transaction = filesystem.start_transaction()
    filesystem.pipe({f"{tmp_path}/{name}": b"" for name in earlier_names})
    with filesystem.transaction:
        filesystem.pipe(f"{tmp_path}/inner", b"")
    with pytest.raises(KeyError), filesystem.transaction:
        filesystem.pipe(f"{tmp_path}/discarded", b"")
        raise KeyError
    filesystem.pipe(f"{tmp_path}/last", b"")
    assert all(name.startswith(".") for name in filesystem.client.listdir(tmp_path))
    filesystem.end_transaction() if commits else transaction.complete(commit=False)
    assert sorted(filesystem.client.listdir(tmp_path)) == ([*earlier_names, "inner", "last"] if commits else [])


def test_start_inside_an_empty_block_is_refused(filesystem):
    with filesystem.transaction, pytest.raises(ValueError):
        filesystem.start_transaction()


def test_block_commits_a_transaction_that_was_restarted_inside_it(filesystem, tmp_path):
    with filesystem.transaction:
        filesystem.end_transaction()
        filesystem.start_transaction()
        filesystem.pipe(f"{tmp_path}/file", b"")
    assert filesystem.client.listdir(tmp_path) == ["file"]


# Paths of the entry run/result. The symlink `latest` leads to it too.
ALIASES = ["run/result", "current/result", "logs/../result", "run//./result"]


@pytest.fixture
def root(filesystem, tmp_path):
    filesystem.makedirs(f"{tmp_path}/run/logs")
    filesystem.pipe(f"{tmp_path}/run/result", b"old")
    symlinks = {"current": "run", "latest": f"{tmp_path}/current/result", "logs": "run/logs", "loop": "loop"}
    for name, target in symlinks.items():
        filesystem.symlink(target, f"{tmp_path}/{name}")
    return tmp_path


def expect_refusal(function, *arguments):
    with pytest.raises(ValueError, match="transaction"):
        function(*arguments)


@pytest.mark.parametrize("written_name", [*ALIASES, "latest"])
def test_no_path_overtakes_a_write(filesystem, root, written_name):
    with filesystem.transaction:
        filesystem.pipe(f"{root}/{written_name}", b"new")
        for name in (*ALIASES, "latest"):
            expect_refusal(filesystem.copy, f"{root}/{name}", f"{root}/published")
            expect_refusal(filesystem.chmod, f"{root}/{name}", 0o600)
        for name in (*ALIASES, "run"):
            expect_refusal(filesystem.mv, f"{root}/{name}", f"{root}/published")
            expect_refusal(filesystem.link, f"{root}/{name}", f"{root}/published")
            expect_refusal(filesystem.rm, f"{root}/{name}", True)
    assert filesystem.cat(f"{root}/run/result") == b"new"


def test_no_link_takes_the_name_of_an_uncommitted_file(filesystem, root):
    with filesystem.transaction:
        filesystem.copy(f"{root}/latest", f"{root}/run/new")
        for function in (filesystem.link, filesystem.symlink):
            expect_refusal(function, f"{root}/run/result", f"{root}/current/new")
        expect_refusal(filesystem.rm, f"{root}/run/result")
        filesystem.touch(f"{root}/current/new", truncate=False)
    assert filesystem.cat(f"{root}/run/new") == b"old"


def test_independent_calls_are_accepted(filesystem, root):
    with filesystem.transaction:
        filesystem.pipe(f"{root}/run/result", b"new")
        filesystem.chmod(f"{root}/current", 0o700)
        filesystem.mv(f"{root}/latest", f"{root}/renamed")
        for name, target in {"parent": "..", "loop": "loop"}.items():
            filesystem.symlink(target, f"{root}/logs/{name}")
        filesystem.copy(f"{root}/run/logs", f"{root}/copy", recursive=True)
    assert filesystem.cat(f"{root}/renamed") == b"new"
    assert sorted(filesystem.client.listdir(f"{root}/copy")) == ["loop", "parent"]


@pytest.mark.parametrize("name, expected_errno", [
    ("loop", errno.ELOOP), ("missing/../file", errno.ENOENT), ("latest/../file", errno.ENOTDIR)])
def test_write_to_an_unresolvable_path_fails(filesystem, root, name, expected_errno):
    with pytest.raises(OSError) as raised, filesystem.transaction:
        filesystem.pipe(f"{root}/{name}", b"")
    assert raised.value.errno == expected_errno


@pytest.mark.parametrize("pattern", ["run/*.txt", "current/*.txt", "*/ne?.txt", "**.txt"])
def test_pattern_that_matches_an_uncommitted_file_is_refused(filesystem, root, pattern):
    filesystem.pipe(f"{root}/run/net.txt", b"old")
    with filesystem.transaction:
        filesystem.pipe(f"{root}/run/new.txt", b"new")
        for function in (filesystem.glob, filesystem.expand_path, filesystem.cat, filesystem.rm):
            expect_refusal(function, f"{root}/{pattern}")
        for function in (filesystem.mv, filesystem.copy, filesystem.get):
            expect_refusal(function, f"{root}/{pattern}", f"{root}/run/logs/")
    assert sorted(filesystem.client.listdir(f"{root}/run")) == ["logs", "net.txt", "new.txt", "result"]
    assert filesystem.client.listdir(f"{root}/run/logs") == []


def test_recursive_expansion_of_an_uncommitted_file_is_refused(filesystem, root):
    with filesystem.transaction:
        filesystem.pipe(f"{root}/run/new", b"new")
        expect_refusal(filesystem.get, f"{root}/run", f"{root}/local", True)


def test_uncommitted_name_is_no_pattern(filesystem, root):
    with filesystem.transaction:
        filesystem.pipe(f"{root}/run/resul[t]", b"new")
        expect_refusal(filesystem.rm, f"{root}/run/resul[t]")
    assert filesystem.cat(f"{root}/run/result") == b"old"


def test_other_patterns_match_the_committed_files(filesystem, root):
    with filesystem.transaction:
        filesystem.pipe(f"{root}/run/result", b"new")
        assert filesystem.glob(f"{root}/run/*") == [f"{root}/run/logs", f"{root}/run/result"]
        assert filesystem.expand_path(f"{root}/run", True) == [f"{root}/run{name}" for name in ("", "/logs", "/result")]
        filesystem.pipe(f"{root}/run/new", b"new")
        assert filesystem.cat(f"{root}/run/r*") == {f"{root}/run/result": b"old"}
