# A worker that `multiprocessing.Pool` terminates loses its unbuffered writes

Status: fixed

- **Found by:** a tester model.
- **Symptom:** In `with multiprocessing.Pool(...)`, a worker wrote to a global file with `buffering=0` and called no `flush()`. The file had 0 of
  60 bytes, in 3 of 3 runs. The built-in `open` keeps all of them, and so does hlfs after `pool.close()` and `pool.join()`.
- **Cause:** The end of the block sends SIGTERM to the workers, so the finalizer of an [earlier fix](worker-exit-drops-writes.md) does not run.
  That fix is incomplete, but did not cause this bug.
- **Fix:** With `buffering=0`, `write` returns once the data is durable. That also covers SIGKILL and `os._exit` in any process.
- **Limit:** The raw layer of a buffered file (`raw`, `detach()`) was [fixed later](raw-layer-loses-writes.md).
- **Rejected:** A SIGTERM handler would take the signal from the application, and miss SIGKILL.
- **Tests:** `test_python_pool_exit.py`.
- **Cost:** One round trip and one log write for each unbuffered `write`. 1,000 writes of 100 bytes took 1.08 s instead of 0.06 s (one run, four
  servers on one loaded machine). Buffered files and fsspec are unaffected.
- **Remainder:** A tester model found that an unbuffered append returned normally in an outage, and only the next call raised. That delay keeps
  `io.BufferedWriter` from repeating an append. With `buffering=0`, the write itself now raises too (`test_python.py::test_unbuffered_append_raises_its_own_error`).
  Later writes [repeat that error](unbuffered-append-repeats-error.md).
