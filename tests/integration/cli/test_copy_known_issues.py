"""Open and fixed bugs of fsspec's copies and of `put -r`. Each source changes at a fixed step of the copy."""
import contextlib
import errno
import io
import os
import shutil
import subprocess

import pytest

from known_issues import expect_failure
from local_cluster import HLFS_BINARY
from test_copy_limits import FILE_COUNT, copy_with_change, create_versions, overlay_directory, read_copies  # noqa: F401
from test_python_copies import filesystem, select_file_systems  # noqa: F401


def call_around(monkeypatch, owner, method_name, path_suffix, before=None, after=None):
    """Calls `before` and `after` around the first call of the method whose path ends in `path_suffix`."""
    method = getattr(owner, method_name)
    matched_paths = []

    def call_method(path, *arguments, **options):
        if matched_paths or not str(path).endswith(path_suffix):
            return method(path, *arguments, **options)
        matched_paths.append(path)
        if before:
            before()
        try:
            return method(path, *arguments, **options)
        finally:
            if after:
                after()

    monkeypatch.setattr(owner, method_name, call_method)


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


@pytest.mark.parametrize("case", ["match", "between_matches", "restored", "file", "during_listing"])
def test_fsspec_copy_has_each_renamed_entry_or_raises(filesystem, monkeypatch, tmp_path, case):  # noqa: F811
    root = f"{tmp_path}/runs"
    for name in "abc":
        filesystem.makedirs(f"{root}/{name}/reads")
        filesystem.pipe_file(f"{root}/{name}/reads/{name}", name.encode())
    pattern, method_name, path_suffix, old_name, new_name = {
        "match": ("/*", "isdir", "/c", "c", "c.done"),  # After the match of the pattern, before its own listing.
        "between_matches": ("/*", "cp_file", "/b/reads", "b/reads", "a/moved"),
        "restored": ("", "cp_file", "/b/reads/b", "b", "b.busy"),
        "file": ("", "cp_file", "/b/reads/b", "b/reads/b", "b/reads/b.done"),
        "during_listing": ("", "ls", "/b", "b/reads", "a/moved"),
    }[case]
    paths = [f"{root}/{old_name}", f"{root}/{new_name}"]
    renames = []

    def rename_entry():
        filesystem.client.rename(*paths)
        renames.append(tuple(paths))
        paths.reverse()

    call_around(monkeypatch, filesystem, method_name, path_suffix, rename_entry,
                rename_entry if case == "restored" else None)
    with collect_errors(errno.EBUSY, errno.ENOENT) as errors:
        filesystem.copy(root + pattern, f"{tmp_path}/copy", recursive=True)
    contents = sorted(read_copies(filesystem, tmp_path))
    assert renames
    with expect_failure("fsspec-copy-misses-renamed-entry") if case == "during_listing" else contextlib.nullcontext():
        assert errors or contents == [b"a", b"b", b"c"]


