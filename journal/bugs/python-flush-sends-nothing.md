# Python's `flush()` sends nothing
Status: fixed

- **Found by:** a tester model, in 0.1.0.
- **Symptom:** Flushed lines were lost when a `multiprocessing` worker exited.
- **Cause:** `io.BufferedWriter.flush` only writes to the raw file, whose data stayed in the client's buffer for a second.
- **Fix:** `LayeredFile.flush` also flushes the raw file, and that is `fsync`.
- **Test:** `test_python.py::test_flushed_data_survives_an_exit_without_destructors`.
- **Cost:** Each `flush()` with new data, also that of line buffering, waits for a replicated write. Each call on a buffered file
  passes through Python code. Not measured.
