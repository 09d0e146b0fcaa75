"""File commands beside another client's renames."""
import concurrent.futures
import contextlib
import os
import pathlib
import signal
import subprocess

import pytest

from background_calls import repeat_in_background
from local_cluster import HLFS_BINARY, import_hlfs, pause_processes, wait_until

hlfs = import_hlfs()
MIB = 1 << 20
REPETITION_COUNT = 40


@pytest.fixture
def client(shared_cluster):
    with contextlib.closing(hlfs.Client(shared_cluster.client_config)) as client:
        yield client


@pytest.mark.parametrize("nested_path", ["", "/nested"])
def test_recursive_removal_spares_directories_that_left_the_tree(shared_cluster, client, nested_path):
    run_count, file_count = 40, 150
    root = f"/removal{len(nested_path)}"

    def create_run(index):
        client.makedirs(f"{root}/old/{index}{nested_path}")
        for file_index in range(file_count):
            client.write_bytes(f"{root}/old/{index}{nested_path}/{file_index}", b"")
        client.link(f"{root}/marker", f"{root}/old/{index}{nested_path}/marker")

    def count_saved_files():
        paths = [f"{root}/saved/{name}{nested_path}" for name in client.listdir(f"{root}/saved")]
        return sum(len(client.listdir(path)) for path in paths if client.exists(path))

    client.makedirs(f"{root}/old")
    client.mkdir(f"{root}/saved")
    client.write_bytes(f"{root}/marker", b"")  # Its link count shows that the removal has begun.
    with concurrent.futures.ThreadPoolExecutor(run_count) as executor:
        list(executor.map(create_run, range(run_count)))
    command = [HLFS_BINARY, "--config", shared_cluster.client_config, "rm", "-r", f"{root}/old"]
    with subprocess.Popen(command) as removal:
        while client.stat(f"{root}/marker").st_nlink > run_count:
            assert removal.poll() in (None, 0)
        with pause_processes(*([removal.pid] if removal.returncode is None else [])):
            for index in range(run_count):
                with contextlib.suppress(FileNotFoundError):
                    client.rename(f"{root}/old/{index}", f"{root}/saved/{index}")
            saved_count = count_saved_files()
    assert removal.returncode == 0
    # The removal has at most 1,025 unlinks in flight, and those precede the renames.
    assert count_saved_files() >= saved_count - 1025


def test_get_beside_a_rename_into_place_copies_one_version(shared_cluster, client, tmp_path):
    versions = [b"A" * 5 * MIB, b"B" * 6 * MIB]
    client.mkdir("/versions")
    for index, content in enumerate(versions):
        client.write_bytes(f"/versions/{index}", content)
    client.link("/versions/1", "/versions/result")

    def replace_result(index):
        client.link(f"/versions/{index % 2}", "/versions/result.tmp")
        client.rename("/versions/result.tmp", "/versions/result")

    with repeat_in_background(replace_result):
        for _ in range(REPETITION_COUNT):
            shared_cluster.run("get", "/versions/result", tmp_path)
            is_one_version = (tmp_path / "result").read_bytes() in versions
            assert is_one_version


def test_get_beside_a_rename_into_place_keeps_the_content_of_other_links(shared_cluster, client, tmp_path):
    client.mkdir("/links")
    for index in range(2):
        client.write_bytes(f"/links/{index}", b"%d" % index)
    replaced_paths = [f"/links/latest{index}" for index in range(4)]
    for path in replaced_paths:
        client.link("/links/1", path)

    with contextlib.ExitStack() as stack:
        for path in replaced_paths:
            def replace_link(index, path=path):
                client.link(f"/links/{index % 2}", f"/{os.path.basename(path)}.tmp")
                client.rename(f"/{os.path.basename(path)}.tmp", path)

            stack.enter_context(repeat_in_background(replace_link))
        for _ in range(REPETITION_COUNT):
            shared_cluster.run("get", "-r", "-j", 1, "/links/0", "/links/1", *replaced_paths, tmp_path)
            assert [(tmp_path / name).read_text() for name in "01"] == ["0", "1"]


