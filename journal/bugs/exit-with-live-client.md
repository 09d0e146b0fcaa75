# A process with a live client crashes at exit, or drops its writes
Status: fixed

- **Found by:** tester models, in 0.1.0.
- **Symptom:** `exit()` or a global `BlockingFile` gave SIGSEGV. Python aborted if a daemon thread was in a call, and dropped the
  writes of files that it never finalized.
- **Cause:** OpenSSL's exit handler freed its state under the client's threads. Only destructors sent buffered writes. Python ends a
  daemon thread by unwinding it, here through a destructor.
- **Fix:** OpenSSL is initialized without its exit handler. If Python has installed it before, hlfs's threads are blocked before it
  runs. An exit hook flushes every client. A daemon thread sleeps instead of unwinding.
- **Test:** `test_library_process.py::test_program_stores_its_buffered_write` and
  `test_exit_beside_a_daemon_thread_stores_buffered_writes`.
- **Cost:** In an outage, an exit with buffered writes waits for the operation timeout.
