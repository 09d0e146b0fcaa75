# Deleting files did not recover a full follower or its snapshot
Status: fixed

A tester model deleted every file after one disk had filled. That disk stayed full, and its replicas stayed blocked.

**Cause.** The deletions were behind the blob that did not fit. And a snapshot that could not finish never learned which of its files were deleted.

**Fix.** The log and the snapshot both defer the blobs that do not fit (`bug-full-follower-and-crash.md`), so the deletions are applied, and the sweep
removes the files without a row. A new member that replaces another one still waits for space.

**Tests.** `FailingDiskTest.SnapshotThatFillsTheDisk*`; `test_full_follower_receives_deletions_that_follow_many_small_files`. **Cost.** None.
