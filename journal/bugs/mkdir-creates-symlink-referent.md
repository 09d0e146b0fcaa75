# `mkdir -p` created the referent of a dangling symlink on a mount

Status: fixed

- **Found by:** a tester model, as a lead.
- **Symptom:** `hlfs mkdir -p MOUNT/dangling/a` created the directory that the symlink names, and exited with 0. `mkdir` refuses that path.
- **Cause:** The translation of a path on a mount replaced each symlink with its text, also if that led to no file.
- **Fix:** A dangling symlink that a path uses as a directory gives `ENOENT`.
- **Test:** `test_path_operands.py::test_mkdir_creates_nothing_behind_a_dangling_symlink`.
