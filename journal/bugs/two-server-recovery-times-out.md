# On two servers, the status recommends `cluster recover`, which times out
Status: open

- **Found by:** a tester model.
- **Symptom:** Both servers crash, and one stays down. `SHARD_BLOCKED` recommends `cluster recover`, which times out after 60 s, and no
  shard serves.
- **Cause:** The survivor is one of two voters, and so no majority. `accept_lost_voter` lets a learner replace the lost voter, and these
  groups have none.
- **Fix:** None.
- **Cost:** None.
- **Test:** `test_two_server_recovery.py`, an expected failure.
- **Attempts:** None was built. A fix must change forced recovery, so that the survivor becomes the sole voter.
