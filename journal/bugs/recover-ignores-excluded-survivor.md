# `cluster recover` did not revive a shard whose last log was that of an excluded member
Status: fixed

- **Found by:** a tester model.
- **Symptom:** One server stopped with SIGTERM, and the other two lost their disks. The recovery timed out, and no shard got a leader.
- **Cause:** The survivor's log contained its own exclusion. A learner could replace a voter only if exactly one of the two was named.
- **Fix:** If both are named, it replaces the first. The second one's vote is still required, so a term has one leader.
- **Test:** `ForcedRecoveryTest.MemberThatKnowsOfItsExclusionRevivesItsGroups`.
- **Cost:** None known.
