# The library's errors differ from Linux's
Status: fixed

- **Found by:** tester models, in 0.1.0.
- **Symptom:** A `link` or `rename` with two reasons to fail named the other one.
- **Cause:** The checks had another order.
- **Fix:** After a failure, `PathClient` repeats them in Linux's order.
- **Test:** `test_python.py::test_paths_resolve_as_on_linux`, which used to accept any error of these two calls.
- **Cost:** Further lookups in calls that fail.
