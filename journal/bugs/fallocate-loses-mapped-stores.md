# A mount took its own `fallocate` for a foreign change, and refused mapped stores
Status: fixed

- **Found by:** a tester model. Version 0.1.0 passes its test.
- **Symptom:** a program stored to a page, read over 256 MiB, changed a part of that page with `pwrite`, and extended the file with
  `posix_fallocate`. `msync` then failed with `EIO`, and the page's stores were lost.
- **Cause:** an extension produces a version only if the file is shorter, so the client never counted one as its own. It also counted only
  the last version of a hole that takes several log entries. After a foreign change, the mount cannot restore such an evicted base.
- **Fix:** the reply lists the versions that its request has produced.
- **Test:** `test_mount_own_changes.py::test_own_allocation_keeps_the_stores_in_a_page_whose_base_was_evicted`.
- **Cost:** a new field of about 5 bytes in the reply and the client record of each change of content.
