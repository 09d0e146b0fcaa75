# fsspec ignored `timeout` while it resolved a snapshot's name

Status: fixed

- **Found by:** a tester model, as a lead.
- **Symptom:** During an outage, `fsspec.filesystem("hlfs", snapshot="daily", timeout=5)` waited for longer than its timeout.
- **Cause:** The connection that resolves the name got the default timeout.
- **Fix:** It gets the option.
- **Test:** `test_python.py::test_fsspec_resolves_a_snapshot_within_its_timeout`.
