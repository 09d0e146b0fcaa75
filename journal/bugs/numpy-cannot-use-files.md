# `numpy.save` fails on hlfs files
Status: fixed

- **Found by:** a tester model, in 0.1.0.
- **Symptom:** `io.UnsupportedOperation: fileno`.
- **Cause:** numpy expects a descriptor from every `io.BufferedWriter` and `io.BufferedReader`.
- **Fix:** Files are a `LayeredFile`, which wraps those classes.
- **Test:** `test_python.py::test_numpy_saves_and_loads`.
- **Cost:** That of [the fix of `flush()`](python-flush-sends-nothing.md).
