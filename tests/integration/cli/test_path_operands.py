"""What the operands of file commands mean inside, on and outside a mount."""
import contextlib
import json
import os
import shutil
import signal
import subprocess

import pytest

from local_cluster import kill_process, run_hlfs


@pytest.fixture
def home(directories):
    """A directory whose relative path `NAME/file` also exists from the root, where NAME is `home.parent.name`."""
    root = directories[0]
    (root / "home" / root.name).mkdir(parents=True)
    (root / "file").write_text("published")
    (root / "home" / root.name / "file").write_text("scratch")
    yield root / "home"
    assert (root / "file").read_text() == "published"


@contextlib.contextmanager
def bind_mount(source, target):
    subprocess.run(["mount", "--bind", source, target], check=True)
    try:
        yield
    finally:
        subprocess.run(["umount", target], check=True)


def expect_refusal(cluster, message, *arguments, **options):
    result = cluster.run(*arguments, check=False, **options)
    assert result.returncode == 1 and message in result.stderr, result.stderr


@pytest.mark.parametrize("form", ["relative", "dot", "parent", "absolute", "outside", "symlink", "bind", "prefix"])
def test_commands_act_on_the_path_of_the_shell(mounted_cluster, home, tmp_path, form):
    directory = home / home.parent.name
    (tmp_path / "symlink").symlink_to(home)
    (tmp_path / "bind \\ point").mkdir()
    working_directory, prefix = {
        "relative": (home, ""), "dot": (home, "./"), "parent": (home, "../home/"), "absolute": ("/", f"{home}/"),
        "outside": (mounted_cluster.directory, f"{home.relative_to(mounted_cluster.directory)}/"),
        "symlink": (tmp_path, "./symlink/"), "bind": (tmp_path / "bind \\ point", ""),
        "prefix": (home, f"hlfs:{home.parent.name}/home/")}[form]
    path = prefix + directory.name

    def run_command(*arguments):
        return mounted_cluster.run(*arguments, cwd=working_directory).stdout

    with bind_mount(home, tmp_path / "bind \\ point"):
        run_command("mkdir", "-p", f"{path}/a/./b")
        run_command("ln", f"{path}/file", f"{path}/a")
        run_command("mv", f"{path}/a/file", f"{path}/a/b/moved")
        run_command("ln", "-s", "./file", f"{path}/symlink")
        assert (directory / "a/b/moved").read_text() == "scratch"
        assert os.readlink(directory / "symlink") == "./file"
        assert run_command("ls", path).split() == ["a", "file", "symlink"]
        assert json.loads(run_command("info", "--json", f"{path}/file"))["link_count"] == 2
        assert json.loads(run_command("layout", "--json", path))["path"].endswith(f"/home/{directory.name}")
        run_command("get", f"{path}/file", tmp_path / "copy")
        run_command("put", tmp_path / "copy", f"{path}/a")
        assert (directory / "a/copy").read_text() == run_command("get", f"{path}/file", "-") == "scratch"
        run_command("rm", "-f", f"{path}/missing/name", f"{path}/file/name")
        run_command("rm", "-rf", path)
    assert os.listdir(home) == []


def test_default_operand_is_the_mounted_working_directory(mounted_cluster, home):
    assert mounted_cluster.run("ls", cwd=home / home.parent.name).stdout == "file\n"
    assert json.loads(mounted_cluster.run("info", "--json", cwd=home).stdout)["path"] == f"/{home.parent.name}/home/"


def test_bench_prefix_may_be_on_a_mount(mounted_cluster, home):
    mounted_cluster.run("bench", "--workers", 1, "--seconds", 0.1, "--file-size", 1, "--prefix", "bench", cwd=home)
    assert (home / "bench").is_dir()


