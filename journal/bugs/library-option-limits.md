# Extreme option values hang a write or disable retries
Status: fixed

- **Found by:** a tester model, in 0.1.0.
- **Symptom:** `write_buffer_bytes = 0` hung every write, and `operation_timeout = Duration::max()` failed at the first retry.
- **Cause:** An empty buffer counted as full, and the deadline overflowed.
- **Fix:** `connect` clamps the values, and refuses a renewal interval that is not positive.
- **Test:** `test_library_process.py::test_program_stores_its_buffered_write[no_buffer]`, `test_invalid_option_is_refused` and
  `test_call_outlasts_an_outage_below_its_timeout`.
- **Cost:** None.
