# Mapped writes fail on one mount after their bases were evicted
Status: fixed

- **Found by:** a tester model.
- **Cause:** the checksum of an evicted base ignored the mount's own truncation within that page. An unanswered write of the mount also
  counted as a foreign change.
- **Fix:** a truncation updates the base, and a writeback waits for the running writes before it decides.
- **Tests:** `test_mount_mapped_writes.py::test_truncation_keeps_the_stores_in_a_page_whose_base_was_evicted`.
  `test_own_writes_keep_the_stores_in_pages_whose_bases_were_evicted` covers the second cause, a race that its one run without the fix did
  not show.
- **Cost:** not measured.
