# The passes of a recursive copy omit some renamed files, and fail beside two busy directories

Status: fixed

- **Found by:** a tester model and a developer model, by reading [the shared implementation](../one-copy-implementation.md).
- **Symptom:** The copy succeeds without a file that was in its source throughout, if:
  1. the file, or its directory, moves from an unlisted directory onto a name that is already copied;
  2. its directory is renamed again between the lookup of its parent and its own, in the last pass;
  3. it moves into and out of a local directory within one tick of the kernel's clock.

  Also, a copy failed with `EBUSY` if two directories changed in each pass, and with `ENOENT` if a listed file moved into a directory that the first pass listed later.
- **Cause:** Later listings were compared by names only. A subdirectory that had lost its name was skipped without another pass. The interval
  in which the other directories had to be constant included all copying.
- **Fix:** A name whose file id has changed is copied again, and the file whose copy that overwrites no longer counts as copied. A directory that takes the name
  of another one fails with `EBUSY` unless it has all of that one's entries, because a merge would mix two versions. A lost subdirectory makes the pass
  inconsistent. Busy directories get a common snapshot, which waits for the clock's tick.
- **Cost:** 16 more bytes for each file, and 10 ms for a local tree that has changed within the last 3 s. The replacement of a subdirectory is an error
  also if the new version came from outside the source.
- **Tests:** `test_copy_busy_sources.py` and `test_copy_limits.py::test_fsspec_copy_reports_a_replaced_subdirectory`. `TreeCopyTest` changes a tree in memory between the reads of a copy, for 10,000 seeds.
  Case 3 has no test. The first version of this fix lost a file if two directories shared a target.
- **Failed attempt:** A name whose latest file was missing was assumed to have no copy, which saves passes if inode numbers are reused. It can have one from an earlier pass:
  about 1 in 1,000 real copies beside random renames lost a file, and 1 in 50,000 seeds. Another 2 of a million seeds found the same for a name that is replaced between its listing and its copy.
