# `makedirs(exist_ok=False)` succeeds for several callers
Status: fixed

- **Found by:** a tester model, in 0.1.0.
- **Symptom:** Workers that claimed a run directory below a missing parent all succeeded.
- **Cause:** The fallback was `mkdir -p` of the whole path.
- **Fix:** It creates only the parent, and repeats `mkdir`.
- **Test:** `test_python.py::test_makedirs_succeeds_for_one_caller`.
- **Cost:** None.
