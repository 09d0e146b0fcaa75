# `open` truncates before it validates its arguments
Status: fixed

- **Found by:** a tester model, in 0.1.0.
- **Symptom:** `open(path, "w", buffering=1e6)` emptied the file and raised. So did fsspec's `open` with an unknown compression or
  encoding.
- **Cause:** These arguments were first used after the file had been opened.
- **Fix:** They are tried on an in-memory file first.
- **Test:** `test_python.py::test_invalid_argument_of_open_keeps_the_content`.
- **Cost:** None.
