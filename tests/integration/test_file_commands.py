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
    assert "octal" in get_error(shared_cluster, "mkdir", "-m", "9", f"{directory}/new")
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
