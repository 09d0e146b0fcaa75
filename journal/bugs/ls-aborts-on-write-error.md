# A command aborts when its output cannot be written
Status: fixed

- **Found by:** a tester model, in 0.1.0.
- **Symptom:** `hlfs ls >/dev/full` ended with SIGABRT.
- **Cause:** `fmt::print` throws after a write error.
- **Fix:** All commands print through `print_text`, and the program checks `ferror(stdout)` at its end.
- **Test:** `test_file_commands.py::test_unwritable_output_is_an_error`.
- **Cost:** None.
