# After `log/reset`, a server gives wrong answers until the repair of names
Status: open

- **Found by:** a tester model, from a [stated limit](../remaining-leads.md).
- **Symptom:** One of a single server's shards had flushed later than the others when its log was reset. The root directory's listing was empty, while each of its 17 names
  resolved, and the status showed no problem but `LOW_REDUNDANCY`. After `fsck --repair-names`, the listing had all names.
- **Cause:** Each shard returns to its own last flush, so changes that span shards are half applied; here the grant of the root's range was lost. Unlike
  [`cluster recover`](recover-serves-before-repair.md), a reset does not make the shards wait for the repair.
- **Not tried:** Let the shards of a reset log start in the state `SHARD_AWAITS_REBUILD`.
- **Test:** `test_lost_logs.py::test_reset_log_gives_no_wrong_answer_before_the_repair`, an expected failure.
