"""Open and fixed bugs of fsspec's copies and of `put -r`. Each source changes at a fixed step of the copy."""
import contextlib
import errno
import functools
import io
import os
import shutil
import subprocess

import pytest

from known_issues import expect_failure
from local_cluster import HLFS_BINARY
from test_copy_limits import FILE_COUNT, copy_with_change, create_versions, overlay_directory, read_copies  # noqa: F401
from test_python_copies import filesystem, select_file_systems  # noqa: F401


def change_after_listings(monkeypatch, changes):
    """Removes each (path suffix, function) from `changes` in turn, and calls it after a copy has listed that path."""
    from hlfs.filesystem_copy import CopyRequest

    def change_and_select(request, operand_index, path, entries, select_entries=CopyRequest.select_entries):
        if changes and path.endswith(changes[0][0]):
            changes.pop(0)[1]()
        return select_entries(request, operand_index, path, entries)

    monkeypatch.setattr(CopyRequest, "select_entries", change_and_select)


@contextlib.contextmanager
def collect_errors(*error_numbers):
    """Yields a list that receives the block's OSError if its errno is one of `error_numbers`."""
    errors = []
    try:
        yield errors
    except OSError as error:
        if error.errno not in error_numbers:
            raise
        errors.append(error)


# The directory after whose listing each rename happens, and its two names.
RENAMES = {
    "directory": [("/runs", "c", "c.done")],
    "listed_subdirectory": [("/b", "b/reads", "a/moved")],
    "restored": [("/runs", "b", "b.busy"), ("/c", "b.busy", "b")],
    "file": [("/b/reads", "b/reads/b", "b/reads/b.done")],
    "unlisted_subdirectory": [("/a/reads", "b/reads", "a/moved")],
    "unlisted_file": [("/a/reads", "c/reads/c", "a/reads/c")],
    "in_two_passes": [("/b/reads", "c/reads/c", "b/reads/c"), ("/b/reads", "b/reads/c", "a/c")],
}


@pytest.mark.parametrize("pattern", ["", "/*"])
@pytest.mark.parametrize("case", RENAMES)
@pytest.mark.parametrize("method", ["copy", "get", "put"])
def test_fsspec_copy_has_each_renamed_entry(filesystem, monkeypatch, tmp_path, method, case, pattern):  # noqa: F811
    source, target = select_file_systems(filesystem, method)
    root, rename = f"{tmp_path}/runs", getattr(source, "client", os).rename
    for name in "abc":
        source.makedirs(f"{root}/{name}/reads")
        source.pipe_file(f"{root}/{name}/reads/{name}", name.encode())
    changes = [(suffix, functools.partial(rename, f"{root}/{old_name}", f"{root}/{new_name}"))
               for suffix, old_name, new_name in RENAMES[case]]
    change_after_listings(monkeypatch, changes)
    getattr(filesystem, method)(root + pattern, f"{tmp_path}/copy", recursive=True, batch_size=1)
    assert (changes, sorted(read_copies(target, tmp_path))) == ([], [b"a", b"b", b"c"])


@pytest.mark.parametrize("pattern", ["", "/?"])
@pytest.mark.parametrize("change", ["removed", "moved_out", "hard_link", "symlink"])
def test_fsspec_copy_skips_a_file_that_left_its_source(filesystem, tmp_path,  # noqa: F811
                                                       change, pattern):
    def change_source():
        if change == "moved_out":
            filesystem.mv(f"{directory}/1", f"{directory}/unmatched" if pattern else f"{tmp_path}/moved")
        else:
            filesystem.rm(f"{directory}/1")
        filesystem.pipe_file(f"{directory}/3", b"new")

    create_versions(filesystem, tmp_path)
    directory = f"{tmp_path}/old/tree/nested"
    if change.endswith("link"):
        filesystem.rm(f"{directory}/1")
        (filesystem.symlink if change == "symlink" else filesystem.link)(f"{directory}/2", f"{directory}/1")
    copy_with_change(filesystem, "copy", directory + pattern, f"{tmp_path}/copy", change_source)
    assert read_copies(filesystem, tmp_path) == [b"old", b"old", b"new"]