def test_long_listing_has_one_name_of_a_renamed_file(shared_cluster, client):
    paths = ["/renamed/result.tmp", "/renamed/result"]
    client.mkdir("/renamed")
    client.write_bytes(paths[0], b"data")
    with repeat_in_background(lambda index: client.rename(paths[index % 2], paths[1 - index % 2])):
        for _ in range(REPETITION_COUNT):
            assert [file["size_bytes"] for file in shared_cluster.run_json("ls", "/renamed")] == [4]
            assert len(client.listdir_stat("/renamed")) == 1


def test_long_listing_has_each_file_once_beside_a_rename_into_place(shared_cluster, client):
    def replace_result(_index):
        client.write_bytes("/replaced/result.tmp", b"data")
        client.rename("/replaced/result.tmp", "/replaced/result")

    client.mkdir("/replaced")
    replace_result(0)
    with repeat_in_background(replace_result):
        for _ in range(REPETITION_COUNT):
            file_ids = {file["name"]: file["file_id"] for file in shared_cluster.run_json("ls", "/replaced")}
            assert "result" in file_ids and len(set(file_ids.values())) == len(file_ids)
            for _ in range(10):
                assert {status.st_nlink for status in client.listdir_stat("/replaced").values()} == {1}


def test_killed_get_leaves_no_partial_file_under_the_final_name(shared_cluster, client, tmp_path):
    client.write_bytes("/killed", b"x" * 2 * MIB)
    command = ["prlimit", f"--fsize={MIB}", "--core=0", HLFS_BINARY, "--config", shared_cluster.client_config]
    assert subprocess.run([*command, "get", "/killed", tmp_path]).returncode == -signal.SIGXFSZ
    assert not (tmp_path / "killed").exists()


@pytest.mark.parametrize("replacement", ["symlink", "rename"])
@pytest.mark.parametrize("command", ["get", "put"])
def test_copy_of_a_replaced_directory_has_one_version(shared_cluster, client, tmp_path, command, replacement):
    file_count = 400
    source_module, target_module = (client, os) if command == "get" else (os, client)
    source_open, target_open = (client.open, open) if command == "get" else (open, client.open)
    client.makedirs(str(tmp_path))

    def create_file(path, content):
        with source_open(path, "w") as file:
            file.write(content)

    for version in ("old", "new"):
        source_module.mkdir(f"{tmp_path}/{version}")
        with concurrent.futures.ThreadPoolExecutor(32) as executor:
            paths = [f"{tmp_path}/{version}/{index}" for index in range(file_count)]
            list(executor.map(create_file, paths, [version] * file_count))
        source_module.symlink(version, f"{tmp_path}/{version}-link")
    source, target = f"{tmp_path}/old" + ("-link/" if replacement == "symlink" else ""), f"{tmp_path}/copy"

    def list_copies():
        with contextlib.suppress(FileNotFoundError):
            return target_module.listdir(target)
        return []

    arguments = [HLFS_BINARY, "--config", shared_cluster.client_config, command, "-j", "1", "-r", source, target]
    with subprocess.Popen(arguments, stderr=subprocess.PIPE, text=True) as process:
        while len(list_copies()) < 2:
            assert process.poll() in (None, 0)
        with pause_processes(*([process.pid] if process.returncode is None else [])):
            if replacement == "symlink":
                source_module.rename(f"{tmp_path}/new-link", f"{tmp_path}/old-link")
            else:
                source_module.rename(f"{tmp_path}/old", f"{tmp_path}/archived")
                source_module.rename(f"{tmp_path}/new", f"{tmp_path}/old")
        error_text = process.communicate()[1]
    for name in list_copies():
        with target_open(f"{target}/{name}", "r") as file:
            assert file.read() == "old"
    assert (process.returncode, len(list_copies())) == (0, file_count), error_text


@pytest.mark.native_only
def test_terminated_copy_fails_as_the_first_process_of_a_container(shared_cluster, client):
    client.mkdir("/container")
    command = ["unshare", "--pid", "--fork", "--kill-child", *shared_cluster.get_command_prefix(), "put", "-",
               "/container/file"]
    with subprocess.Popen(command, stdin=subprocess.PIPE) as process:
        wait_until(lambda: client.listdir("/container"))
        os.kill(int(pathlib.Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text()), signal.SIGTERM)
        assert process.wait(60) == 128 + signal.SIGTERM