def test_symlinks_mean_what_they_mean_to_the_kernel(mounted_cluster, home, tmp_path):
    (home / "inside").symlink_to(home / home.parent.name)
    (home / "outside").symlink_to(tmp_path)
    (home / "dangling").symlink_to(f"/{home.parent.name}")
    (home / "loop").symlink_to("loop")
    (home / "new").touch()
    mounted_cluster.run("mv", "new", "inside", cwd=home)
    assert mounted_cluster.run("ls", "inside", cwd=home).stdout.split() == ["file", "new"]
    for path in ("outside/file", "dangling/file", "../../../file"):
        expect_refusal(mounted_cluster, "on no hlfs mount", "rm", "-f", path, cwd=home)
    expect_refusal(mounted_cluster, "only inside", "mv", "inside/file", "dangling", cwd=home)
    expect_refusal(mounted_cluster, "Too many levels", "ls", "loop/", cwd=home)
    expect_refusal(mounted_cluster, "Not a directory", "rm", "-r", "inside/", cwd=home)
    mounted_cluster.run("rm", "-r", "inside", "outside", "dangling", "loop", cwd=home)
    assert sorted(path.name for path in home.rglob("*")) == ["file", "new", home.parent.name]


def test_working_directory_and_mount_points_are_not_removed(mounted_cluster, home, tmp_path):
    for path in (".", "..", "./"):
        expect_refusal(mounted_cluster, "refusing", "rm", "-rf", path, cwd=home)
    with bind_mount(home, tmp_path):
        expect_refusal(mounted_cluster, "mount point", "rm", "-rf", tmp_path)
    assert (home / home.parent.name / "file").exists()


def test_local_working_directory_is_not_the_root(mounted_cluster, home, tmp_path):
    for prefix in (".", ".."):
        expect_refusal(mounted_cluster, "on no hlfs mount", "rm", "-rf", f"{prefix}/{home.parent.name}", cwd=tmp_path)


def test_replaced_working_directory_is_not_confused_with_its_successor(mounted_cluster, directories, monkeypatch):
    local, remote = directories
    (local / "run").mkdir()
    monkeypatch.chdir(local / "run")
    (remote / "run").rename(remote / "old")
    (remote / "run").mkdir()
    (remote / "run/result").touch()
    mounted_cluster.run("rm", "-f", "result", check=False)
    assert (remote / "run/result").exists()


@pytest.mark.parametrize("ending", ["sigterm", "sigkill", "lazy_unmount"])
def test_working_directory_on_an_ended_mount_is_not_the_root(start_cluster, monkeypatch, ending):
    cluster = start_cluster(1, 1)
    cluster.run("mkdir", "-p", "/runs", "/home/runs")
    with monkeypatch.context() as context:
        context.chdir(cluster.get_mount(0) / "home")
        if ending == "lazy_unmount":
            subprocess.run(["umount", "--lazy", cluster.get_mount(0)], check=True, cwd="/")
        else:
            kill_process(cluster.get_mount_pid(0), signal.SIGTERM if ending == "sigterm" else signal.SIGKILL)
        for arguments in (["rm", "-rf", "runs"], ["mv", "runs", "old"], ["mkdir", "-p", "new"], ["ls"], ["du"]):
            assert cluster.run(*arguments, check=False).returncode == 1, arguments
        assert cluster.run("ls", "/").stdout.split() == cluster.run("ls", "hlfs:/").stdout.split() == ["home", "runs"]
    assert cluster.run("ls", "/home").stdout == "runs\n"


def test_unsearchable_working_directory_is_not_the_root(mounted_cluster, home):
    config = shutil.copy(mounted_cluster.client_config, mounted_cluster.directory / "user.conf")
    os.chown(config, 1234, 1234)
    home.chmod(0o700)
    result = run_hlfs("--config", config, "rm", "-rf", home.parent.name, check=False, cwd=home, user=1234, group=1234)
    assert result.returncode == 1 and "Permission denied" in result.stderr, result.stderr


@pytest.mark.parametrize("symlink_target", ["mount_point", "mount_point/home"])
def test_symlink_to_an_absent_mount_is_not_the_root(mounted_cluster, home, tmp_path, symlink_target):
    (tmp_path / "mount_point").mkdir()
    (tmp_path / home.parent.name).symlink_to(symlink_target)
    expect_refusal(mounted_cluster, "may be absent", "rm", "-f", f"{home.parent.name}/file", cwd=tmp_path)


