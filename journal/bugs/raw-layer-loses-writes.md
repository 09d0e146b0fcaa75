# The raw layer of a buffered Python file loses writes at a kill or `os._exit`
Status: open

- **Found by:** a tester model, from a [stated limit](../remaining-leads.md).
- **Symptom:** A process writes through `raw` or `detach()` of a buffered file, and is killed or calls `os._exit`. The file is empty. With `flush()` it has the bytes, as it
  has without that call for the built-in `open`.
- **Cause:** That layer writes to the library's buffer. Only a file with `buffering=0` [waits for each write](terminated-pool-drops-writes.md).
- **Not tried:** Make the raw layer wait for each write once the program has accessed `raw` or called `detach()`.
- **Test:** `test_python_pool_exit.py::test_killed_process_keeps_the_writes_of_a_raw_layer`, an expected failure.