def test_fsspec_copy_of_a_restored_directory_has_one_version(filesystem, monkeypatch, tmp_path):  # noqa: F811
    def exchange_versions():
        for names in [("old", "exchanged"), ("new", "old"), ("exchanged", "new")]:
            filesystem.client.rename(*(f"{tmp_path}/{name}" for name in names))

    create_versions(filesystem, tmp_path)
    changes = [("/tree", exchange_versions), ("/nested", exchange_versions)]
    change_after_listings(monkeypatch, changes)
    copy_with_change(filesystem, "copy", f"{tmp_path}/old", f"{tmp_path}/copy", exchange_versions)
    assert (changes, read_copies(filesystem, tmp_path)) == ([], [b"old"] * 3)


def test_fsspec_put_of_a_recreated_directory_has_one_version(filesystem, tmp_path):  # noqa: F811
    def recreate_directory():
        shutil.rmtree(directory)
        shutil.copytree(tmp_path / "new/tree/nested", directory)

    directory = tmp_path / "old/tree/nested"
    create_versions(select_file_systems(filesystem, "put")[0], tmp_path)
    with collect_errors(errno.EBUSY) as errors:
        copy_with_change(filesystem, "put", str(directory), f"{tmp_path}/copy", recreate_directory)
    assert errors and read_copies(filesystem, tmp_path) == [b"old"]


@pytest.mark.parametrize("renames", [[("next", "current")], [("old", "archived"), ("new", "old")]])
def test_fsspec_cat_of_a_pattern_has_one_version(filesystem, monkeypatch, tmp_path, renames):  # noqa: F811
    import hlfs.filesystem

    def read_and_rename(function, paths, call_concurrently=hlfs.filesystem._call_concurrently):
        first_path, *other_paths = paths
        futures = call_concurrently(function, [first_path])
        for names in renames:
            filesystem.client.rename(*(tmp_path / name for name in names))
        return futures + call_concurrently(function, other_paths)

    create_versions(filesystem, tmp_path)
    filesystem.symlink("old", f"{tmp_path}/current")
    filesystem.symlink("new", f"{tmp_path}/next")
    monkeypatch.setattr(hlfs.filesystem, "_call_concurrently", read_and_rename)
    assert list(filesystem.cat(f"{tmp_path}/current/tree/nested/*").values()) == [b"old"] * 3
    assert filesystem.cat_file(f"{tmp_path}/current/tree/nested/0") == b"new"


def test_key_of_cat_names_the_current_file(filesystem, tmp_path):  # noqa: F811
    create_versions(filesystem, tmp_path)
    filesystem.symlink("old", f"{tmp_path}/current")
    paths = list(filesystem.cat(f"{tmp_path}/current/tree/nested/*"))
    assert paths == [f"{tmp_path}/current/tree/nested/{index}" for index in range(3)]
    filesystem.rm(f"{tmp_path}/current")
    filesystem.symlink("new", f"{tmp_path}/current")
    filesystem.get_file(paths[0], f"{tmp_path}/copy")
    assert (tmp_path / "copy").read_bytes() == b"new"


@pytest.mark.parametrize("method", ["copy", "put"])
def test_lists_with_one_directory_target_lose_no_file(filesystem, tmp_path, method):  # noqa: F811
    create_versions(select_file_systems(filesystem, method)[0], tmp_path)
    filesystem.mkdir(f"{tmp_path}/copy")
    sources = [f"{tmp_path}/{version}/tree/nested/0" for version in ("old", "new")]
    with collect_errors(errno.EEXIST) as errors:
        getattr(filesystem, method)(sources, [f"{tmp_path}/copy/"] * 2)
    assert errors and read_copies(filesystem, tmp_path) == []


