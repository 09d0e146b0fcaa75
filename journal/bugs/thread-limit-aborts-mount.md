# A mount aborts when it cannot start a thread
Status: fixed

- **Found by:** a tester model.
- **Symptom:** At its user's `RLIMIT_NPROC`, a mount ended with an uncaught `std::system_error`, and its buffered writes were lost. `status`
  and `fsck` aborted too.
- **Cause:** Helper threads, the threads for large replies, the progress line and the writer of the witness file started on demand, without
  a handler.
- **Fix:** Each of a mount's three pools starts with 8 threads, because the jobs that wait for the mount may be what exhausts the limit. A
  function without a thread is queued, and a queued invalidation is not taken for one that waits for a locked page. The loop writes large
  replies itself, the progress line is omitted, and the witness file is written later. A command that cannot start a thread that it needs
  exits with an error.
- **Failed attempt:** The first version still chose among three reply threads when only one had started. Another tester model made that crash.
- **Test:** `test_thread_limit.py`. The progress line and the witness file have no test.
- **Cost:** 24 threads and descriptors for each mount from its start. At the limit, calls wait while all threads of a pool are blocked, at
  worst until another thread can start.
