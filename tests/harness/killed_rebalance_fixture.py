#!/usr/bin/python3
"""Generates tests/fixtures/killed-rebalance-VERSION.tar.xz: four servers, killed while files move to the last one.

HLFS_BINARY must be the program of that release.
"""
import argparse
import os
import pathlib
import tempfile

from fixture_archive import kill_servers_together, write_archive
from local_cluster import REPOSITORY, create_local_cluster

FILE_COUNT = 300


def get_archive_path(version: str) -> pathlib.Path:
    return REPOSITORY / f"tests/fixtures/killed-rebalance-{version}.tar.xz"


def make_content(index: int) -> bytes:
    """Every third file is stored inline."""
    return b"%07d\n" % index * (10 if index % 3 == 0 else 8000)


def list_paths(index: int) -> list[str]:
    """A quarter of the files have a second name, and a quarter have only that one."""
    first_paths = [] if index % 4 == 0 else [f"/run/{index}"]
    return first_paths + ([f"/published/{index}"] if index % 2 == 0 else [])


def generate_fixture(version: str) -> None:
    os.environ["HLFS_WIDE_DIRECTORIES"] = "1"
    with create_local_cluster(3) as cluster, tempfile.TemporaryDirectory() as source_directory:
        for index in range(FILE_COUNT):
            pathlib.Path(source_directory, str(index)).write_bytes(make_content(index))
        cluster.run("put", "-r", source_directory, "/run")
        cluster.run("mkdir", "/published")
        for index in range(0, FILE_COUNT, 2):
            cluster.run("ln", f"/run/{index}", f"/published/{index}")
        cluster.run("rebalance", "pause")
        cluster.run("rm", *(f"/run/{index}" for index in range(0, FILE_COUNT, 4)))
        cluster.run("rebalance", "limit", 1)
        cluster.add_servers(1)
        cluster.run("rebalance", "resume")
        while cluster.run_json("status")["servers"][3]["file_count"] == 0:
            pass  # A delay could let all moves finish.
        kill_servers_together(cluster, 4)
        write_archive(cluster, 4, get_archive_path(version))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("version", help="of the release, such as 0.2.0")
    generate_fixture(parser.parse_args().version)
