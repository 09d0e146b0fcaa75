# `close` of a compressed fsspec file hides the error
Status: fixed

- **Found by:** a tester model, in 0.1.0.
- **Symptom:** In an outage the `with` block ended normally, and the file had 0 bytes.
- **Cause:** `GzipFile.close` leaves the file below it to its finalizer.
- **Fix:** `open` wraps both in a `LayeredFile`.
- **Test:** `test_python.py::test_fsspec_reports_every_error_of_an_outage`.
- **Cost:** None.
