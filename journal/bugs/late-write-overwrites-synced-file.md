# A mount's late write overwrote a file that was since rewritten and synced

Status: fixed

- **Found by** two tester models.
- **Symptom.** A worker was paused or cut off for 20 s with a buffered write, and the retry rewrote and synced the output on another mount. When the worker
  returned, the output became `attempt 1: partial\n result`. The same happened to a killed job whose mount got SIGTERM or `umount -f` in a partition.
- **Cause.** The retry's recall removed the expired delegation, but the home still accepted the writes that were buffered under it.
- **Fix.** The home [fences](../write-fence.md) them. The writer gets `EIO`, the mount logs the file's path, and it exits with 1.
- **Test.** `WriteFenceTest`; `test_faults_fenced_writes.py`.
- **Cost.** Each write request of a mount has 21 more bytes. The inode of a file that several mounts write has up to 2.5 KB more.
  The first `write` after the writer's `close` of a duplicated descriptor waits for a delegation instead of its own commit.
