# `lseek(SEEK_END)` stalled for 2 s after another process had truncated the file

Status: fixed

- **Found by:** a tester model.
- **Symptom:** A reader had a file open, and another process of the same mount truncated it. The reader's next `SEEK_END` took 2 s, and held the
  inode's lock meanwhile.
- **Cause:** The mount waited for the inode's lock to know that the kernel had applied the truncation's reply. The `lseek` itself held that lock.
- **Fix:** The request of an `lseek` confirms that reply, like the other requests that hold the lock.
- **Test:** `test_mount_truncated_reads.py::test_seek_to_the_end_does_not_stall_after_a_local_truncation`.
- **Cost:** None.
