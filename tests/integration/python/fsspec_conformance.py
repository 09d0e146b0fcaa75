"""fsspec's own conformance tests. Debian's version lacks them, so test_current_fsspec.py runs this file."""
import fsspec
import pytest
from fsspec.tests import abstract

from fsspec_support import connect_filesystem


class HlfsFixtures(abstract.AbstractFixtures):
    @pytest.fixture
    def fs(self, shared_cluster):
        return connect_filesystem(shared_cluster, auto_mkdir=True)  # The scenarios write files without their parents.

    @pytest.fixture
    def fs_path(self, fs, tmp_path):
        fs.makedirs(f"/cluster{tmp_path}")
        return f"/cluster{tmp_path}"

    @pytest.fixture
    def local_fs(self):
        """The inherited fixture is a class method, which Debian's pytest cannot call."""
        return fsspec.filesystem("file", auto_mkdir=True)


class TestCopy(abstract.AbstractCopyTests, HlfsFixtures):
    pass


class TestGet(abstract.AbstractGetTests, HlfsFixtures):
    pass


class TestPut(abstract.AbstractPutTests, HlfsFixtures):
    pass


class TestOpen(abstract.AbstractOpenTests, HlfsFixtures):
    pass


class TestPipe(abstract.AbstractPipeTests, HlfsFixtures):
    pass
