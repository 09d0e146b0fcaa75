# A repeated `flush()` of a Python file succeeded although data was lost

Status: fixed

- **Found by** a tester model, in 0.3.0.
- **Symptom.** After an outage above `timeout`, the second `flush()` and `close()` succeeded. The file had zeros in place of one record.
- **Cause.** The library reports a failed write once, as `fsync` does. The built-in file keeps its buffer instead, so programs repeat `flush()`.
- **Fix.** A buffered file keeps the first error of a flush. An unbuffered write raises its own error and keeps the position, so it needs none.
- **Test.** `test_python_interruptions.py::test_lost_write_fails_every_later_flush`.
- **Cost.** A program that rewrites the lost range must reopen the file.
