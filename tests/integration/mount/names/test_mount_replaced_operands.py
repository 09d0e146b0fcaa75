"""Another mount keeps replacing the operands of a call, also during the kernel's only repetition."""
import collections
import contextlib
import errno
import itertools
import multiprocessing
import os
import time

from known_issues import expect_failure
from mount_support import requires_fuse

pytestmark = requires_fuse

DURATION_SECONDS = 5


def create_file(path):
    os.close(os.open(path, os.O_WRONLY | os.O_CREAT))


def replace_source_with_file(name):
    create_file(name)
    os.rename(name, "source")


def replace_source_with_symlink(name):
    os.symlink("other", name)
    os.rename(name, "source")


def recreate_directory(_):
    for function in (os.rmdir, os.mkdir):
        with contextlib.suppress(OSError):
            function("directory")


def recreate_symlink(_):
    os.unlink("source")
    os.symlink("other", "source")


def link_source(name):
    os.link("source", f"directory/{name}", follow_symlinks=False)


def link_and_unlink(name):
    link_source(name)
    os.unlink(f"directory/{name}")


def open_source(_):
    create_file("source")


def repeat_call(directory, function):
    os.chdir(directory)
    outcomes, deadline = collections.Counter(), time.monotonic() + DURATION_SECONDS
    for index in itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.count()):
        try:
            function(f"{os.getpid()}-{index}")
            outcomes["success"] += 1
        except OSError as error:
            outcomes[errno.errorcode[error.errno]] += 1
    return outcomes


def count_outcomes(directories, changes, call):
    """Two processes repeat `call` on one mount, beside one for each of `changes` on the other."""
    local, remote = directories
    (local / "directory").mkdir()
    for name in ("source", "other"):
        create_file(local / name)
    jobs = [(local, call)] * 2 + [(remote, change) for change in changes]
    with multiprocessing.Pool(len(jobs)) as pool:
        outcomes = sum(pool.starmap(repeat_call, jobs, chunksize=1)[:2], collections.Counter())
    assert outcomes
    return outcomes


def test_link_into_a_recreated_directory_gets_no_estale(directories):
    assert set(count_outcomes(directories, [recreate_directory] * 2, link_and_unlink)) <= {"success", "ENOENT"}


def test_link_of_a_source_whose_type_changes_succeeds(directories):
    outcomes = count_outcomes(directories, [replace_source_with_file, replace_source_with_symlink], link_source)
    assert set(outcomes) == {"success"}, outcomes
    local_ids, remote_ids = ({path.name: path.lstat().st_ino for path in (directory / "directory").iterdir()}
                             for directory in directories)
    assert local_ids == remote_ids and len(local_ids) == outcomes["success"]


def test_open_of_a_recreated_symlink_gets_no_estale(directories):
    outcomes = count_outcomes(directories, [recreate_symlink] * 2, open_source)
    assert set(outcomes) <= {"success", "ESTALE"}, outcomes
    with expect_failure("create-of-recreated-symlink-gets-estale", is_intermittent=True):
        assert "ESTALE" not in outcomes
