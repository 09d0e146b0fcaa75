# A contended directory rename fails with ESTALE
Status: fixed

Found by CI: `test_mount_races.py::test_writers_on_two_mounts_rotate_the_same_names[change_directories]` got `ESTALE` from a rename
within one directory, while two mounts created, renamed and removed the same three names. The rename had no effect.

**Cause.** The kernel repeats a call once after `ESTALE`, and two mechanisms each relied on that repetition. A build with a trace showed both in
the one failure of 28,865 calls. First, `OrphanKeeper` refused a lookup, because its notification for the deleted directory of that name was
waiting for the rename's directory lock. Then another mount moved the target, and the repetition's `RENAME` was refused too.
`d_splice_alias`, the first suspect, needs no lock within one directory.

**Fix.** A thread of the mount now looks up the orphan's name and gets `ENOENT`. The kernel then drops only the entry that it has
revalidated, so the name's next entry needs no protection, and no lookup is refused. The notification remains for a mount that cannot reach the directory.

**Tests.** `FileSystemTest.BlockedDropOfAnEntryRefusesNoLookup` and `DropOfAnEntryKeepsTheNextEntryOfItsName` force the timing.
The real workload made 75,945 calls without an error, but so did the unfixed build in that run.
Later runs made 180,905 more without one, including renames between directories.

**Cost.** A few more FUSE requests for each cached file that another client deletes (not measured). A mount that is not root's [was busy](user-mount-busy-during-drop.md) during such a lookup.
