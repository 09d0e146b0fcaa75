# A failed unbuffered append fails each later write until `flush()`

Status: open

- **Found by:** a tester model, as a lead.
- **Symptom:** An append to a Python file with `buffering=0` raises an error. Each later `write` raises it again and writes nothing, although the cause has
  ended. `flush()` raises it once more, and then writes succeed. The built-in `open` tries each write anew.
- **Cause:** `PositionedFile` stores the error of an append until `flush`, because a failed append may have had its effect, and `io.BufferedWriter` repeats a failed write.
  The [fix that raises it at once](terminated-pool-drops-writes.md) still stores it.
- **Attempts:** Without the stored error, an `io.BufferedWriter` that the caller puts around such a file could append a record twice.
  A change that stored only an unknown outcome, or the error of an append above 4 MiB, passed the test, but was not kept. An error does not prove that this
  append failed, because the handles of a file share their errors: after an outage, a successful append raised the `EIO` of another handle's write. By the
  code, an `ENOSPC` takes the same path, and the record would then be repeated; that was not reproduced. A fix needs the result of a single append from the library.
- **Test:** `test_python.py::test_unbuffered_append_succeeds_after_a_failed_one`, an expected failure.
