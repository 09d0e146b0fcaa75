# `cluster restore` removes names that existed in every copy

Status: fixed

Found by a tester model. During a rolling backup, files were replaced by `ln -f`. After a restore without consent, 50 of 200 names had
neither file.

**Cause.** The entry's shard and the file's home continued from different times, so the repair erased the entry as surplus.

**Fix.** Such an entry becomes a hard link if a copy has the name with another file, or if no copy of its shard lacks it. Keeping every
surplus entry would have left both names of each file that was renamed meanwhile. A first fix looked for a falling link count instead; a
second tester lost 14 of 400 names with it, where all copies of one shard preceded all copies of another.

**Test.** `RestoreTest.NameThatWasReplacedBetweenTheCopiesKeepsOneOfItsFiles`, `DisjointCopiesTest.NameThatARenameHasReplacedRemains`.

**Cost.** One request to each server for 64 inconsistent names. More names that were unlinked or renamed between the copies return, as hard
links.
