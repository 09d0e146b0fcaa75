# `BLOB_DAMAGED` named a command that reads no content
Status: fixed

A tester model compared the remedy with the documents: plain `hlfs fsck` tests only that blobs are present.

**Fix.** The remedy names `hlfs fsck --verify-content`, and a full disk as the other cause. It is a text, with no test of its own and no cost.