@pytest.mark.parametrize("pattern", ["", "/?"])
@pytest.mark.parametrize("change", ["removed", "moved_out", "hard_link", "symlink"])
def test_fsspec_copy_skips_a_file_that_left_its_source(filesystem, monkeypatch, tmp_path,  # noqa: F811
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
    copy_with_change(filesystem, monkeypatch, "copy", directory + pattern, f"{tmp_path}/copy", change_source)
    assert read_copies(filesystem, tmp_path) == [b"old"] * 2


def test_fsspec_copy_of_a_restored_directory_has_one_version(filesystem, monkeypatch, tmp_path):  # noqa: F811
    def exchange_versions():
        for names in [("old", "exchanged"), ("new", "old"), ("exchanged", "new")]:
            filesystem.client.rename(*(f"{tmp_path}/{name}" for name in names))

    create_versions(filesystem, tmp_path)
    call_around(monkeypatch, filesystem, "_open", "/old/tree/nested/1", exchange_versions, exchange_versions)
    with collect_errors(errno.EBUSY) as errors:
        filesystem.copy(f"{tmp_path}/old", f"{tmp_path}/copy", recursive=True)
    contents = read_copies(filesystem, tmp_path)
    with expect_failure("fsspec-misses-replaced-directory"):
        assert errors or contents == [b"old"] * 3


def test_fsspec_put_of_a_recreated_directory_has_one_version(filesystem, monkeypatch, tmp_path):  # noqa: F811
    """Passes if the local file system does not reuse the inode number."""
    def recreate_directory():
        shutil.rmtree(directory)
        shutil.copytree(tmp_path / "new/tree/nested", directory)

    directory = tmp_path / "old/tree/nested"
    create_versions(select_file_systems(filesystem, "put")[0], tmp_path)
    with collect_errors(errno.EBUSY) as errors:
        copy_with_change(filesystem, monkeypatch, "put", str(directory), f"{tmp_path}/copy", recreate_directory)
    contents = read_copies(filesystem, tmp_path)
    with expect_failure("fsspec-misses-replaced-directory"):
        assert errors or contents == [b"old"] * 3


def test_fsspec_cat_of_a_pattern_has_one_version(filesystem, monkeypatch, tmp_path):  # noqa: F811
    create_versions(filesystem, tmp_path)
    filesystem.symlink("old", f"{tmp_path}/current")
    filesystem.symlink("new", f"{tmp_path}/next")
    monkeypatch.setattr("hlfs.filesystem._THREAD_COUNT", 1)
    call_around(monkeypatch, filesystem, "cat_file", "/1",
                lambda: filesystem.client.rename(f"{tmp_path}/next", f"{tmp_path}/current"))
    versions = set(filesystem.cat(f"{tmp_path}/current/tree/nested/*").values())
    assert len(versions) == 1


@pytest.mark.parametrize("version", ["old", "new"])
def test_fsspec_cat_reports_only_its_replaced_directory(filesystem, monkeypatch, tmp_path, version):  # noqa: F811
    def replace_directory():
        filesystem.client.rename(f"{tmp_path}/{version}", f"{tmp_path}/archived")
        filesystem.copy(f"{tmp_path}/archived", f"{tmp_path}/{version}", recursive=True)

    create_versions(filesystem, tmp_path)
    call_around(monkeypatch, filesystem, "cat_file", "/1", replace_directory)
    with collect_errors(errno.EBUSY) as errors:
        filesystem.cat(f"{tmp_path}/old/tree/nested/*")
    assert bool(errors) == (version == "old")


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


def test_fsspec_put_of_a_pattern_keeps_the_siblings_of_a_removed_file(filesystem, monkeypatch, tmp_path):  # noqa: F811
    def scan_and_remove_file(path, scan_directory=os.scandir):
        entries = list(scan_directory(path))
        if str(path).endswith("/old/tree/nested"):
            (tmp_path / "source/old/tree/nested/1").unlink(missing_ok=True)
        return contextlib.nullcontext(entries)

    create_versions(select_file_systems(filesystem, "put")[0], tmp_path / "source")
    with monkeypatch.context() as patch:
        patch.setattr(os, "scandir", scan_and_remove_file)
        filesystem.put(f"{tmp_path}/source/*/tree/nested/*", f"{tmp_path}/copy", recursive=True)
    contents = sorted(read_copies(filesystem, tmp_path))
    assert contents == [b"new"] * 3 + [b"old"] * 2


def test_fsspec_put_of_a_pattern_skips_an_unreadable_directory(filesystem, monkeypatch, tmp_path):  # noqa: F811
    def scan_directory(path, scan_readable_directory=os.scandir):  # No mode stops root.
        if str(path).endswith("/new"):
            raise PermissionError(errno.EACCES, "injected", path)
        return scan_readable_directory(path)

    create_versions(select_file_systems(filesystem, "put")[0], tmp_path)
    monkeypatch.setattr(os, "scandir", scan_directory)
    filesystem.put(f"{tmp_path}/o*/tree/nested/*", f"{tmp_path}/copy")
    assert read_copies(filesystem, tmp_path) == [b"old"] * 3


@pytest.mark.parametrize("pattern, log_directory", [("", "project"), ("/*", "project/results")])
def test_fsspec_put_survives_an_inode_eviction(filesystem, monkeypatch, tmp_path,  # noqa: F811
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
            copy_with_change(filesystem, monkeypatch, "put", f"{tmp_path}/merged/project/results{pattern}",
                             f"{tmp_path}/copy", create_log_and_evict_inodes, recursive=not pattern)
    with expect_failure("fsspec-put-fails-after-inode-eviction"):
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
    with expect_failure("put-without-descriptors-fails-after-copy-up"):
        assert (process.returncode, file_count) == (0, FILE_COUNT)


@pytest.mark.parametrize("pattern", ["", "/*", "/*/*"])
@pytest.mark.parametrize("change", ["rename", "rename_twice", "rename_and_remove", "link", "symlink"])
def test_fsspec_copy_has_a_file_under_its_new_name(filesystem, monkeypatch, tmp_path, change, pattern):  # noqa: F811
    def change_source():
        if change.endswith("link"):
            filesystem.mkdir(f"{root}/c")
            getattr(filesystem, change)(f"{tmp_path}/reference", f"{root}/c/out")
            # A matched directory is a source of its own, whose removal raises EBUSY.
            filesystem.rm(f"{root}/b/out.tmp" if pattern == "/*" else f"{root}/b", recursive=True)
        else:
            filesystem.mv(f"{root}/b/out.tmp", f"{root}/b/out")

    root = f"{tmp_path}/runs"
    for name in "ab":
        filesystem.makedirs(f"{root}/{name}")
    filesystem.pipe({f"{root}/a/0": b"first", f"{tmp_path}/reference": b"second"})
    getattr(filesystem, change if change.endswith("link") else "mv")(f"{tmp_path}/reference", f"{root}/b/out.tmp")
    if change == "rename_twice":
        call_around(monkeypatch, filesystem, "cp_file", "/out", lambda: filesystem.mv(f"{root}/b/out", f"{root}/a"))
    elif change == "rename_and_remove":
        call_around(monkeypatch, filesystem, "cp_file", "/out", lambda: filesystem.rm(f"{root}/b/out"))
    copy_with_change(filesystem, monkeypatch, "copy", root + pattern, f"hlfs://{tmp_path}/copy", change_source)
    expected = {f"{tmp_path}/copy/a/0": b"first"}
    if change != "rename_and_remove":
        parent_name = {"rename": "b", "rename_twice": "a"}.get(change, "c")
        expected[f"{tmp_path}/copy/{parent_name}/out"] = b"second"
    assert filesystem.cat(filesystem.find(f"{tmp_path}/copy")) == expected


def test_fsspec_copy_reports_a_file_that_is_renamed_in_each_pass(filesystem, monkeypatch, tmp_path):  # noqa: F811
    def rename_and_copy(path, *arguments, copy_file=filesystem.cp_file, **options):
        if "/nested/1" in path:
            filesystem.client.rename(path, path + "x")  # ENAMETOOLONG ends an unbounded loop.
        copy_file(path, *arguments, **options)

    create_versions(filesystem, tmp_path)
    monkeypatch.setattr(filesystem, "cp_file", rename_and_copy)
    with collect_errors(errno.EBUSY) as errors:
        filesystem.copy(f"{tmp_path}/old", f"{tmp_path}/copy", recursive=True)
    assert errors


@pytest.mark.parametrize("has_hard_link", [False, True])
def test_fsspec_copy_reports_a_new_name_without_a_target(filesystem, monkeypatch, tmp_path,  # noqa: F811
                                                         has_hard_link):
    create_versions(filesystem, tmp_path)
    root = f"{tmp_path}/old/tree"
    filesystem.mkdir(f"{root}/empty")
    if has_hard_link:
        filesystem.link(f"{root}/nested/1", f"{tmp_path}/link")
    with collect_errors(errno.EBUSY) as errors:
        copy_with_change(filesystem, monkeypatch, "copy", f"{root}/*/*", f"{tmp_path}/copy",
                         lambda: filesystem.mv(f"{root}/nested/1", f"{root}/empty"))
    assert not filesystem.exists(f"{tmp_path}/empty")
    with expect_failure("fsspec-copy-misses-renamed-entry") if has_hard_link else contextlib.nullcontext():
        assert errors
