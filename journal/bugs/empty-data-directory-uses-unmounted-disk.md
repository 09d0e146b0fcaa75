# With a new data disk, an unmounted blob directory is used

Status: open

- **Found by:** a tester model.
- **Symptom:** A server starts with an empty data directory while a blob disk is neither mounted nor in `/etc/fstab`. It stored 163 blobs on the enclosing file system, whose capacity
  raised its weight from 4 to 127. The status had no problem.
- **Cause:** Only the data directory's `blob_disks` records the mount depths of the blob directories.
- **Attempts:** None was built. The depths need a second copy, in the cluster map or the witness directory. With the map, the server has opened its blob disks before it learns them.
- **Test:** `test_unmounted_blob_disk.py`, an expected failure.
