# Quarantined rows took the space of their own rebuild
Status: fixed

A tester model checked the fix of `bug-latent-row-damage.md` on a disk that was 80% full. The snapshot filled the disk and failed, 40 times in 120 s.

**Cause.** Damaged rows were deleted only after their replacement, whatever the free space.

**Fix.** They are deleted earlier if snapshots keep failing for lack of space, and the leader reports a majority without this replica.

**Test.** `DamagedStateTest.RowsThatLeaveNoSpace*`. **Cost.** Such a rebuild begins with four failed attempts. A group of two still waits for space.
