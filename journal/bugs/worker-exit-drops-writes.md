# A `multiprocessing` worker loses its unbuffered writes

Status: fixed

- **Found by:** a tester model.
- **Symptom:** A worker wrote to a global file with `buffering=0`, and returned without `flush()`. Its exit code was 0, and the file was empty.
  The built-in `open` keeps such a write.
- **Cause:** The worker ends with `os._exit`, which skips the library's exit hook.
- **Fix:** Each writable file registers a finalizer with `multiprocessing`, which flushes the raw layer and prints an error.
- **Limit:** Finalizers run when the worker's function returns. A thread that writes later must flush, as must a caller of `os._exit`.
- **Later:** With `buffering=0`, [each write waits for the server](terminated-pool-drops-writes.md). The finalizer remains for the raw layer of a buffered file.
- **Test:** `test_python.py::test_worker_exit_sends_unbuffered_writes`.
- **Cost:** Such a worker's exit waits for the servers.
