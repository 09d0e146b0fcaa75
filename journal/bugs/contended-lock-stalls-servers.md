# Thousands of workers that lock one file stall its servers

Status: open

- **Found by:** a tester model.
- **Symptom:** 3,000 threads repeated `LOCK_SH` on one file, with three servers and all clients on five cores. Unrelated calls took up to 5.7 s, with 16 to 83
  leader changes in 30 s. `LOCK_EX` was granted once or twice a second. No call failed, and no lock was lost.
- **Causes that are removed:** All locks of a file were one row, which each change parsed and logged whole. Each client now has a row for its shared locks, and
  a change logs under 100 bytes beside 3,000 holders. Each change also woke all waiters; it now wakes those that can take their lock.
- **What remains:** The test's workers and three servers on three cores had 0 and 53 leader changes, and a longest call of 0.1 and 0.6 s. Before a shard [limited its work per iteration](../bounded-steps.md),
  they had 20 and 36, and 2.2 and 0.9 s. The workers took two thirds of the processor time. Every one of these changes was a transfer by a server that found itself slower than its peers;
  no leader timed out. That detection was not changed, because it cannot tell these workers from any other program that starves a server.
- **Range locks:** Exclusive locks of disjoint ranges still share one row. Beside 7,000 of them a change takes about 10 ms, and 200 clients that locked that file delayed other calls by
  up to 1.3 s, with 9 leader changes. A row for each range was not tried.
- **Tests:** `LockRowsTest`, `UnlockNotifiesOnlyTheFirstOfManyExclusiveWaiters`, and `test_contended_file_lock.py`, an expected failure.
- **Cost:** A shared lock writes two rows.
