# A rename can get ESTALE while several mounts move one directory between parents
Status: open

Found by a model's stress test, [twice per 13,000 renames](../fuse-paths.md#two-races). The rename has no effect.

**Cause.** Not known. `d_splice_alias` fails if a lookup under the rename's mutex returns a node whose entry has another parent.
The failures may instead have had [the cause that was fixed since](contended-directory-rename-estale.md): six threads on three mounts now made 9,260 renames, of which 3,114 succeeded, without `ESTALE`.
That is too few to rule it out.

A tester model's record of 306,179 calls had one such `ESTALE`, of a rename within one directory. It waited 3.2 s in a partition, while its source changed from a directory to a file.

**Test.** `test_mount_name_limits.py::test_mounts_move_the_same_directories_between_parents`, which has not shown the failure.
