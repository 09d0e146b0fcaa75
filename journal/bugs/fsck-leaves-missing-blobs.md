# `fsck --verify-content` does not repair a missing blob file

Status: open

- **Found by:** a tester model.
- **Symptom:** fsck listed `blob_copy`. After 20 s the file was still missing, the status had no problem, and `ok-to-stop` of another member succeeded.
- **Cause, from reading:** `InspectionService::is_blob_intact` requests no repair for `kNotFound`, which is also the result for a blob that was deleted after fsck's snapshot.
- **Fix:** None.
- **Test:** `test_fsck_missing_blobs.py`, an expected failure.
- **Cost:** None.
- **Attempts:** None was built. The repair would have to follow the check of the blob's row.
