# A shard whose logs were damaged together continued silently from older rows
Status: fixed

A tester model suspected it from the code. With one changed byte in the log of each of three killed servers, 62 of 200 acknowledged files
were gone, the status was `healthy`, and the quarantined logs had been deleted. So much damage exceeds the fault model, but nobody was told.

**Cause.** The wait for a majority without logs counted only replicas without any state. One that still had its flushed rows counted as having a log.

**Fix.** A replica whose rows name several voters, and whose log is new, counts as empty until it has caught up. The shard reports `SHARD_LOGS_LOST`
and keeps the quarantined logs until `hlfs cluster recover`, also across restarts. A server whose rows are damaged as well was already covered.

**Test.** `test_lost_logs.py`.

**Cost.** After the loss of two logs, a shard waits for the operator even if the third log is complete.
