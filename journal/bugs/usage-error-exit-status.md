# Some usage errors have exit status 1
Status: fixed

- **Found by:** a tester model.
- **Symptom:** `hlfs mv /a`, `put -j 0` and other invalid arguments gave status 1, although the docs promise 2.
- **Cause:** Only the errors of the argument parser counted as usage errors, not those that a command finds itself.
- **Fix:** Those checks return `kUsageError`. Most run after the command has connected, so an unreachable cluster gives status 1
  first.
- **Test:** `test_file_commands_errors.py::test_usage_error_has_exit_status_2`.
- **Cost:** None.
