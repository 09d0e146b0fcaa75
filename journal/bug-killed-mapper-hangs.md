# SIGKILL does not end a process with a dirty mapping during an outage
Status: fixed

- **Found by:** a tester model, in the [wait for mapped writes](bug-mapped-writes-visible-late.md).
- **Cause:** the exit waited for a writeback, which waited for its commit and gets no `INTERRUPT`.
- **Fix:** that wait ends after 3 s without progress.
- **Test:** `test_mount_write_completion.py::test_killed_process_with_a_dirty_mapping_ends_in_an_outage`.
- **Cost:** after such a stall, the stores can become visible after the exit.
