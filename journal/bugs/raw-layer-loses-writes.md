# The raw layer of a buffered Python file lost writes at a kill or `os._exit`
Status: fixed

- **Found by:** a tester model, from a [stated limit](../remaining-leads.md).
- **Symptom:** A process writes through `raw` or `detach()` of a buffered file, and is killed or calls `os._exit`. The file is empty. With `flush()` it has the bytes, as it
  has without that call for the built-in `open`.
- **Cause:** That layer wrote to the library's buffer. Only a file with `buffering=0` [waited for each write](terminated-pool-drops-writes.md).
- **Fix:** Each write of an `hlfs.File` waits. Python's buffer writes to a `QueuedFile` instead, which shares its handle and position. Tests of the library's buffer use that class too.
- **Rejected:** One layer that waits once the program has accessed `raw`. A call of `raw.stat()` would then slow all later buffered writes.
- **Cost:** 1,000 raw writes of 100 bytes take 0.71 to 0.98 s instead of 0.01 to 0.03. A million buffered ones take 0.85 to 1.10 s, and took 0.88 to 1.52
  (three alternating runs; three servers and the client on four CPUs of a loaded machine).
- **Test:** `test_python_pool_exit.py::test_killed_process_keeps_the_writes_of_a_raw_layer`.