@pytest.mark.parametrize("method", ["copy", "get", "put"])
def test_lists_with_one_file_target_are_refused(filesystem, tmp_path, method):  # noqa: F811
    source, target = select_file_systems(filesystem, method)
    create_versions(source, tmp_path)
    sources = [f"{tmp_path}/old/tree/nested/{index}" for index in range(2)]
    with pytest.raises(FileExistsError, match="2 sources"):
        getattr(filesystem, method)(sources, [f"{tmp_path}/copy", tmp_path / "copy"])
    assert not target.exists(f"{tmp_path}/copy")


def test_repeated_target_that_loses_no_file_is_accepted(filesystem, tmp_path):  # noqa: F811
    create_versions(filesystem, tmp_path)
    sources = [f"{tmp_path}/{version}/tree/nested/0" for version in ("old", "new")]
    buffer = io.BytesIO()
    filesystem.get(sources, [buffer] * 2)
    filesystem.get(sources, [os.devnull] * 2)
    filesystem.copy([f"{tmp_path}/old", f"{tmp_path}/new"], [f"{tmp_path}/copy"] * 2)
    filesystem.copy([sources[0], f"{tmp_path}/missing/0"], [f"{tmp_path}/copy/"] * 2, on_error="ignore")
    assert (buffer.getvalue(), read_copies(filesystem, tmp_path)) == (b"oldnew", [b"old"])


@pytest.mark.parametrize("pattern, log_directory", [("", "project"), ("/*", "project/results")])
def test_fsspec_put_survives_an_inode_eviction(filesystem, tmp_path,  # noqa: F811
                                               pattern, log_directory):
    """With layers on two file systems and without xino, a directory gets a new inode number after its eviction."""
    def mount(file_system_type, name, options):
        if subprocess.run(["mount", "-t", file_system_type, "-o", options, "none", name], cwd=tmp_path).returncode != 0:
            pytest.xfail(f"{file_system_type} cannot be mounted")  # A skipped test would fail in CI.
        stack.callback(subprocess.run, ["umount", "--lazy", tmp_path / name], check=True)

    def create_log_and_evict_inodes():
        (tmp_path / "merged" / log_directory / "job.log").touch()
        options = ["-i", "-oremount", "--options-mode=ignore", "--options-source=disable"]
        subprocess.run(["mount", *options, "none", tmp_path / "merged"], check=True)

    for name in ("lower", "upper", "work", "merged"):
        (tmp_path / name).mkdir()
    filesystem.mkdir(f"{tmp_path}/copy")
    with contextlib.ExitStack() as stack:
        mount("tmpfs", "lower", "rw")
        (tmp_path / "lower/project/results").mkdir(parents=True)
        for index in range(3):
            (tmp_path / f"lower/project/results/{index}").write_text("content")
        mount("overlay", "merged", "lowerdir=lower,upperdir=upper,workdir=work,xino=off")
        with collect_errors(errno.EBUSY) as errors:
            copy_with_change(filesystem, "put", f"{tmp_path}/merged/project/results{pattern}",
                             f"{tmp_path}/copy", create_log_and_evict_inodes, recursive=not pattern)
    assert not errors
    assert read_copies(filesystem, tmp_path) == [b"content"] * 3


def test_put_with_few_descriptors_survives_a_copy_up(shared_cluster, filesystem, overlay_directory,  # noqa: F811
                                                     tmp_path):
    """Passes if `put` has opened its last file before the copy-up."""
    target = f"{tmp_path}/target"
    command = ["prlimit", "--nofile=512", HLFS_BINARY, "--config", shared_cluster.client_config, "put", "-r"]
    with subprocess.Popen(["timeout", "--signal=KILL", "300", *command, overlay_directory, target]) as process:
        while process.poll() is None and not filesystem.exists(target):
            os.sched_yield()
        (overlay_directory / "job.log").touch()
    file_count = len(filesystem.ls(target))
    with expect_failure("put-without-descriptors-fails-after-copy-up", is_intermittent=True):
        assert (process.returncode, file_count) == (0, FILE_COUNT)


