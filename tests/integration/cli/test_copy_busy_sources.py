"""A recursive copy has each file that stays in its source, whatever is renamed meanwhile, or fails."""
import errno
import itertools
import os

import pytest

from known_issues import expect_failure
from test_copy_known_issues import change_after_listings, collect_errors
from test_copy_limits import read_copies
from test_python_copies import filesystem, select_file_systems  # noqa: F401


class Trees:
    """The source and the target of one method. Each source file contains its first name."""

    def __init__(self, filesystem, method, directory):  # noqa: F811
        self.source, self.target = select_file_systems(filesystem, method)
        self.directory, self.root = directory, f"{directory}/source"
        self.operations = getattr(self.source, "client", os)
        self.copy_method = getattr(filesystem, method)

    def create_files(self, *names):
        for name in names:
            self.source.makedirs(os.path.dirname(f"{self.root}/{name}"), exist_ok=True)
            self.source.pipe_file(f"{self.root}/{name}", name.encode())

    def rename(self, old_name, new_name):
        self.operations.rename(f"{self.root}/{old_name}", f"{self.root}/{new_name}")

    def copy_source(self):
        """Returns the contents of the copy."""
        self.copy_method(self.root, f"{self.directory}/copy", recursive=True, batch_size=1)
        return {content.decode() for content in read_copies(self.target, self.directory)}


@pytest.fixture(params=["get", "put"])
def trees(request, filesystem, tmp_path):  # noqa: F811
    return Trees(filesystem, request.param, tmp_path)


def change_after_each_listing(monkeypatch, change_source):
    change_after_listings(monkeypatch, [("", change_source)] * 1000)


def test_copy_has_a_file_that_replaces_a_copied_one(trees, monkeypatch):
    trees.create_files("a/result", "b/other", "c/next")
    change_after_listings(monkeypatch, [("/b", lambda: trees.rename("c/next", "a/result"))])
    assert trees.copy_source() == {"b/other", "c/next"}


@pytest.mark.parametrize("is_same_pass", [True, False])
def test_copy_has_a_renamed_file_whose_copy_is_replaced(trees, monkeypatch, is_same_pass):
    def rotate_log():
        trees.rename("a/log", "a/log.1")
        trees.create_files("b/new")

    def create_log():
        trees.create_files("a/next")
        trees.rename("a/next", "a/log")

    trees.create_files("a/log", "b/other", "c/other")
    changes = [("/b", rotate_log), ("/c" if is_same_pass else "/b", create_log)]
    change_after_listings(monkeypatch, changes)
    assert (trees.copy_source(), changes) == ({"a/log", "a/next", "b/new", "b/other", "c/other"}, [])


def test_copy_has_a_directory_that_replaces_an_empty_one(trees, monkeypatch):
    trees.create_files("b/other", "c/run/result")
    trees.source.makedirs(f"{trees.root}/a/run")
    change_after_listings(monkeypatch, [("/b", lambda: trees.rename("c/run", "a/run"))])
    assert trees.copy_source() == {"b/other", "c/run/result"}


def test_copy_reports_two_directories_with_one_target(trees, monkeypatch):
    def replace_directory():
        trees.rename("a/run", "a/run.old")
        trees.rename("c/run", "a/run")
        trees.rename("c/result", "a/run.old/result")

    trees.create_files("b/other", "c/result", "c/run/result")
    trees.source.makedirs(f"{trees.root}/a/run")
    change_after_listings(monkeypatch, [("/b", replace_directory)])
    with pytest.raises(OSError) as error:
        trees.copy_source()
    assert error.value.errno == errno.EBUSY


def test_copy_reports_a_directory_that_replaces_a_copied_one(trees, monkeypatch):
    def replace_directory():
        trees.rename("a/run", "a/run.old")
        trees.rename("c/run", "a/run")

    trees.create_files("a/run/result", "b/other", "c/run/result")
    change_after_listings(monkeypatch, [("/b", replace_directory)])
    with pytest.raises(OSError) as error:
        trees.copy_source()
    assert error.value.errno == errno.EBUSY


@pytest.mark.parametrize("change", ["create", "rename_into_place", "replace"])
def test_copy_of_several_busy_directories_succeeds(trees, monkeypatch, change):
    def change_source():
        index = next(indexes)
        for name in "abc":
            trees.create_files(f"{name}/{index + 1}.tmp")
            # A reused inode number would count as the same file, so the result would depend on the allocator.
            trees.operations.link(f"{trees.root}/{name}/{index}.tmp", f"{trees.directory}/{name}{index}")
            if change != "create":
                trees.rename(f"{name}/{index}.tmp", f"{name}/status" if change == "replace" else f"{name}/{index}")

    indexes = itertools.count()
    trees.create_files(*(f"{name}/{file_name}" for name in "abc" for file_name in ("0.tmp", "input")))
    change_after_each_listing(monkeypatch, change_source)
    assert trees.copy_source() >= {f"{name}/{file_name}" for name in "abc"
                                   for file_name in ["input"] + ["0.tmp"] * (change != "replace")}


def test_copy_beside_a_new_directory_in_each_pass_succeeds(trees, monkeypatch):
    indexes = itertools.count()
    change_after_listings(monkeypatch, [("/source", lambda: trees.create_files(f"{next(indexes)}/result"))] * 100)
    trees.create_files("input", "run/input")
    with collect_errors(errno.EBUSY) as errors:
        trees.copy_source()
    assert {b"input", b"run/input"} <= set(read_copies(trees.target, trees.directory))
    with expect_failure("copy-of-very-busy-directories-fails"):
        assert not errors


@pytest.mark.parametrize("moved_name", ["run", "run/result"])
def test_copy_reports_an_entry_that_moves_after_each_listing(trees, monkeypatch, moved_name):
    def move_entry():
        index = next(indexes)
        parent = "" if moved_name == "run" else "/run"
        paths.append(f"{'ab'[index % 2]}{parent}/moved{index}")
        trees.rename(*paths[-2:])

    indexes, paths = itertools.count(), [f"c/{moved_name}"]
    trees.create_files("a/run/input", "b/run/input", "c/run/result")
    change_after_each_listing(monkeypatch, move_entry)
    with collect_errors(errno.EBUSY) as errors:
        contents = trees.copy_source()
    assert errors or "c/run/result" in contents
