# On three servers, a second `cluster recover` times out

Status: open

- **Found by:** a tester model.
- **Symptom:** Server 2 died and was recovered. Server 0 died, and server 2 returned with its disk. `cluster recover 0` timed out, and the status said to start
  server 2. The return of server 0 restored the service without a loss.
- **Cause, from reading:** `mark_server_lost` fails a server even if fewer than three remain. The groups shrink to two members, and then meet
  [the bug of two servers](two-server-recovery-times-out.md).
- **Fix:** None.
- **Test:** `test_second_recovery.py`, an expected failure.
- **Cost:** None.
- **Attempts:** None was built. The groups would have to keep the lost server as an excluded learner.
