"""Shared by the tests of the mount."""
import os

import pytest

MIB = 1 << 20

requires_fuse = pytest.mark.skipif(not os.access("/dev/fuse", os.R_OK | os.W_OK), reason="/dev/fuse is not accessible")


def expect_errno(expected_errno, function, *arguments):
    with pytest.raises(OSError) as raised:
        function(*arguments)
    assert raised.value.errno == expected_errno
