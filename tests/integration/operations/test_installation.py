"""Installs the build into a temporary prefix and uses each part from there."""
import os
import pathlib
import shutil
import subprocess
import sys

import pytest

from fault_support import skip_unless_command_succeeds
from local_cluster import HLFS_BINARY
from mount_support import requires_fuse

BUILD_DIRECTORY = pathlib.Path(HLFS_BINARY).parents[1]
# mount(8) searches for helpers only in /sbin. $1 is the prefix.
OVERLAY_COMMAND = 'mount -t overlay -o "lowerdir=$1/sbin:/sbin/" overlay /sbin/'


def run_command(*command, **environment):
    result = subprocess.run([str(word) for word in command], env={**os.environ, **environment}, cwd="/", text=True,
                            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=600)
    assert result.returncode == 0, result.stdout
    return result.stdout


@pytest.fixture(scope="module")
def prefix(tmp_path_factory):
    directory = tmp_path_factory.mktemp("prefix")
    run_command("cmake", "--install", BUILD_DIRECTORY, "--prefix", directory)
    yield directory
    shutil.rmtree(directory)


def test_cmake_project_builds_with_the_library(prefix, shared_cluster, tmp_path):
    run_command("cmake", "-G", "Ninja", "-S", pathlib.Path(__file__).resolve().with_name("consumer"), "-B", tmp_path,
                f"-DCMAKE_PREFIX_PATH={prefix}", CXX="clang++-19")
    run_command("cmake", "--build", tmp_path)
    assert run_command(tmp_path / "consumer", HLFS_CONFIG=shared_cluster.client_config) == "2\n"
    assert "consumer.link" in run_command(prefix / "bin/hlfs", "ls", "/", HLFS_CONFIG=shared_cluster.client_config)


def test_python_package_registers_its_url_scheme(prefix, shared_cluster):
    [package_root] = prefix.glob("lib/python*/dist-packages")
    program = ("import fsspec\nwith fsspec.open('hlfs:///python', 'w') as file: file.write('content')\n"
               "import hlfs\nprint(hlfs.Client().read_bytes('/python'), hlfs.__file__)")
    output = run_command(sys.executable, "-c", program, PYTHONPATH=package_root,
                         HLFS_CONFIG=shared_cluster.client_config)
    assert output == f"b'content' {package_root}/hlfs/__init__.py\n"
    assert not any(path.is_symlink() for path in package_root.rglob("*"))


@requires_fuse
def test_mount_helper_mounts(prefix, shared_cluster, tmp_path):
    shared_cluster.run("mkdir", "/mounted")
    run_command(prefix / "sbin/mount.hlfs", shared_cluster.client_config, tmp_path, "-o", "_netdev,nofail",
                PATH=f"{prefix}/bin:{os.environ['PATH']}")
    try:
        assert (tmp_path / "mounted").is_dir()
    finally:
        run_command("fusermount3", "-u", tmp_path)


@requires_fuse
@pytest.mark.parametrize("has_fstab_entry", [False, True])
def test_remount_changes_only_the_given_flags(prefix, shared_cluster, tmp_path, has_fstab_entry):
    skip_unless_command_succeeds("unshare", "--mount", "sh", "-c", OVERLAY_COMMAND, "sh", prefix)
    mount_point, fstab = tmp_path / "mount", tmp_path / "fstab"
    mount_point.mkdir()
    fstab.write_text(f"{shared_cluster.client_config} {mount_point} hlfs _netdev,wait=5 0 0\n" * has_fstab_entry)
    script = OVERLAY_COMMAND + """
        "$1/bin/hlfs" mount --config "$2" "$3"
        trap 'umount "$3"' EXIT
        for mode in ro rw; do
          mount --fstab "$4" -o "remount,$mode" "$3"
          findmnt --noheadings --output VFS-OPTIONS "$3"
          if touch "$3/remounted" 2>/dev/null; then echo writable; fi
        done"""
    output = run_command("unshare", "--mount", "sh", "-ec", script, "sh", prefix, shared_cluster.client_config,
                         mount_point, fstab)
    assert output.split() == ["ro,nosuid,nodev,noatime", "rw,nosuid,nodev,noatime", "writable"]


@pytest.mark.parametrize("command_line, expected_words", [
    ("hlfs reb", ["rebalance"]),
    ("hlfs --config admin.conf rebalance p", ["pause", "plan"]),
    ("hlfs server run --me", ["--metrics"]),
    ("hlfs cluster start demo --se", ["--servers"]),
    ("hlfs put ", []),
    ("hlfs --config s", []),
])
def test_bash_completion(prefix, command_line, expected_words):
    script = ('source "$0"; COMP_WORDS=("$@"); COMP_CWORD=$(($# - 1)); complete -p hlfs >/dev/null && _hlfs;'
              'echo "${COMPREPLY[@]}"')
    output = run_command("bash", "-c", script, prefix / "share/bash-completion/completions/hlfs",
                         *command_line.split(" "))
    assert sorted(output.split()) == expected_words


def test_systemd_files_are_valid(prefix, tmp_path):
    # systemd searches for the program only in the system directories.
    template = (prefix / "lib/systemd/system/hlfs-server@.service").read_text()
    unit_file = tmp_path / "hlfs-server@disk0.service"
    unit_file.write_text(template.replace("ExecStart=hlfs", f"ExecStart={prefix}/bin/hlfs"))
    assert "hlfs-server" not in run_command("systemd-analyze", "verify", unit_file)
    (tmp_path / "etc").mkdir()
    output = run_command("systemd-sysusers", "--dry-run", "--root", tmp_path, prefix / "lib/sysusers.d/hlfs.conf")
    assert "Creating user 'hlfs'" in output


def test_debian_package_declares_its_dependencies(prefix, tmp_path):
    run_command("cpack", "--config", BUILD_DIRECTORY / "CPackConfig.cmake", "-B", tmp_path)
    [package] = tmp_path.glob("hlfs_*.deb")
    dependencies = run_command("dpkg-deb", "--field", package, "Depends")
    assert all(name in dependencies for name in ("fuse3", "liblz4", "libssl3", "libprotobuf"))
    assert "-dev" not in dependencies
    run_command("dpkg-deb", "--extract", package, tmp_path / "root")
    assert list_files(tmp_path / "root/usr") == list_files(prefix)
    assert run_command(tmp_path / "root/usr/bin/hlfs", "--version").startswith("hlfs ")


def list_files(directory):
    return {path.relative_to(directory) for path in directory.rglob("*") if "__pycache__" not in path.parts}
