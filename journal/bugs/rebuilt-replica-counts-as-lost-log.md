# A rebuilt replica counted as a lost log at its next start
Status: fixed

A tester model found this regression of an [unreleased fix](lost-logs-drop-writes-silently.md). Three servers crashed twice, and each time
another one returned with an empty disk. Although the cluster was healthy in between, it stopped with `SHARD_LOGS_LOST`.

**Cause.** A replica with rows counted as having lost its log if the log had no position for it. A snapshot writes no position, and neither
does a replica whose flushed rows are current.

**Fix.** The loss is recorded instead of inferred. A replica that starts with rows and a log without any record sets `has_lost_log` in
its records, until its entries reach the term of a leader. Older versions never wrote that field, so their logs count as present.

**Test.** `test_lost_logs.py::test_rebuilt_replica_counts_as_having_a_log`.

**Cost.** One optional field in `ReplicaRecord`.
