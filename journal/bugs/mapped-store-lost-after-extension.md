# A mapped store is lost after another mount has extended the file
Status: fixed

- **Found by:** a tester model.
- **Symptom:** one mount appended a record and called `fsync`. Another one then stored into that record through its mapping, and `msync` succeeded.
  31 to 49 of 200 stores were lost. Beyond the former last page, the store got SIGBUS.
- **Cause:** the holder answered the recall once it had dropped its pages, but before it had raised the kernel's size, at which a writeback ends.
- **Fix:** it answers after the update of the size. That needs the inode's lock, so an `fsync` or a hole, which may wait for the recalling mount, [lets the update use its own](../concurrent-truncations.md).
- **Limit:** the holder answers without the update while an `O_DSYNC` append of its own to that file waits for its commit, and after 2 s.
- **Tests:** `test_mount_recalls.py::test_store_into_a_record_that_another_mount_has_appended_is_kept` and `test_appends_of_two_mounts_do_not_wait_for_each_other`.
- **Cost:** an `fsync` or `close` after an extension waits for that update, if another mount has the file open with `O_RDWR`.
