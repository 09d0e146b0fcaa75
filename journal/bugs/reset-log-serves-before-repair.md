# After `log/reset`, a server gives wrong answers until the repair of names
Status: fixed

- **Found by:** a tester model, from a [stated limit](../remaining-leads.md).
- **Symptom:** One of a single server's shards had flushed later than the others when its log was reset. The root directory's listing was empty, while each of its 17 names
  resolved, and the status showed no problem but `LOW_REDUNDANCY`. After `fsck --repair-names`, the listing had all names.
- **Cause:** Each shard returns to its own last flush, so changes that span shards are half applied; here the grant of the root's range was lost. Unlike
  [`cluster recover`](recover-serves-before-repair.md), a reset did not make the shards wait for the repair.
- **Fix:** While `log/reset` exists, no shard of the server starts its service. The server has the map mark each shard whose only voter it is with `awaits_rebuild`, and deletes
  the file once it has stored that map, so a crash at any step repeats the marking. The mark also raises `recovery_count`, so no data version of the lost log repeats.
- **First attempt:** A repair that started together with the server read the map before the marks, and so did not clear them (2 of 2 tests). It now waits for the shards' services.
  A server that is killed within the first 100 ms of a reset still takes its directory for a restored one, and asks for `cluster restore`.
- **Cost:** After a reset, clients wait until the operator has run `fsck --repair-names`. Four older tests of resets now run that command first.
- **Test:** `test_lost_logs.py::test_reset_log_gives_no_wrong_answer_before_the_repair`, which also kills the server after the reset.
