# Closing a file of fsspec's `blockcache` raises
Status: fixed

- **Found by:** a tester model.
- **Symptom:** `AttributeError` at the end of the `with` block.
- **Cause:** fsspec assigns `closed`, which had no setter.
- **Fix:** A setter.
- **Test:** `test_python.py::test_fsspec_blockcache_closes_its_file`.
- **Cost:** None.