def test_prefix_with_a_dot_is_refused_on_a_mount(mounted_cluster, home, tmp_path):
    path = f"hlfs:./{home.parent.name}/file"
    for arguments in (["rm", path], ["mv", path, "/moved"], ["get", path, "-"], ["put", "/dev/null", path],
                      ["sync", "--delete", tmp_path, "hlfs:."]):
        expect_refusal(mounted_cluster, "starts at the root", *arguments, cwd=home)
    assert mounted_cluster.run("get", path, "-", cwd=tmp_path).stdout == "published"


@pytest.mark.parametrize("options", [[], ["-r"]])
def test_put_into_a_directory_follows_a_symlink_as_the_kernel_does(mounted_cluster, home, tmp_path, options):
    local_directory = tmp_path / "local"
    local_directory.mkdir()
    mounted_cluster.run("mkdir", "-p", f"hlfs:{local_directory}")
    mounted_cluster.run("put", "-", f"hlfs:{local_directory}/outside", input="unrelated")
    for name in ("inside", "outside"):
        (local_directory / name).write_text("new")
    (home / "inside").symlink_to(home / home.parent.name / "file")
    (home / "outside").symlink_to(local_directory / "outside")
    expect_refusal(mounted_cluster, "on no hlfs mount", "put", *options, *local_directory.iterdir(), home)
    assert mounted_cluster.run("get", f"hlfs:{local_directory}/outside", "-").stdout == "unrelated"
    assert (home / "inside").is_symlink() and (home / "inside").read_text() == "new"


@pytest.mark.parametrize("path", ["dangling/a", "dangling/a/.", "dangling/.", "dangling/a/b", "dangling/"])
def test_mkdir_creates_nothing_behind_a_dangling_symlink(mounted_cluster, home, path):
    (home / "dangling").symlink_to("missing")
    assert mounted_cluster.run("mkdir", "-p", path, cwd=home, check=False).returncode == 1
    mounted_cluster.run("rm", "-f", "dangling/a", cwd=home)
    assert not (home / "missing").exists()


def test_get_refuses_its_source_as_standard_output(mounted_cluster, home):
    (home / "all").write_text("reads")
    with open(home / "all", "ab") as output:
        command = [*mounted_cluster.get_command_prefix(), "get", home.parent / "file", home / "all", "-"]
        result = subprocess.run(command, stdout=output, stderr=subprocess.PIPE, text=True)
    assert result.returncode == 1 and "same file" in result.stderr
    assert (home / "all").read_text() == "readspublished"


def test_mount_of_another_cluster_is_refused(start_cluster, home):
    other_cluster = start_cluster(1)
    other_cluster.run("mkdir", f"/{home.parent.name}")
    expect_refusal(other_cluster, "another cluster", "rm", "-rf", home.parent.name, cwd=home.parents[1])
    assert other_cluster.run("ls", "/").stdout.split() == [home.parent.name]


def test_path_with_two_meanings_is_refused(mounted_cluster, home, tmp_path):
    mounted_cluster.run("mkdir", "-p", tmp_path / "literal")
    with bind_mount(home, tmp_path):
        expect_refusal(mounted_cluster, "ambiguous", "rm", "-rf", tmp_path / home.parent.name)
        assert mounted_cluster.run("ls", f"hlfs:{tmp_path}").stdout == "literal\n"
    with bind_mount(f"{mounted_cluster.get_mount(0)}{tmp_path}", tmp_path):
        assert mounted_cluster.run("ls", tmp_path).stdout == "literal\n"


@pytest.mark.parametrize("umask, options, expected_modes", [
    (0o077, [], [0o700, 0o700]), (0o002, [], [0o775, 0o775]), (0o277, [], [0o700, 0o500]),
    (0o077, ["-m", "755"], [0o700, 0o755])])
def test_mkdir_applies_the_umask(mounted_cluster, directories, umask, options, expected_modes):
    root = directories[0]
    mounted_cluster.run("mkdir", "-p", *options, f"/{root.name}/a/b/c", umask=umask)
    mounted_cluster.run("mkdir", *options, f"/{root.name}/d", umask=umask)
    assert [(root / name).stat().st_mode & 0o7777 for name in ("a", "d", "a/b", "a/b/c")] == 2 * expected_modes
