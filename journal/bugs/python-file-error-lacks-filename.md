# The errors of Python's file methods have no `filename`
Status: fixed

- **Found by:** a tester model.
- **Symptom:** The docs promise one for every `OSError`, but that of a failed `write`, `seek` or `close` was `None`.
- **Cause:** The handle did not keep its path.
- **Fix:** It does.
- **Test:** `test_python.py::test_error_of_a_file_method_has_the_filename`.
- **Cost:** None.
