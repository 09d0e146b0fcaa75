# On three servers, a second `cluster recover` times out

Status: open

- **Found by:** a tester model.
- **Symptom:** Server 2 died and was recovered. Server 0 died, and server 2 returned with its disk. `cluster recover 0` timed out, and the status said to start
  server 2. The return of server 0 restored the service without a loss.
- **Cause:** `mark_server_lost` fails a server even if fewer than three remain. The groups shrink to two members, and then meet
  [the bug of two servers](two-server-recovery-times-out.md).
- **Fix:** None.
- **Test:** `test_second_recovery.py`, an expected failure.
- **Cost:** None.
- **Attempts:** `mark_server_lost` was changed to fail no server of the last three, so that its groups keep it as an excluded learner. The test then passed, but the change was undone.
  A server that joined after the recovery no longer replaced the lost one: after 25 s `rebalance wait` had not finished, which it does with the current rule. `RecoveryTest.OperatorUnblocksTheMapGroupAndTheShardsAfterATotalPowerLoss` failed too.
  Blob fetches and the creation of shards also stop waiting only for a failed server. A fix needs a server that is failed and stays a member, which the planner, drains and moves do not support.
