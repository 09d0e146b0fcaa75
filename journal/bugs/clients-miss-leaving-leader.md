# Clients did not find a new leader that was a leaving member
Status: fixed

- **Found by:** a tester model.
- **Symptom:** While two followers of a shard were being replaced, its leader went silent. A leaving voter led after a second, but a
  `stat` took 4 s instead of at most 2 s.
- **Cause:** `LeaderTracker` tried and probed only the planned members, which were the silent leader and two learners.
- **Fix:** It uses the leaving members too. Attestations still come from planned members; without one, the leader confirms its term
  itself.
- **Test:** `FailoverTimeTest.ClientFindsLeavingMemberThatSucceedsSilentLeader` (it fails without the fix).
- **Cost:** Up to three more probes for a silent leader of a moving shard. Not measured.
