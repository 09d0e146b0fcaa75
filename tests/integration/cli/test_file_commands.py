"""hlfs ls, put, get, mv, ln, rm, mkdir, info and layout."""
import os
import pty
import random
import stat
import subprocess

import pytest

from local_cluster import HLFS_BINARY

BLOCK_BYTES = 4 << 20


@pytest.fixture
def directory(shared_cluster, request):
    path = f"/{request.node.name}"
    shared_cluster.run("mkdir", path)
    return path


def get_error(cluster, *arguments):
    result = cluster.run(*arguments, check=False)
    assert result.returncode == 1
    return result.stderr


def describe_tree(root):
    """Returns what a copy keeps of each name, with hard links as the first name of their file."""
    first_names, description = {}, {}
    for path in sorted([root, *root.rglob("*")]):
        status, name = path.lstat(), str(path.relative_to(root))
        content = os.readlink(path) if path.is_symlink() else path.read_bytes() if path.is_file() else None
        description[name] = (status.st_mode, status.st_mtime_ns, first_names.setdefault(status.st_ino, name), content)
    return description


def create_sample_tree(root):
    (root / "a/b/empty").mkdir(parents=True)
    for size in (0, 1, 20_000, BLOCK_BYTES, 2 * BLOCK_BYTES + 1):
        (root / f"a/{size}").write_bytes(random.randbytes(size))
    for index in range(30):
        os.link(root / "a/20000", root / f"a/b/link{index}")
    (root / os.fsdecode(b"\xff\n" + b"x" * 253)).write_bytes(random.randbytes(BLOCK_BYTES + 1))
    with open(root / "sparse", "wb") as file:
        file.seek(3 * BLOCK_BYTES - 2)
        file.write(b"data")
        file.truncate(8 * BLOCK_BYTES)
    (root / "dangling").symlink_to("missing")
    (root / "a/loop").symlink_to("..")
    os.mkfifo(root / "fifo")
    (root / "a/1").chmod(0o400)
    os.utime(root / "a/0", ns=(1, 1_234_567_890_123_456_789))
    (root / "a/b").chmod(0o1750)


def test_recursive_copy_keeps_everything_and_can_be_repeated(shared_cluster, directory, tmp_path):
    create_sample_tree(tmp_path / "tree")
    (tmp_path / "copy").mkdir()
    for _ in range(2):
        shared_cluster.run("put", "-r", tmp_path / "tree", directory)
        shared_cluster.run("get", "-r", f"{directory}/tree", tmp_path / "copy")
        assert describe_tree(tmp_path / "copy/tree") == describe_tree(tmp_path / "tree")
    assert shared_cluster.run_json("info", f"{directory}/tree/sparse")["allocated_bytes"] < BLOCK_BYTES
    assert (tmp_path / "copy/tree/sparse").stat().st_blocks * 512 < BLOCK_BYTES
    assert shared_cluster.run_json("info", f"{directory}/tree/a/20000")["link_count"] == 31

    shared_cluster.run("ln", "-s", directory, f"{directory}/tree/outside")
    shared_cluster.run("ln", f"{directory}/tree/a/20000", directory)
    shared_cluster.run("rm", "-r", f"{directory}/tree")
    assert [(file["name"], file["link_count"]) for file in shared_cluster.run_json("ls", directory)] == [("20000", 1)]


