# `put` and `get` replaced a file with its own copy

Status: fixed

- **Found by:** a tester model.
- **Symptom:** `hlfs put MOUNT/directory/file /directory` succeeded. The file lost its owner, its xattrs and the later synced appends of a running writer.
- **Cause:** Only symlinks were compared with their targets.
- **Fix:** A copy is refused if the inode numbers match and the target's change time lies between two readings of the source's. An identical target with several names still counts as copied.
- **Test:** `test_commands_through_mount.py::test_copy_onto_itself_keeps_the_file`.
- **Cost:** Two more `stat` calls for a target with the source's inode number.
- **Failed attempts:** None.
