# After a pause with stopped clocks, a client's next write gets an early `mtime`

Status: fixed

- **Found by** a tester model.
- **Symptom.** A mount with an open file was paused for 4 s with stopped clocks, while another mount wrote a second file. The first mount's next write
  was 4 s older than that file, so `make` would keep an outdated result.
- **Cause.** A client extrapolates the cluster's time from its latest reply with its monotonic clock, and the home accepts any earlier `write_time`.
- **Failed attempt** (`4338488`, undone). The home asked the client for the age of a write whose time was over 100 ms behind, and corrected it. That
  passed the test below, but neither side can tell on which side of the pause a write was buffered. A second tester model found that a write before the
  pause then followed later ones (4 of 4 rounds), and that one thread's consecutive writes were reversed (4 of 10). That keeps outdated results too.
  A client that was paused together with its file's leader was not corrected.
- **Fix.** The client compares each reply's wall time with its clock (`WriteTimeCorrector`). A request that finds the clock current proves all earlier stamps.
  After a lag of over 100 ms, the unproven stamps become the time of its detection, so consecutive writes are never reversed. The first request can execute before
  any reply arrives, so the home sends its time to the sender of a write that seems over 100 ms old, and uses the corrected stamp.
- **Limit.** A write between the client's last request and the pause gets the time of the pause's end, so a mount [sends a request after it](paused-writer-gets-late-mtime.md). Only a round trip in each `write` could tell the two sides
  apart, and POSIX lets a file system defer the update of a time. A home that was paused together with the client corrects nothing.
- **Test.** `test_paused_writer_times.py::test_write_after_a_pause_has_a_later_mtime`; `PausedWriterTest`.
