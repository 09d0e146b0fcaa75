# In an outage, a mount's process could outlast its `umount`
Status: fixed

- **Found by:** a model, by reading the code.
- **Symptom:** the cluster became unreachable while the mount dropped the entries of deleted files. The process still ran 30 s after `umount`.
- **Cause:** those lookups use a detached copy of the mount, which keeps the session alive, and each of them waited for the cluster.
- **Fix:** once the mount has left its mount point, it fails the requests of the running lookup and starts no other.
- **Test:** `test_mount_background_work.py::test_unmount_during_a_drop_ends_the_process_in_an_outage`.
- **Cost:** one `statx` for each dropped entry (not measured).
