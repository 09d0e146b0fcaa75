# Copies from the last 100 ms before a crash serve without `cluster restore`
Status: open

- **Found by:** a tester model, from a [stated limit](../remaining-leads.md).
- **Symptom:** The directories of three paused servers were copied. The servers acknowledged one more file and were killed at once. With the copies in place they became healthy,
  without that file and without `RESTORE_REQUIRED`. The file's writer got `EIO`. With a second between the last write and the kill, they waited for the command.
- **Cause:** The witness file gets the log's sequence number [every 100 ms, without a sync](../../docs/internals/history.md#recognizing-a-restored-directory).
- **No fix without a slower write:** Take a copy, acknowledge one write, cut the power, and put the copy back. A second run loses power at the instant of the copy, and must restart by itself.
  The data directories are equal, and no client need survive, so something outside them must be durable before each acknowledgment. It must also follow the log's sync: if it came first, or
  at the same time, a power loss between the two would make a current directory look old. So every change would wait for a second, serial sync, on the witness disk, and stop while that disk hangs.
  A sole voter now pays such a [second sync](damaged-last-batch-drops-write.md) on its data disk. For replicated clusters it was ruled out, and not built.
- **Not built:** An unsynced write before each acknowledgment would cover a killed process, but not a power loss, after which the file can be as old as the kernel's writeback delay. It too can block on that disk.
- **Test:** `test_lost_logs.py::test_copies_from_just_before_a_crash_do_not_serve_without_a_restore`, an expected failure.