def test_streams(shared_cluster, directory):
    text = "ACGT" * (BLOCK_BYTES // 2) + "N"
    shared_cluster.run("put", "-", f"{directory}/file", input=text)
    assert shared_cluster.run("get", f"{directory}/file", "-").stdout == text
    shared_cluster.run("put", "/dev/stdin", f"{directory}/file", input="short")
    assert shared_cluster.run("get", f"{directory}/file", "/dev/stdout").stdout == "short"


def test_put_replaces_the_name_and_not_the_linked_file(shared_cluster, directory, tmp_path):
    shared_cluster.run("put", "-", f"{directory}/reference", input="old")
    shared_cluster.run("ln", f"{directory}/reference", f"{directory}/link")
    (tmp_path / "link").write_text("new")
    shared_cluster.run("put", tmp_path / "link", directory)
    assert shared_cluster.run("get", f"{directory}/reference", f"{directory}/link", "-").stdout == "oldnew"


def test_get_does_not_write_through_a_local_symlink(shared_cluster, directory, tmp_path):
    shared_cluster.run("mkdir", f"{directory}/nested")
    shared_cluster.run("put", "-", f"{directory}/nested/file", input="data")
    (tmp_path / "outside").mkdir()
    (tmp_path / "copy").mkdir()
    (tmp_path / "copy/nested").symlink_to(tmp_path / "outside")
    assert "Not a directory" in get_error(shared_cluster, "get", "-r", f"{directory}/.", tmp_path / "copy")
    assert not list((tmp_path / "outside").iterdir())


def test_errors_name_the_cause_and_change_nothing(shared_cluster, directory, tmp_path):
    file, local_file = f"{directory}/file", tmp_path / "file"
    local_file.write_text("local")
    shared_cluster.run("put", "-", file, input="remote")
    assert "missing" in get_error(shared_cluster, "get", f"{directory}/missing", local_file)
    assert "needs a file name" in get_error(shared_cluster, "put", "/dev/null", f"{directory}/")
    assert "No such file" in get_error(shared_cluster, "put", tmp_path / "missing", file)
    assert "No such file" in get_error(shared_cluster, "put", local_file, f"{directory}/missing/file")
    assert "use -r" in get_error(shared_cluster, "put", tmp_path, directory)
    assert "two sources" in get_error(shared_cluster, "put", local_file, local_file, directory)
    assert "255" in get_error(shared_cluster, "mkdir", f"{directory}/{'x' * 256}")
    assert "octal" in shared_cluster.run("mkdir", "-m", "9", f"{directory}/new", check=False).stderr
    assert "File exists" in get_error(shared_cluster, "mv", "-n", file, file)
    assert "Is a directory" in get_error(shared_cluster, "rm", directory)
    for path in ("/", f"{directory}/.", f"{directory}/.."):
        assert "refusing" in get_error(shared_cluster, "rm", "-r", path)
    shared_cluster.run("rm", "-f", f"{directory}/missing")
    assert local_file.read_text() == "local"
    assert shared_cluster.run("ls", directory).stdout == "file\n"
    assert shared_cluster.run("get", file, "-").stdout == "remote"


def test_names_survive_in_json(shared_cluster, directory):
    names = [b"\xff\xfe", b"line\nbreak", b"back\\x41", "é\U0001f9ec".encode(), b"\xc0\xaf"]
    names += [b"\xed\xa0\x80", b"\xe2\x82"]
    shared_cluster.run("mkdir", *(directory.encode() + b"/" + name for name in names))
    escaped_names = [file["name"] for file in shared_cluster.run_json("ls", directory)]
    assert [name.encode().decode("unicode_escape").encode("latin-1") for name in escaped_names] == sorted(names)
    assert "é\U0001f9ec" in escaped_names
    assert sorted(shared_cluster.run("ls", "-U", directory).stdout.splitlines()) == sorted(escaped_names)


@pytest.mark.wide_only
def test_info_and_layout_agree(shared_cluster, directory):
    shared_cluster.run("put", "-", f"{directory}/file", input="data")
    for index in range(12):
        shared_cluster.run("ln", f"{directory}/file", f"{directory}/link{index}")
    infos = [shared_cluster.run_json("info", f"{directory}/link{index}") for index in range(12)]
    infos.append(shared_cluster.run_json("info", f"{directory}/file"))
    assert len({(info["file_id"], info["data_server"]) for info in infos}) == 1
    assert {(info["link_count"], info["migration_state"]) for info in infos} == {(13, "placed")}
    assert {info["hop_count"] for info in infos} == {0, 1}

    ranges = shared_cluster.run_json("layout", directory)["ranges"]
    assert [item["first_bucket"] for item in ranges] + [65536] == [0] + [item["last_bucket"] + 1 for item in ranges]
    assert {item["server"] for item in ranges if item["is_granted"]} >= {info["hashed_server"] for info in infos}
    assert shared_cluster.run_json("info", "/")["file_id"] == 1
    assert shared_cluster.run("ls", "-l", f"{directory}/file").stdout.startswith(stat.filemode(stat.S_IFREG | 0o644))


def test_progress_appears_on_a_terminal(shared_cluster, directory):
    terminal, child_terminal = pty.openpty()
    command = [HLFS_BINARY, "--config", shared_cluster.client_config, "put", "-", f"{directory}/file"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stderr=child_terminal) as process:
        os.close(child_terminal)
        output = os.read(terminal, 4096)
        process.communicate()
    os.close(terminal)
    assert process.returncode == 0
    assert b"names" in output


def list_files(cluster, path):
    return {file["name"]: file for file in cluster.run_json("ls", path)}


def test_bracketed_argument_names_no_other_file(shared_cluster):
    shared_cluster.run("mkdir", "/old", "/[old]")
    shared_cluster.run("rm", "-r", "[old]")
    assert {"old", "[old]"} & set(list_files(shared_cluster, "/")) == {"old"}


def test_parser_syntax_is_data_in_paths(shared_cluster, directory, tmp_path):
    names, option_names = ["[a,b]", "[]", "++", "%%", "{}", "ls", "a=[b]"], ["-r", "--", "--jobs=[1]"]
    for name in names + option_names:
        (tmp_path / name).write_text(name)
    shared_cluster.run("put", *names, "--", *option_names, directory, cwd=tmp_path)
    assert sorted(list_files(shared_cluster, directory)) == sorted(names + option_names)
    for name in names:
        shared_cluster.run("mkdir", name)
        assert shared_cluster.run_json("info", name)["path"] == name
        shared_cluster.run("rm", "-d", f"/{name}")


def test_later_source_replaces_the_files_of_an_earlier_one(shared_cluster, directory, tmp_path):
    for source in ("base", "update"):
        (tmp_path / source).mkdir()
        for index in range(100):
            (tmp_path / source / str(index)).write_text(source)
    (tmp_path / "links").mkdir()
    for name in ("first", "second"):
        os.link(tmp_path / "base/0", tmp_path / "links" / name)
    shared_cluster.run("put", "-r", "base/.", "update/.", "links/.", directory, cwd=tmp_path)
    shared_cluster.run("get", "-r", directory, tmp_path / "copy")
    assert {(tmp_path / f"copy/{index}").read_text() for index in range(100)} == {"update"}
    assert (tmp_path / "copy/first").read_text() == "base"
    assert (tmp_path / "copy/first").samefile(tmp_path / "copy/second")


def test_only_a_copy_without_recursion_follows_a_source_symlink(shared_cluster, directory, tmp_path):
    (tmp_path / "run").mkdir()
    (tmp_path / "file").write_text("data")
    targets = {"latest": "run", "reference": "file", "dangling": "missing"}
    for name, target in targets.items():
        (tmp_path / name).symlink_to(target)
    shared_cluster.run("put", "-r", *targets, directory, cwd=tmp_path)
    assert {name: file.get("symlink_target") for name, file in list_files(shared_cluster, directory).items()} == targets
    shared_cluster.run("put", "reference", f"{directory}/file", cwd=tmp_path)
    shared_cluster.run("put", "-r", "latest/", f"{directory}/run", cwd=tmp_path)
    files = list_files(shared_cluster, directory)
    assert (files["file"]["type"], files["run"]["type"]) == ("regular", "directory")


def test_copy_onto_a_named_symlink_updates_its_file(shared_cluster, directory, tmp_path):
    shared_cluster.run("put", "-", f"{directory}/file", input="old")
    shared_cluster.run("ln", "-s", "file", f"{directory}/link")
    (tmp_path / "file").write_text("local")
    (tmp_path / "link").symlink_to(tmp_path / "file")
    shared_cluster.run("put", tmp_path / "file", f"{directory}/link")
    assert shared_cluster.run("get", f"{directory}/file", "-").stdout == "local"
    shared_cluster.run("put", "-", f"{directory}/link", input="stream")
    shared_cluster.run("get", f"{directory}/file", "link", cwd=tmp_path)
    assert (tmp_path / "file").read_text() == "stream" and (tmp_path / "link").is_symlink()
    (tmp_path / "file").unlink()
    assert "dangling" in get_error(shared_cluster, "get", f"{directory}/file", tmp_path / "link")
    assert not (tmp_path / "file").exists()


@pytest.mark.parametrize("size", [10, BLOCK_BYTES + 10])
def test_repeated_copy_keeps_the_other_links_of_an_unchanged_file(shared_cluster, directory, tmp_path, size):
    (tmp_path / "first").write_bytes(b"x" * size)
    os.link(tmp_path / "first", tmp_path / "second")
    shared_cluster.run("put", "-r", f"{tmp_path}/.", directory)
    shared_cluster.run("ln", f"{directory}/first", f"{directory}/outside")
    shared_cluster.run("put", "-r", f"{tmp_path}/.", directory)
    assert [file["link_count"] for file in shared_cluster.run_json("ls", directory)] == [3, 3, 3]

    status = (tmp_path / "first").stat()
    (tmp_path / "first").write_bytes(b"x" * (size - 1) + b"y")
    os.utime(tmp_path / "first", ns=(status.st_atime_ns, status.st_mtime_ns))
    shared_cluster.run("put", "-r", f"{tmp_path}/.", directory)
    names = ("first", "second", "outside")
    assert [shared_cluster.run("get", f"{directory}/{name}", "-").stdout[-1] for name in names] == ["y", "y", "x"]


def test_mode_of_mkdir_does_not_apply_to_parents(shared_cluster, directory):
    shared_cluster.run("mkdir", "-p", "-m", "700", f"{directory}/shared/private")
    modes = [shared_cluster.run_json("info", f"{directory}/{path}")["mode"] for path in ("shared", "shared/private")]
    assert modes == ["0755", "0700"]


def test_unwritable_output_is_an_error(shared_cluster, directory):
    shared_cluster.run("mkdir", *(f"{directory}/{index:0200}" for index in range(100)))
    listings = [["ls", directory, *options] for options in ([], ["-l"], ["--json"], ["-U"])]
    with open("/dev/full", "w") as full_device:
        for arguments in [*listings, ["layout", directory, "--json"], ["completion"]]:
            command = [HLFS_BINARY, "--config", shared_cluster.client_config, *arguments]
            result = subprocess.run(command, stdout=full_device, stderr=subprocess.PIPE, text=True)
            assert result.returncode == 1 and "standard output" in result.stderr, arguments
        command = [HLFS_BINARY, "--config", shared_cluster.client_config, "get", f"{directory}/missing", "."]
        assert subprocess.run(command, stderr=full_device).returncode == 1


def test_copy_never_replaces_a_special_file_behind_a_symlink(shared_cluster, directory, tmp_path):
    shared_cluster.run("put", "-", f"{directory}/log", input="data")
    os.mkfifo(tmp_path / "fifo")
    (tmp_path / "log").symlink_to("fifo")
    assert "special file" in get_error(shared_cluster, "get", f"{directory}/log", tmp_path)
    assert (tmp_path / "log").is_fifo()


def test_usage_error_names_the_unexpected_argument(shared_cluster):
    assert "/second" in shared_cluster.run("ls", "--", "/first", "/second", check=False).stderr
