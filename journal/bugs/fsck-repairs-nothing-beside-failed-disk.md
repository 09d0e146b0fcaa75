# Beside a failed blob disk, fsck had no damaged blob repaired
Status: fixed

- **Found by:** a tester model.
- **Symptom:** One of a server's two blob disks had failed. 50 corrupt copies on the other one stayed corrupt after `fsck --verify-content`, and the
  status showed no `BLOB_DAMAGED`.
- **Cause:** A missing blob then looks unreadable, so the server ignored every request for a repair, also after its sweep had finished.
- **Fix:** It ignores only the requests for blobs that have no file.
- **Test:** `test_blob_disk_commands.py::test_fsck_repairs_damaged_blobs_beside_a_failed_disk`.
- **Cost:** One lookup of a file for each such request.
- **Failed attempts:** None.
