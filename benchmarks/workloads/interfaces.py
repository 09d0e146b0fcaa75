"""Times the command line, the Python package and fsspec on small and large inputs, and checks what they return.

Needs `make build-all`. Local files go to $TMPDIR.
"""
import argparse
import concurrent.futures
import filecmp
import functools
import os
import pathlib
import random
import subprocess
import sys
import tempfile
import time
from typing import Any, Callable

from harness.processes import DEFAULT_PROGRAM

sys.path.insert(0, str(DEFAULT_PROGRAM.parents[1] / "python"))
import hlfs.filesystem  # noqa: E402

SMALL_CONTENT = random.randbytes(4096)
MEBIBYTE = random.randbytes(1 << 20)
LARGE_MEBIBYTES = 512
DIRECTORY_COUNT = 200
FILES_PER_DIRECTORY = 200


def print_rate(label: str, amount: float, unit: str, function: Callable[[], Any]) -> Any:
    start_time = time.perf_counter()
    result = function()
    print(f"{label:40} {amount / (time.perf_counter() - start_time):10.0f} {unit}/s", flush=True)
    return result


def run_hlfs(*arguments: Any) -> Any:
    return subprocess.run([DEFAULT_PROGRAM, *arguments], check=True, stdout=subprocess.DEVNULL)


def time_command_line(root: str, local: pathlib.Path) -> None:
    names = [f"{index // FILES_PER_DIRECTORY}/{index}" for index in range(DIRECTORY_COUNT * FILES_PER_DIRECTORY)]
    for name in names:
        (local / "tree" / name).parent.mkdir(parents=True, exist_ok=True)
        (local / "tree" / name).write_bytes(SMALL_CONTENT)
    (local / "large").write_bytes(MEBIBYTE * LARGE_MEBIBYTES)
    print_rate("hlfs info", 50, "runs", lambda: [run_hlfs("info", root) for _ in range(50)])
    print_rate("hlfs put -r, 4 KiB", len(names), "files", lambda: run_hlfs("put", "-r", local / "tree", root))
    print_rate("hlfs get -r, 4 KiB", len(names), "files", lambda: run_hlfs("get", "-r", f"{root}/tree", local / "copy"))
    print_rate("hlfs rm -r", len(names), "names", lambda: run_hlfs("rm", "-r", f"{root}/tree"))
    print_rate("hlfs put, large", LARGE_MEBIBYTES, "MiB", lambda: run_hlfs("put", local / "large", root))
    print_rate("hlfs get, large", LARGE_MEBIBYTES, "MiB", lambda: run_hlfs("get", f"{root}/large", local / "copy"))
    assert filecmp.cmpfiles(local / "tree", local / "copy", names, shallow=False)[0] == names
    assert filecmp.cmp(local / "large", local / "copy/large", shallow=False)


def time_small_files(root: str) -> None:
    client, filesystem = hlfs.Client(), hlfs.filesystem.HlfsFileSystem()
    client.mkdir(f"{root}/flat")
    paths = [f"{root}/flat/{index}" for index in range(20000)]
    few_paths = paths[:1000]
    write_file = functools.partial(client.write_bytes, data=SMALL_CONTENT)
    with concurrent.futures.ThreadPoolExecutor(64) as pool:
        print_rate("write_bytes, 4 KiB, 64 threads", 18000, "files", lambda: list(pool.map(write_file, paths[2000:])))
    print_rate("write_bytes, 4 KiB", 1000, "files", lambda: [write_file(path) for path in few_paths])
    piped_files = dict.fromkeys(paths[1000:2000], SMALL_CONTENT)
    print_rate("fsspec pipe, 4 KiB", 1000, "files", lambda: filesystem.pipe(piped_files))
    print_rate("stat", 1000, "files", lambda: [client.stat(path) for path in few_paths])
    contents = print_rate("read_bytes, 4 KiB", 1000, "files", lambda: [client.read_bytes(path) for path in few_paths])
    contents += print_rate("fsspec cat, 4 KiB", 1000, "files", lambda: filesystem.cat(few_paths)).values()
    assert contents == [SMALL_CONTENT] * 2000
    assert len(print_rate("listdir", len(paths), "names", lambda: client.listdir(f"{root}/flat"))) == len(paths)
    print_rate("fsspec ls, with details", len(paths), "names", lambda: filesystem.ls(f"{root}/flat", detail=True))
    print_rate("hlfs ls -l", len(paths), "names", lambda: run_hlfs("ls", "-l", f"{root}/flat"))
    print_rate("rmtree, one directory", len(paths), "names", lambda: client.rmtree(f"{root}/flat"))


def time_large_files(root: str) -> None:
    path = f"{root}/stream"

    def write_stream() -> None:
        with hlfs.Client().open(path, "wb") as file:
            file.writelines([MEBIBYTE] * LARGE_MEBIBYTES)

    def read_stream() -> None:
        with hlfs.Client().open(path, "rb") as file:
            assert all(file.read(len(MEBIBYTE)) == MEBIBYTE for _ in range(LARGE_MEBIBYTES))

    print_rate("file.write, 1 MiB each", LARGE_MEBIBYTES, "MiB", write_stream)
    print_rate("file.read, 1 MiB each", LARGE_MEBIBYTES, "MiB", read_stream)
    content = print_rate("read_bytes, large", LARGE_MEBIBYTES, "MiB", lambda: hlfs.Client().read_bytes(path))
    assert content == MEBIBYTE * LARGE_MEBIBYTES
    print_rate("write_bytes, large", LARGE_MEBIBYTES, "MiB", lambda: hlfs.Client().write_bytes(path, content))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("client_config")
    os.environ["HLFS_CONFIG"] = parser.parse_args().client_config
    root = f"/time-interfaces-{random.randbytes(4).hex()}"
    run_hlfs("mkdir", root)
    try:
        with tempfile.TemporaryDirectory() as local:
            time_command_line(root, pathlib.Path(local))
        time_small_files(root)
        time_large_files(root)
    finally:
        run_hlfs("rm", "-r", root)
