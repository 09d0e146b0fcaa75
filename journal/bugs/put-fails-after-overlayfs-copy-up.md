# `put -r` fails after overlayfs copies up its source directory

Status: fixed

- **Found by:** a tester model.
- **Symptom:** One file was created in a lower-layer directory of overlayfs during its `put -r`. 491 to 500 of 500 files failed, in 3 of 3 runs.
- **Cause:** An [earlier fix](copy-mixes-directory-versions.md) caused this bug. It compared the directory's device, inode number and birth time for
  each child. The copy-up changes that identity, so `put` reported a replaced directory.
- **Fix:** `put` keeps a descriptor of each unfinished directory, and opens the children with it. So it also finishes the old version of a
  replaced directory, as `get` does.
- **Limit:** These descriptors take at most a quarter of the hard `RLIMIT_NOFILE` above 512 (130,944 with systemd's default). For further
  directories the comparison remains, and so does [the failure](put-without-descriptors-fails-after-copy-up.md).
- **Rejected:** Without the birth time, the comparison would miss a reused inode number. Layers on different file systems also change that number.
- **Tests:** `test_copy_limits.py::test_put_survives_an_overlayfs_copy_up` (an expected failure where overlayfs cannot be mounted) and
  `test_put_of_a_tree_that_is_deeper_than_the_descriptor_limit`. `test_file_commands_races.py::test_copy_of_a_replaced_directory_has_one_version`
  no longer accepts a failure of `put`.
- **Cost:** One descriptor for each unfinished directory.
- **Regression:** A tester model found that `put -r` failed with `EMFILE` under hard limits of 80 to 128, because the quarter came on top of the jobs' files and the
  connections. Directories now leave 512 descriptors to those, and take no more once the process uses half of the limit
  (`test_put_leaves_the_last_descriptors_to_files`). So with a hard limit below 516, a copy-up fails `put` as before.
