# The release of an OFD lock precedes a child's write

Status: open

- **Found by** a tester model, after the [write fence](../write-fence.md).
- **Symptom.** A parent unlocks an inherited OFD lock, and its child's buffered write then overwrites the next holder's synced bytes. No call fails,
  and no fault is needed. Release 0.3.0 has it too.
- **Cause.** An `fcntl` unlock waits only for the writes of its process, and FUSE does not mark OFD locks. Waiting for all writes made SQLite 50 times
  slower beside a large writer.
- **Proposed fix.** Read the caller's `fcntl` command, and wait for all writes unless it is `F_SETLK` or `F_SETLKW`. That read must not block on a
  caller in `execve`. Not tried.
- **Test.** `test_faults_fence_limits.py::test_ofd_unlock_follows_the_write_of_a_child`.
