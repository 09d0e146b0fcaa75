"""The file handles that an NFS server needs."""
import ctypes
import os
import signal

import pytest

from known_issues import expect_failure
from local_cluster import kill_process
from mount_support import LIBC, get_node_id


@pytest.mark.native_only
@pytest.mark.skipif(os.geteuid() != 0, reason="open_by_handle_at needs CAP_DAC_READ_SEARCH")
def test_file_handle_survives_a_remount(mounted_cluster, directories):
    def open_handle():
        """Returns 0, or the errno."""
        mount_descriptor = os.open(mounted_cluster.get_mount(0), os.O_RDONLY)
        descriptor = LIBC.open_by_handle_at(mount_descriptor, handle, os.O_RDONLY)
        error_number = ctypes.get_errno() if descriptor < 0 else 0
        for open_descriptor in {mount_descriptor, descriptor} - {-1}:
            os.close(open_descriptor)
        return error_number

    (directories[0] / "sample").write_text("ACGT")
    handle = get_node_id(directories[0] / "sample")
    with expect_failure("file-handles-become-stale"):
        assert open_handle() == 0
        kill_process(mounted_cluster.get_mount_pid(0), signal.SIGTERM)
        mounted_cluster.start()
        assert open_handle() == 0, "after the remount"
