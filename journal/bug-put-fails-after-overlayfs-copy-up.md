# `put -r` fails after overlayfs copies up its source directory

Status: open

- **Found by:** a tester model.
- **Symptom:** One file was created in a lower-layer directory of overlayfs during its `put -r`. 491 to 500 of 500 files failed, in 3 of 3 runs.
- **Cause:** An [earlier fix](bug-copy-mixes-directory-versions.md) caused this bug. It compares the directory's device, inode number and birth time for
  each child. The copy-up changes that identity, so `put` reports a replaced directory.
- **Attempts:** No fix was attempted, for lack of time. The earlier fix stays, because its bug gave a wrong copy without an error.
- **Test:** `test_copy_limits.py::test_put_survives_an_overlayfs_copy_up`, an expected failure, also where overlayfs cannot be mounted.
