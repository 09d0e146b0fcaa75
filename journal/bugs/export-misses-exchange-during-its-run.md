# A repeated export missed directories that were exchanged during the first one

Status: fixed

- **Found by:** a tester model.
- **Symptom:** The first export failed, because its source had changed. Its repetition exited with 0, but files of equal size and `mtime` had the other directory's content.
- **Cause:** The export kept reading the renamed directory through its handle, so those copies had a later `ctime` than the directory's `rename_time`.
- **Fix:** The check after a copy, and before the renewal of a compared copy's `ctime`, looks the source up by its path. A copy that differs from the file there gets another `mtime`.
- **Test:** `test_sync_comparison.py::test_repetition_notices_directories_that_were_exchanged_during_a_sync`.
- **Cost:** That lookup resolves a path instead of one name. In three alternating runs on two CPUs of a loaded machine, 3,000 files in 30 directories took 1.08 to 1.30 s before and 1.14 to 1.31 s after, and 1,000 directories with one file 1.31 to 1.57 s and 1.46 to 1.67 s.
- **Not changed:** By the code, a kill between a copy and its check still hides such an exchange, and so does a new hard link or an update of the copy's metadata after the exchange.
