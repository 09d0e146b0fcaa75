# `mkdir -p -m` gives the parents that mode
Status: fixed

- **Found by:** a tester model, in 0.1.0.
- **Symptom:** `hlfs mkdir -p -m 700 /shared/private` made `/shared` private, and so did `makedirs`.
- **Cause:** `create_directories` passed the mode to its recursion.
- **Fix:** New parents get mode 755.
- **Test:** `test_file_commands.py::test_mode_of_mkdir_does_not_apply_to_parents`.
- **Cost:** None.
