# File handles become stale

Status: open

**Found by** a tester model.

**Symptom.** After `du` has traversed an exported mount, NFS clients cannot read the files that they had listed.

**Cause.** A FUSE handle contains the mount's node id, which has no meaning once the kernel has forgotten that node.

**Proposed fix.** Encode the file id in the node id and its generation, and answer the lookups of `.` and `..` for unknown nodes.

**Test.** `test_mount_file_handles.py::test_file_handle_survives_a_remount`.
