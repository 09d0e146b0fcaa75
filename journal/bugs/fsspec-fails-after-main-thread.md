# fsspec's `pipe` fails after the main thread has ended
Status: fixed

- **Found by:** a tester model, in 0.1.0.
- **Symptom:** `RuntimeError` in an `atexit` handler or a remaining thread, and no file.
- **Cause:** `ThreadPoolExecutor` refuses work during the shutdown.
- **Fix:** Plain threads.
- **Test:** `test_python.py::test_fsspec_pipe_works_after_the_main_thread`.
- **Cost:** None.
