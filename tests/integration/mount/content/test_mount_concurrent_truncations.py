"""Two mounts that truncate one mapped file at the same time cannot wait for all of each other's pages."""
import concurrent.futures
import itertools
import mmap
import os
import pathlib
import threading

from local_cluster import pause_processes, wait_until
from mount_support import MIB, requires_fuse

pytestmark = requires_fuse

FILE_BYTES = 8 * MIB
KEPT_BYTES = 4 * MIB
STORE_OFFSET = 7 * MIB


def is_waiting_for_mount(thread_id):
    return pathlib.Path(f"/proc/self/task/{thread_id}/wchan").read_text() == "request_wait_answer"


def test_store_of_a_former_value_follows_two_concurrent_truncations(mounted_cluster, directories):
    def truncate_file(file, size, thread_ids):
        thread_ids.append(threading.get_native_id())
        os.ftruncate(file.fileno(), size)

    def store_after_truncations(name):
        """Returns the stored byte, or None if the lower size has come last."""
        (directories[0] / name).write_bytes(b"x" * FILE_BYTES)
        with (open(directories[0] / name, "r+b") as first, mmap.mmap(first.fileno(), FILE_BYTES) as first_mapping,
              open(directories[1] / name, "r+b") as second, mmap.mmap(second.fileno(), FILE_BYTES) as second_mapping):
            assert second_mapping[STORE_OFFSET] == ord("x")
            # The kernel writes no page back during a truncation, so these block both mounts' invalidations.
            first_mapping[0] = ord("1")
            for offset in range(1, KEPT_BYTES, mmap.PAGESIZE):
                second_mapping[offset] = ord("2")
            thread_ids = []
            with pause_processes(mounted_cluster.get_mount_pid(1)):
                calls = [executor.submit(truncate_file, file, size, thread_ids)
                         for file, size in [(first, KEPT_BYTES), (second, FILE_BYTES)]]
                wait_until(lambda: len(thread_ids) == 2 and all(map(is_waiting_for_mount, thread_ids)))
            for call in calls:
                call.result()
            if os.fstat(first.fileno()).st_size != FILE_BYTES:
                return None
            second_mapping[STORE_OFFSET] = ord("x")
            second_mapping.flush()
        return (directories[0] / name).read_bytes()[STORE_OFFSET]

    with concurrent.futures.ThreadPoolExecutor(2) as executor:
        results = (store_after_truncations(str(index)) for index in range(100))
        stored_bytes = list(itertools.islice((byte for byte in results if byte is not None), 3))
    assert stored_bytes == [ord("x")] * 3
