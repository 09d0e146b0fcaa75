# A signal handler's exception drops earlier text
Status: fixed

- **Found by:** a tester model.
- **Symptom:** After a `KeyboardInterrupt`, lines whose `write` had returned were missing, and `close` succeeded.
- **Cause:** `io.TextIOWrapper` discards its pending text if the write below it raises, and a handler can raise in that write's Python
  code.
- **Fix:** The text layer writes through.
- **Test:** `test_library_process.py::test_exception_of_a_signal_handler_drops_no_earlier_line`.
- **Cost:** One Python call for each text write. Not measured.
