# A reconnection ignores `timeout`
Status: fixed

- **Found by:** a tester model, in 0.1.0.
- **Symptom:** A forked or unpickled client failed after 5 s of an outage.
- **Cause:** It used the timeout of a first connection.
- **Fix:** A reconnection waits for `timeout`.
- **Test:** `test_library_process.py::test_call_outlasts_an_outage_below_its_timeout`.
- **Cost:** None.
