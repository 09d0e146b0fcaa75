"""Shared by the tests of the mount."""
import pytest

MIB = 1 << 20


def expect_errno(expected_errno, function, *arguments):
    with pytest.raises(OSError) as raised:
        function(*arguments)
    assert raised.value.errno == expected_errno
