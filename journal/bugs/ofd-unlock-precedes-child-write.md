# The release of an OFD lock precedes a child's write

Status: fixed

- **Found by** a tester model, after the [write fence](../write-fence.md).
- **Symptom.** A parent unlocks an inherited OFD lock, and its child's buffered write then overwrites the next holder's synced bytes. No call fails,
  and no fault is needed. Release 0.3.0 has it too.
- **Cause.** An `fcntl` unlock waits only for the writes of its process, and FUSE does not mark OFD locks. Waiting for all writes made SQLite 50 times
  slower beside a large writer.
- **Fix.** If the mount has files that only other processes have written, an unlock or a conversion to a shared lock reads its caller's `fcntl` command. It waits for all
  writes unless that is `F_SETLK` or `F_SETLKW`. The caller cannot be in `execve`: the read requires that the owner holds a lock, which the `FLUSH` of a close has released.
- **Cost.** The unlock of a caller that the mount cannot trace waits for all writes, as an `flock` does.
- **Test.** `test_faults_fence_limits.py::test_ofd_unlock_follows_the_write_of_a_child`.
