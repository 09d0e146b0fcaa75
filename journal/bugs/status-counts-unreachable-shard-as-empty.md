# The status shows an unreachable shard as empty

Status: fixed

**Found by** a tester model.

**Effect.** `hlfs status` printed 0 files for a server whose shards had no leader.

**Cause.** A missing report added nothing to the sums.

**Fix.** The table shows `unknown`, the total says `at least`, and `--json` has `uncounted_shard_count`.

**Test.** `test_server_addresses.py::test_status_does_not_count_an_unreachable_shard_as_empty`.

**Cost.** None.
