# Thousands of workers that lock one file stall its servers

Status: open

- **Found by:** a tester model.
- **Symptom:** 3,000 threads repeated `LOCK_SH` on one file, with three servers and all clients on five cores. Unrelated calls took up to 5.7 s, with 16 to 83
  leader changes in 30 s. `LOCK_EX` was granted once or twice a second. No call failed, and no lock was lost.
- **Causes that are removed:** All locks of a file were one row, which each change parsed and logged whole. Each client now has a row for its shared locks, and
  a change logs under 100 bytes beside 3,000 holders. Each change also woke all waiters; it now wakes those that can take their lock.
- **What remains:** On three cores of a machine with a load average of 300, the test's longest call fell from 6.6 to 2.8 s and its leader changes from 36
  to 13, in one run each. The servers got about 3 s of CPU time each, so the likely cause is [starvation](cpu-starvation-causes-elections.md) by the test's threads.
  No run on a quiet machine confirms that. Exclusive locks of disjoint ranges still share one row, and each reads all rows of shared locks.
- **Tests:** `LockRowsTest`, `UnlockNotifiesOnlyTheFirstOfManyExclusiveWaiters`, and `test_contended_file_lock.py`, an expected failure.
- **Cost:** A shared lock writes two rows.
