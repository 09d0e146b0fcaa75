# A worker that `multiprocessing.Pool` terminates loses its unbuffered writes

Status: open

- **Found by:** a tester model.
- **Symptom:** In `with multiprocessing.Pool(...)`, a worker wrote to a global file with `buffering=0` and called no `flush()`. The file had 0 of
  60 bytes, in 3 of 3 runs. The built-in `open` keeps all of them, and so does hlfs after `pool.close()` and `pool.join()`.
- **Cause:** The end of the block sends SIGTERM to the workers, so the finalizer of an [earlier fix](bug-worker-exit-drops-writes.md) does not run.
  That fix is incomplete, but did not cause this bug.
- **Attempts:** No fix was attempted, for lack of time.
- **Test:** `test_python_pool_exit.py::test_terminated_pool_keeps_unbuffered_writes`, an expected failure.
