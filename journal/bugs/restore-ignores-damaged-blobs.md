# `cluster restore` succeeds while all copies of a blob are damaged

Status: fixed

Found by a developer model from the code, and reproduced in the simulator: with one changed byte in every blob file, the command listed nothing and needed no consent.
It then let the servers discard the older copies, which can have an intact equal blob.

**Cause.** The scan only opened the files.

**Fix.** The first scan of a restore reads each blob from one member after another, until a copy is intact. Later scans read only those that had none. A damaged blob is then
imported or listed like a missing one. A recovery still only opens the files: it causes no damage, and its shards would wait for the reads.
The selection of a log also only opens them, so it can prefer a log whose damaged blobs are then listed.

**Test.** `RestoredContentTest.FileWithoutAnIntactCopyIsListedAndNeedsConsent` and `.DamagedBlobIsImportedFromAnEqualOne`.

**Cost.** No shard serves until one copy of all content has been read, on the servers and for 32 shards at a time. That is a third of what the restore of the directories has written. Not measured at scale.
