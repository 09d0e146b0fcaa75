# `hlfs put -r` aborts at a limit on threads
Status: fixed

- **Found by:** a tester model.
- **Symptom:** Under `RLIMIT_NPROC=32`, the copy ended with an uncaught `std::system_error`.
- **Cause:** `JobPool` did not handle the failed creation of a thread.
- **Fix:** The pool continues with the threads that it has.
- **Test:** `test_file_commands_errors.py::test_copy_completes_at_the_thread_limit`.
- **Cost:** None.
