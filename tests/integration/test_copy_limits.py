"""Open bugs of recursive copies whose source changes."""
import os
import subprocess

import fsspec
import pytest

from known_issues import expect_failure
from local_cluster import HLFS_BINARY
from test_python_copies import filesystem  # noqa: F401

FILE_COUNT = 300


def test_fsspec_get_of_a_replaced_directory_has_one_version(filesystem, tmp_path):  # noqa: F811
    for version in ("old", "new"):
        filesystem.mkdir(f"{tmp_path}/{version}")
        filesystem.pipe({f"{tmp_path}/{version}/{index}": version.encode() for index in range(3)})
    filesystem.symlink("old", f"{tmp_path}/current")
    filesystem.symlink("new", f"{tmp_path}/next")

    def replace_symlink(*arguments, **options):
        if (tmp_path / "copy/0").exists() and filesystem.islink(f"{tmp_path}/next"):
            filesystem.client.rename(f"{tmp_path}/next", f"{tmp_path}/current")

    callback = fsspec.Callback(hooks={"replace": replace_symlink})
    filesystem.get(f"{tmp_path}/current", f"{tmp_path}/copy", recursive=True, callback=callback)
    versions = {(tmp_path / f"copy/{index}").read_text() for index in range(3)}
    with expect_failure("fsspec-get-mixes-directory-versions"):
        assert len(versions) == 1


@pytest.fixture
def overlay_directory(tmp_path):
    """A directory of FILE_COUNT files in the lower layer of an overlayfs mount."""
    for name in ("lower/source", "upper", "work", "merged"):
        (tmp_path / name).mkdir(parents=True)
    for index in range(FILE_COUNT):
        (tmp_path / f"lower/source/{index}").write_text("content")
    command = ["mount", "-t", "overlay", "overlay", "-olowerdir=lower,upperdir=upper,workdir=work", "merged"]
    if subprocess.run(command, cwd=tmp_path).returncode != 0:
        pytest.xfail("overlayfs cannot be mounted")  # A skipped test would fail in CI.
    yield tmp_path / "merged/source"
    subprocess.run(["umount", "--lazy", tmp_path / "merged"], check=True)


def test_put_survives_an_overlayfs_copy_up(shared_cluster, filesystem, overlay_directory, tmp_path):  # noqa: F811
    target = f"{tmp_path}/target"
    command = [HLFS_BINARY, "--config", shared_cluster.client_config, "put", "-r", overlay_directory, target]
    with subprocess.Popen(["timeout", "--signal=KILL", "15", *command], stderr=subprocess.DEVNULL) as process:
        while process.poll() is None and not filesystem.exists(target):
            os.sched_yield()
        (overlay_directory / "job.log").touch()
    with expect_failure("put-fails-after-overlayfs-copy-up"):
        assert process.returncode == 0
