# The file of an interrupted upload counts as a copy

Status: fixed

A tester model killed a substitute during a write. After its promotion it had a file of 0 bytes, the other substitute deleted the intact copy, and the status
was healthy. The loss of two data directories then destroyed the file.

**Cause.** An upload is written under its final name, and only `AppendGate` confirmed such files. A metadata member and a full holder pass entries without it, and the sweep compares only names.

**Fix.** A promoted member confirms its files before it reports all blobs, also after a restart. A holder removes an incomplete file durably before it defers the blob.
A restore confirms the files of metadata members and new holders. A substitute repairs a corrupt copy that `fsck --verify-content` finds.

**Test.** `test_blob_copies.py::test_promoted_substitute_replaces_the_file_of_an_interrupted_write`, `IncompleteFileTest`, `IncompleteUploadTest`.

**Cost.** A promotion reads the uploads that the member already has. A full holder looks up one file name for each deferred blob.
