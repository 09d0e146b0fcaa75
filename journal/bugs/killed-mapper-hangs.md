# SIGKILL does not end a process with a dirty mapping during an outage
Status: open

- **Found by:** a tester model, in the [wait for mapped writes](mapped-writes-visible-late.md).
- **Cause:** the exit waits for a writeback, which waits for its commit or the operation timeout, and gets no `INTERRUPT`. The kernel
  names no writer for a mapped page, so the mount cannot discard it.
- **Attempt:** ending that wait after 3 s without progress let the [stores overwrite a retry](mapped-writes-follow-retry.md). It was undone.
- **Test:** `test_mount_write_completion.py::test_killed_process_with_a_dirty_mapping_ends_in_an_outage`, an expected failure.
