# `cluster recover` does not list the files that it has lost

Status: fixed

Found by a tester model. A recovery lost the arrival of 24 old files whose sources had no retained copy. The only trace was `erase file=0x38 forward: done`.

**Cause.** Only a restore looked at the files that have a forward row or a name, but no inode.

**Fix.** A recovery prints `missing file=ID` for each of them whose home awaits the repair, with the paths of the entries that remain. If the entry was lost too, only the id is known.

**Test.** `LossyRecoveryTest.MovedFileWithoutARetainedCopyIsListed`.
