# A direct read into a shared mapping can be lost
Status: open

- **Found by:** a developer model, as the remainder of [another bug](bug-read-into-mapping-is-lost.md).
- **Symptom:** a read with `O_DIRECT` leaves a mapped buffer unchanged if the mapped file's pages are dropped meanwhile.
- **Cause:** `invalidate_complete_folio2` removes a page although it is pinned.
- **Partial fix:** each further open of the file used to drop its pages. It now keeps them once a descriptor has caused a request, unless
  another mount has changed the file or a write has failed.
- **Remainder:** another mount's change must drop the pages. `fuse_notify_store` is the only other way to update them, and it would
  overwrite stores. An unlock, `SEEK_HOLE` and a write past the cache drop them too, because no other notification writes stores back.
  So does an open that precedes that first request.
- **No refusal:** a pin causes no request, and the read may be that of another file system. `fuse_file_mmap` sends none either.
- **Left to try, for an unlock only:** `sync_file_range` from a thread of the mount writes stores back without a drop. But it clears the
  error that the program's `close` would report (`file_check_and_advance_wb_err`), and on Linux 6.1 it waits for no reply. Both could lose
  the stores of ordinary programs, and another mount's change would still drop the pages.
- **Tests:** `test_mount_delayed_readers.py::test_direct_read_into_a_shared_mapping_is_stored`;
  `test_direct_read_into_a_shared_mapping_survives_an_unlock` and
  `test_direct_read_into_a_shared_mapping_survives_the_first_opens`, both expected failures.
- **Cost:** such an open waits for the file's buffered writes (not measured).
