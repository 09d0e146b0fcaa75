# `cluster restore` removes names that existed in every copy

Status: fixed

Found by a tester model. During a rolling backup, files were replaced by `ln -f`. After a restore without consent, 50 of 200 names had
neither file.

**Cause.** The entry's shard and the file's home continued from different times, so the repair erased the entry as surplus.

**Fix.** Such an entry becomes a hard link if a copy has the name with another file, or if the file has lost a link between the copies.
Keeping every surplus entry would have left both names of each file that was renamed meanwhile. The evidence is missing if all copies of the
entry's shard are later than all copies of the home.

**Test.** `RestoreTest.NameThatWasReplacedBetweenTheCopiesKeepsOneOfItsFiles`.

**Cost.** Two requests to each server for 64 inconsistent names. More names that were unlinked between the copies return.
