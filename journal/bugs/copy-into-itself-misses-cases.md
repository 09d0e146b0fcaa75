# `put -r` and `get -r` do not recognize every copy into its own source

Status: fixed

- **Found by:** a tester model.
- **Symptom:** `put -r MOUNT/directory /` replaces FIFOs, symlinks and sockets with their own copies, which lose their owners, hard links and listeners.
  `put -r MOUNT/run MOUNT/run/out /run/out/backups` turned one file into 128.
- **Cause:** [The comparison](copy-replaces-its-source.md) covers only regular files, and each source knows only [its own target](recursive-copy-copies-its-output.md).
- **Fix:** None.
- **Test:** `test_commands_through_mount.py::test_copy_onto_itself_keeps_a_fifo`, an expected failure. It does not show the second case.
- **Cost:** None.
- **Attempts:** None was built. A refusal of the whole directory would also refuse the changed files of an overlayfs above it.
- **Later fix:** Every type of file is compared, and each directory with the targets of all sources. The test passes, and `test_overlapping_sources_do_not_copy_their_output` shows the second case.
