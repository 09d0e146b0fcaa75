# A refused repair of names left readable files unreachable
Status: fixed

- **Found by:** a tester model.
- **Symptom:** `fsck --repair-names` failed because of one duplicate inode. Five of 48 files that were readable before it had no usable
  name afterwards.
- **Cause:** The first stage discarded all other duplicates before it failed. An entry that led to a discarded inode is not in the name set of
  the kept one, and only the later stages restore that inode's names.
- **Fix:** the repair tests its reasons for a refusal before its first change:
  - a duplicate that cannot be discarded;
  - the ranges and grants of a duplicate directory, which fsck used to check only after the discard;
  - a `/lost+found` with the wrong type, owner or mode.

  If a duplicate of a file changes during the repair, all other files are repaired before the command fails.
- **Test:** `NameRepairTest.ChangedDuplicatePreventsEveryChange`, `UnusableLostFoundPreventsTheDiscardOfDuplicates`,
  `DuplicateThatChangesDuringTheRepairLeavesOtherFilesReadable`, `RowCheckerTest.RangesOfADuplicateDirectoryAreCheckedAgainstTheNewestInode`, and
  `test_name_repair_limits.py::test_changed_duplicates_prevent_every_change`.
- **Cost:** with duplicates, an unsuitable `/lost+found` must be renamed even if no file would move there.
- **Limit:** a repair that is interrupted, or during which a user changes a duplicate directory, can still stop between the stages. The
  files are reachable again once a repetition succeeds.
