# Thousands of workers that lock one file stall its servers

Status: open

- **Found by:** a tester model.
- **Symptom:** 3,000 threads repeated `LOCK_SH` on one file, with three servers and all clients on five cores. Unrelated calls took up to 5.7 s, with 16 to 83
  leader changes in 30 s. `LOCK_EX` was granted once or twice a second. No call failed, and no lock was lost.
- **Cause, from reading:** All locks of a file are one row, which each change parses and logs whole. Each change also wakes all waiters.
- **Fix:** None.
- **Test:** `test_contended_file_lock.py`, an expected failure.
- **Cost:** None.
- **Attempts:** None was built. A fix needs one row for each holder, which changes the disk format.
