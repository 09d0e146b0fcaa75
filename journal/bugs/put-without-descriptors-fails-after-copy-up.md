# With few file descriptors, `put -r` fails after a copy-up of overlayfs

Status: open

- **Found by:** a developer model, in a review of the [earlier fix](put-fails-after-overlayfs-copy-up.md).
- **Symptom:** A file is created in a lower-layer directory of overlayfs during its `put -r`, with a hard `RLIMIT_NOFILE` below 516 or beyond the directories' share
  of it. The remaining files of that directory fail with "the directory was replaced during the copy", and the command exits with an error.
- **Cause:** Without a descriptor of the directory, `put` compares its device, inode number and birth time for each child. The copy-up changes that identity.
- **Attempts:** A larger share made `put -r` fail with `EMFILE` under low limits. Without the birth time, the comparison would miss a reused inode number.
- **Test:** `test_copy_known_issues.py::test_put_with_few_descriptors_survives_a_copy_up`, an expected failure.
