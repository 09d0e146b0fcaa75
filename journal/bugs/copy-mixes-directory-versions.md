# `get -r` and `put -r` mix two versions of a replaced directory

Status: fixed

- **Found by:** a tester model.
- **Symptom:** A source directory, or a symlink in its path, was replaced by a rename during the copy. The command exited with 0, and the
  target had 3 files of the old directory and 2,997 of the new one.
- **Cause:** The copy listed a directory once, and then resolved each child's path from the root.
- **Fix:** `get` lists a directory and looks up its children by the directory's file id, so it finishes the old version. `put` opens the
  directory for each child, compares its device, inode number and birth time, and opens the child with `openat`. Otherwise that child fails.
- **Rejected:** With a descriptor for each unfinished directory `put` could finish too, but 64 jobs in a deep tree could exceed `RLIMIT_NOFILE`.
- **Later:** `put` [keeps such descriptors](put-fails-after-overlayfs-copy-up.md) within a share of that limit.
- **Test:** `test_file_commands_races.py::test_copy_of_a_replaced_directory_has_one_version`.
- **Cost:** `put` makes three more system calls for each name; not measured. It also fails if the local file system changes a directory's
  identity during the copy, as the copy-up of overlayfs can.
