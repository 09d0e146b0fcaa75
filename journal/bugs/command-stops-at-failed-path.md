# `hlfs rm` stops at the first failed path
Status: fixed

- **Found by:** a tester model.
- **Symptom:** `rm`, `mv`, `ln` and `mkdir` skipped the remaining paths without naming them. `rm -f /file/name` failed with
  `ENOTDIR`.
- **Cause:** Each loop returned its first error.
- **Fix:** They report each error and continue, as coreutils do, unless the cluster is unavailable. `-f` ignores a name below a
  file.
- **Test:** `test_file_commands_errors.py`.
- **Cost:** A script that relied on the stop must pass one path for each command.
