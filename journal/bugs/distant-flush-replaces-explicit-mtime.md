# The flush of a distant mount replaces a later explicit `mtime`
Status: fixed

- **Found by:** a model, in a comparison of the documents with the known issues.
- **Symptom:** a mount whose messages take 100 ms writes, another one calls `utime` at once, and the first flushes. The file has the time of the write.
- **Cause:** the home knows a buffered write's age only to within the transit time of the writer's reply. If that does not prove the order,
  the write sets the time. This is the remainder of [another bug](slow-flush-replaces-explicit-mtime.md).
- **Wrong guess:** that only a round trip in each `write` orders the two calls.
- **Fix:** the home [recalls the writes](../write-delegations.md) before it sets the time.
- **Test:** `test_mount_foreign_changes.py::test_flush_of_a_distant_mount_keeps_a_later_mtime_of_another_mount`.
