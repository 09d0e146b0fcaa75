# `BLOB_DAMAGED` named a command that reads no content
Status: fixed

A tester model compared the remedy with the documents: plain `hlfs fsck` tests only that blobs are present.

**Fix.** The remedy names `hlfs fsck --verify-content`, and a full disk as the other cause. It has no cost.

**Test.** `test_fsck_repairs.py::test_damaged_blob_copy_is_repaired`.