@pytest.mark.parametrize("pattern", ["", "/*", "/*/*"])
@pytest.mark.parametrize("change", ["rename", "rename_twice", "rename_and_remove", "link", "symlink"])
def test_fsspec_copy_has_a_file_under_its_new_name(filesystem, monkeypatch, tmp_path, change, pattern):  # noqa: F811
    def change_source():
        if change.endswith("link"):
            filesystem.mkdir(f"{root}/c")
            getattr(filesystem, change)(f"{tmp_path}/reference", f"{root}/c/out")
            filesystem.rm(f"{root}/b", recursive=True)
        else:
            filesystem.mv(f"{root}/b/out.tmp", f"{root}/b/out")

    root = f"{tmp_path}/runs"
    for name in "ab":
        filesystem.makedirs(f"{root}/{name}")
    filesystem.pipe({f"{root}/a/0": b"first", f"{tmp_path}/reference": b"second"})
    getattr(filesystem, change if change.endswith("link") else "mv")(f"{tmp_path}/reference", f"{root}/b/out.tmp")
    changes = [("/b", change_source)]
    if change == "rename_twice":
        changes.append(("/b", lambda: filesystem.mv(f"{root}/b/out", f"{root}/a")))
    elif change == "rename_and_remove":
        changes.append(("/b", lambda: filesystem.rm(f"{root}/b/out")))
    change_after_listings(monkeypatch, changes)
    filesystem.copy(root + pattern, f"hlfs://{tmp_path}/copy", recursive=True, batch_size=1)
    expected = {f"{tmp_path}/copy/a/0": b"first"}
    if change != "rename_and_remove":
        parent_name = {"rename": "b", "rename_twice": "a"}.get(change, "c")
        expected[f"{tmp_path}/copy/{parent_name}/out"] = b"second"
    assert filesystem.cat(filesystem.find(f"{tmp_path}/copy")) == expected


def test_fsspec_copy_reports_a_file_that_is_renamed_in_each_pass(filesystem, monkeypatch, tmp_path):  # noqa: F811
    def rename_file():
        path, = filesystem.glob(f"{tmp_path}/old/tree/nested/1*")
        filesystem.client.rename(path, path + "x")

    create_versions(filesystem, tmp_path)
    change_after_listings(monkeypatch, [("/nested", rename_file)] * 100)
    with collect_errors(errno.EBUSY) as errors:
        filesystem.copy(f"{tmp_path}/old", f"{tmp_path}/copy", recursive=True)
    assert errors


@pytest.mark.parametrize("has_hard_link", [False, True])
def test_fsspec_copy_reports_a_new_name_without_a_target(filesystem, tmp_path,  # noqa: F811
                                                         has_hard_link):
    create_versions(filesystem, tmp_path)
    root = f"{tmp_path}/old/tree"
    filesystem.mkdir(f"{root}/empty")
    if has_hard_link:
        filesystem.link(f"{root}/nested/1", f"{tmp_path}/link")
    with collect_errors(errno.EBUSY) as errors:
        copy_with_change(filesystem, "copy", f"{root}/*/*", f"{tmp_path}/copy",
                         lambda: filesystem.mv(f"{root}/nested/1", f"{root}/empty"))
    assert not filesystem.exists(f"{tmp_path}/empty")
    assert errors


def test_put_from_an_overlay_to_its_lower_directory(mounted_cluster, directories, tmp_path):
    root = directories[0]
    (root / "file").write_text("content")
    for name in ("upper", "work", "merged"):
        (tmp_path / name).mkdir()
    options = f"-olowerdir={root},upperdir=upper,workdir=work,xino=off"
    subprocess.run(["mount", "-t", "overlay", "overlay", options, "merged"], cwd=tmp_path, check=True)
    try:
        result = mounted_cluster.run("put", "-r", f"{tmp_path}/merged/.", f"/{root.name}", check=False)
    finally:
        subprocess.run(["umount", tmp_path / "merged"], check=True)
    assert (root / "file").read_text() == "content"
    with expect_failure("same-file-check-refuses-other-files"):
        assert result.returncode == 0
