"""The library stores only extended attributes that a mount can read."""
import errno

import pytest

from local_cluster import import_hlfs

hlfs = import_hlfs()


def test_names_outside_the_supported_namespaces_are_refused(shared_cluster):
    with hlfs.Client(shared_cluster.client_config) as client:
        client.write_bytes("/file", b"")
        for name in ("checksum", "system.posix_acl_access", "security.selinux"):
            with pytest.raises(OSError) as raised:
                client.setxattr("/file", name, b"value")
            assert raised.value.errno == errno.EOPNOTSUPP
        for name in ("trusted.checksum", "user.checksum"):
            client.setxattr("/file", name, b"value")
        assert client.listxattr("/file") == ["trusted.checksum", "user.checksum"]
