#!/usr/bin/python3
"""Generates tests/fixtures/oversized-bucket.tar.xz. HLFS_BINARY and the package hlfs must be those of release 0.1.0."""
import concurrent.futures
import ctypes
import itertools
import shutil
import tarfile
import time

from fixture_archive import remove_owner
from format_fixture import FLUSH_INTERVAL_SECONDS
from local_cluster import REPOSITORY, create_local_cluster, import_hlfs

ARCHIVE = REPOSITORY / "tests/fixtures/oversized-bucket.tar.xz"
NAME_COUNT = 19_300
TEMPORARY_NAME_LIMIT = 16_384
ROOT_ID = 1


def generate_colliding_names():
    hash_key = ctypes.CDLL("libxxhash.so.0").XXH3_64bits_withSeed
    hash_key.argtypes, hash_key.restype = [ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64], ctypes.c_uint64
    stem = b"x" * 247
    yield from (b".%s.a%05d" % (stem, index) for index in range(TEMPORARY_NAME_LIMIT))
    bucket = hash_key(stem, len(stem), ROOT_ID) >> 48
    names = (b"%s%08x" % (stem, index) for index in itertools.count())
    yield from (name for name in names if hash_key(name, len(name), ROOT_ID) >> 48 == bucket)


def generate_fixture():
    names = list(itertools.islice(generate_colliding_names(), NAME_COUNT))
    with create_local_cluster(1) as cluster:
        with import_hlfs().Client(cluster.client_config) as client, concurrent.futures.ThreadPoolExecutor() as pool:
            for part in (names[:TEMPORARY_NAME_LIMIT], names[TEMPORARY_NAME_LIMIT:]):
                list(pool.map(lambda name: client.write_bytes(b"/" + name, b""), part))
        time.sleep(2 * FLUSH_INTERVAL_SECONDS)
        cluster.stop()
        # The log would only repeat the flushed rows.
        log_directory = cluster.get_data_directory(0) / "log"
        shutil.rmtree(log_directory)
        log_directory.mkdir()
        (log_directory / "reset").touch()
        with tarfile.open(ARCHIVE, "w:xz") as archive:
            for path in [*cluster.directory.glob("*.conf"), cluster.directory / "created", log_directory.parent]:
                archive.add(path, path.relative_to(cluster.directory), filter=remove_owner)


if __name__ == "__main__":
    generate_fixture()
