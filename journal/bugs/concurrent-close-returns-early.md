# A second concurrent `BlockingFile::close` succeeds before the data is durable
Status: fixed

- **Found by:** a tester model, in the code.
- **Symptom:** A thread that exited the process after its successful `close` lost the buffered writes.
- **Cause:** The first call had taken the file, so the second one saw it as closed.
- **Fix:** The second call waits for the result of the first.
- **Test:** `test_library_process.py::test_program_stores_its_buffered_write[concurrent_close]`.
- **Cost:** None.
