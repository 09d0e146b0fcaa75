# Python files lose, repeat or skip data through their position
Status: fixed

- **Found by:** a tester model, in 0.1.0.
- **Symptom:** Threads that shared an unbuffered file overwrote each other's writes. Ctrl-C appended a buffer twice. A file in mode
  `a+` skipped another client's append.
- **Cause:** Python code read and stored the position around a call without the GIL. A signal handler could raise there after the
  write, which `io.BufferedWriter` then repeated. After an append, the position was the file's size at its next use.
- **Fix:** `PositionedFile` keeps the position under a mutex, and `File.write` is a native function. An append waits for its reply, and
  takes the position from the size in it.
- **Test:** `test_python.py::test_threads_share_the_position_of_an_unbuffered_file` and
  `test_append_position_precedes_the_appends_of_others`;
  `test_library_process.py::test_exception_of_a_signal_handler_repeats_no_append`.
- **Cost:** Each raw append from Python waits for a replicated write. Not measured.
