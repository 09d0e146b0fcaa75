"""One write of a 4 MiB block, which the kernel divides into requests of 1 MiB, becomes visible at once."""
import concurrent.futures
import os

BLOCK_BYTES = 4 << 20


def observe_sizes(written_directory, observed_directory):
    """Returns the sizes that new files have during their only write."""
    sizes = set()
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        for name in map(str, range(8)):
            with open(written_directory / name, "wb", buffering=0) as file:
                write = executor.submit(file.write, bytes(BLOCK_BYTES))
                while not write.done():
                    sizes.add(os.stat(observed_directory / name).st_size)
                assert write.result() == BLOCK_BYTES
            sizes.add(os.stat(observed_directory / name).st_size)
    return sizes


def test_write_of_one_block_has_no_intermediate_size(directories):
    sizes = [observe_sizes(directories[0], directory) - {0} for directory in directories]
    assert sizes == [{BLOCK_BYTES}] * 2
