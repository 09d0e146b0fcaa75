# The status stayed healthy for two minutes beside a hung data disk

Status: open

- **Found by** `test_failover_beside_a_hung_follower_is_quick`, in one run of the whole suite on an overloaded machine.
- **Symptom.** The file system below a server's loop disk was frozen, and no client was active. After 120 s the status had no problem code, and that server still led its shards.
- **Cause.** Unknown. The server may have had no write to wait for.
- **Test.** That one, whose wait for the problem code is an intermittent expected failure.
