"""The holes that a mount reports have the alignment that programs assume."""
import errno
import os
import random
import subprocess
import tarfile

import pytest

from mount_support import MIB, expect_errno, requires_fuse

pytestmark = requires_fuse

ALIGNMENT_BYTES = 4096


def write_ranges(path, ranges, size):
    """Returns the content of the new file. `ranges` are pairs of an offset and a length."""
    content = bytearray(size)
    with open(path, "wb", buffering=0) as file:
        for offset, length in ranges:
            content[offset:offset + length] = random.Random(offset).randbytes(length)
            os.pwrite(file.fileno(), content[offset:offset + length], offset)
        file.truncate(size)
    return bytes(content)


@pytest.mark.parametrize("ranges, size", [
    ([(0, 96), (136, 120), (800, 150), (2096, 1100), (6000, 9000)], 15000),
    ([(5000, 1), (8191, 2), (20480, 4096), (40000, 10)], 50001),
    ([(4 * MIB - 1, 1), (4 * MIB + 4097, 1), (12 * MIB + 7, 3)], 12 * MIB + 100),
    ([], 5000),
], ids=["small_gaps", "trailing_hole", "several_blocks", "only_a_hole"])
def test_holes_consist_of_whole_blocks(directories, ranges, size):
    write_ranges(directories[0] / "file", ranges, size)
    data_indexes = {index for offset, length in ranges
                    for index in range(offset // ALIGNMENT_BYTES, (offset + length - 1) // ALIGNMENT_BYTES + 1)}
    hole_indexes = set(range(size // ALIGNMENT_BYTES + 2)) - data_indexes

    def find_offset(indexes, offset):
        return min((max(offset, index * ALIGNMENT_BYTES) for index in indexes if index >= offset // ALIGNMENT_BYTES),
                   default=None)

    edges = [0, size, *(edge for offset, length in ranges for edge in (offset, offset + length))]
    offsets = {edge + delta for edge in edges for delta in (-ALIGNMENT_BYTES, -1, 0, 1, ALIGNMENT_BYTES)}
    with open(directories[1] / "file", "rb", buffering=0) as file:
        for offset in sorted(offset for offset in offsets if 0 <= offset < size):
            assert file.seek(offset, os.SEEK_HOLE) == min(find_offset(hole_indexes, offset), size), offset
            if (data_offset := find_offset(data_indexes, offset)) is None:
                expect_errno(errno.ENXIO, file.seek, offset, os.SEEK_DATA)
            else:
                assert file.seek(offset, os.SEEK_DATA) == data_offset, offset


def test_sparse_tar_archives_a_file_with_unaligned_gaps(directories, tmp_path):
    expected = {"matrix.h5": write_ranges(directories[0] / "matrix.h5", [(0, 96), (136, 120), (70001, 9000)], 79001),
                "sample.vcf": write_ranges(directories[0] / "sample.vcf", [(0, 3000)], 3000)}
    subprocess.run(["tar", "--sparse", "-C", directories[1], "-cf", tmp_path / "run.tar", *expected], check=True)
    with tarfile.open(tmp_path / "run.tar") as archive:
        assert {member.name: archive.extractfile(member).read() for member in archive} == expected
