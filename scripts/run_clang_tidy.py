#!/usr/bin/python3
"""Runs clang-tidy on the given sources, except those that have passed with identical inputs before.

The inputs are the checks, clang-tidy's version, the compile commands, and every file that the last build read for them.
"""
import concurrent.futures
import functools
import hashlib
import json
import os
import subprocess
import sys
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[1]
BUILD_DIRECTORY = REPOSITORY / "build/release"
CACHE_DIRECTORY = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache"), "hlfs-clang-tidy")
# Unlike version 19, clang-tidy 22 does not traverse system headers, which take most of the time.
PROGRAM = "clang-tidy-22"
CONFIGURATION = subprocess.check_output([PROGRAM, "--version"]) + (REPOSITORY / ".clang-tidy").read_bytes()
COMPILE_COMMANDS = json.loads((BUILD_DIRECTORY / "compile_commands.json").read_text())


@functools.cache
def hash_file(name: str) -> str:
    path = BUILD_DIRECTORY / name
    return hashlib.sha256(path.read_bytes()).hexdigest() if path.exists() else "missing"


def hash_inputs(source: Path) -> str | None:
    """Returns None if `source` has not been compiled."""
    inputs = []
    for command in (entry["command"] for entry in COMPILE_COMMANDS if entry["file"] == str(source)):
        object_name = command.partition(" -o ")[2].split()[0]
        output = subprocess.check_output(["ninja", "-t", "deps", object_name], cwd=BUILD_DIRECTORY, text=True)
        header, *dependencies = output.strip().splitlines()
        if not header.endswith("(VALID)"):
            return None
        inputs += [command.replace(str(REPOSITORY), ""), *(hash_file(name.strip()) for name in dependencies)]
    return hashlib.sha256(CONFIGURATION + json.dumps(inputs).encode()).hexdigest() if inputs else None


def check_source(name: str) -> bool:
    key = hash_inputs(Path(name).resolve())
    if key and (CACHE_DIRECTORY / key).exists():
        return True
    result = subprocess.run([PROGRAM, "-p", BUILD_DIRECTORY, "--quiet", name], capture_output=True, text=True)
    if result.returncode != 0:
        print(result.stdout + result.stderr, end="", flush=True)
    elif key:
        (CACHE_DIRECTORY / key).touch()
    return result.returncode == 0


if __name__ == "__main__":
    CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)
    # Each call of ninja rewrites a log with many outdated records, which concurrent calls would lose.
    subprocess.run(["ninja", "-t", "recompact"], cwd=BUILD_DIRECTORY, check=True)
    with concurrent.futures.ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        results = list(executor.map(check_source, sys.argv[1:]))
    sys.exit(not all(results))
