# With a new data disk, a server uses an unmounted blob directory

Status: open

**Found by** a tester model.

**Effect.** A server starts with an empty data directory while a blob disk is neither mounted nor in `/etc/fstab`. It stores blobs in the enclosing file system, takes that one's capacity as its weight,
and reports no problem.

**Cause.** Only the data directory's `blob_disks` file records that a blob directory was a mount point. A fix needs that record in the cluster map or the witness directory.

**Workaround.** List the blob disks in `/etc/fstab`.

**Test.** `test_restore_limits.py::test_server_with_a_new_data_disk_leaves_an_unmounted_blob_directory_unused`, an expected failure.
