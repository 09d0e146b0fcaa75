# A failed unbuffered append fails each later write until `flush()`

Status: open

- **Found by:** a tester model, as a lead.
- **Symptom:** An append to a Python file with `buffering=0` raises an error. Each later `write` raises it again and writes nothing, although the cause has
  ended. `flush()` raises it once more, and then writes succeed. The built-in `open` tries each write anew.
- **Cause:** `PositionedFile` stores the error of an append until `flush`, because a failed append may have had its effect, and `io.BufferedWriter` repeats a failed write.
  The [fix that raises it at once](bug-terminated-pool-drops-writes.md) still stores it.
- **Attempts:** None. Without the stored error, an `io.BufferedWriter` that the caller puts around such a file could append a record twice.
- **Test:** `test_python.py::test_unbuffered_append_succeeds_after_a_failed_one`, an expected failure.
