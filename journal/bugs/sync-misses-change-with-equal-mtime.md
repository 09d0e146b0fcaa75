# `sync` kept outdated content although no program had set an `mtime`

Status: fixed

- **Found by:** a tester model.
- **Symptom:** Exchanged checksum files of one clock tick, and a write in the second of its copy, were never copied.
- **Cause:** Only the size and `mtime` were compared.
- **Fix:** The content is compared if the source's `ctime`, or that of a renamed ancestor, is not older than the copy's. A copy waits for the end of its source's clock tick, and is compared if that `ctime` changes meanwhile.
- **Test:** `test_sync_comparison.py::test_sync_notices_exchanged_files_of_equal_size_and_time`, `test_sync_comparison.py::test_import_notices_a_write_in_the_second_of_its_copy`, `test_sync_comparison.py::test_sync_compares_a_file_with_a_new_change_time_once`.
- **Cost:** After `chmod`, `chown` or a new link in the source, the next sync reads both files once. The manual lists what only `--verify` finds.
