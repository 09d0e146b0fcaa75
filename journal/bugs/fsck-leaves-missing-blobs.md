# `fsck --verify-content` does not repair a missing blob file

Status: fixed

- **Found by:** a tester model.
- **Symptom:** fsck listed `blob_copy`. After 20 s the file was still missing, the status had no problem, and `ok-to-stop` of another member succeeded.
- **Cause, from reading:** `InspectionService::is_blob_intact` requests no repair for `kNotFound`, which is also the result for a blob that was deleted after fsck's snapshot.
- **Fix:** The repair follows the check of the blob's row, for every failure. Beyond 1,024 pending repairs, a sweep fetches the missing files.
- **Test:** `test_fsck_missing_blobs.py`.
- **Cost:** None.
