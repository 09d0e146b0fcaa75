# fsspec's `get` of a missing source empties the local target
Status: fixed

- **Found by:** a tester model.
- **Symptom:** The call raised `FileNotFoundError`, and the local file had 0 bytes.
- **Cause:** The inherited `get_file` opens the target first.
- **Fix:** hlfs's own `get_file` opens the source first.
- **Test:** `test_python_copies.py::test_get_of_a_missing_source_keeps_the_target`.
- **Cost:** None.
