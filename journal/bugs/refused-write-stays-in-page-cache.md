# Later reads return the bytes of a refused write
Status: fixed

- **Found by:** a tester model.
- **Symptom:** a write under an expired lock failed with `EIO`. That mount then read its bytes, also after a new open, and other mounts read the stored ones.
- **Cause:** the kernel copies a write into its pages before the request, and keeps them after an error. The mount dropped them only for one refusal of `io_submit`.
- **Fix:** every error reply to a write through the page cache follows the drop of its pages. The bytes first become part of the pages' bases,
  so that the writeback of a page with stores does not write them.
- **Test:** `test_mount_refused_writes.py`.
- **Cost:** none for a write that succeeds.
