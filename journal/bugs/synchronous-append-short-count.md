# A failed `O_SYNC` append returned a short count instead of its error
Status: fixed

- **Found by:** a tester model. The [fix for divided appends](divided-append-interleaves.md) introduced it.
- **Symptom:** if the home refused a divided append with `O_WRONLY` and `O_SYNC`, the call counted its earlier parts, although none was
  stored. Such a call that ended at an invalid address also returned before its commit.
- **Cause:** `fuse_direct_io` returns the acknowledged bytes instead of a later error, and sends no `FSYNC`. Storing each part at once would
  interleave records silently.
- **Fix:** at the first part, the mount reads the call's bytes from the caller's memory and commits them. It only acknowledges the later
  parts. That needs the permission to trace, as does the call's length. If a seccomp filter denies only `process_vm_readv` to the mount,
  it collects the parts as before.
- **Failed attempt:** using the page cache for such descriptors. The kernel then sends `FSYNC`, and the test passes. But it also divides
  [unreadable appends](unreadable-append.md) at pages: 2 of 240 AIO records of 9,000 bytes from two mounts were torn, and none before.
- **Tests:** `test_mount_synchronous_appends.py`.
- **Cost:** not measured.
