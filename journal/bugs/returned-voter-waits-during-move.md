# Three of five voters are up during a replica move, and the shard does not serve

Status: open

**Found by** a developer model, as the limit of [an earlier fix](returned-voter-gives-no-majority.md).

**Symptom.** Two of five voters are excluded while their group has a learner. A third fails, and one of the two starts again. The shard waits for a fourth voter or for `hlfs cluster recover`. Nothing is lost.

**Cause.** The missing active voter may have promoted the learner, and committed with it and the two excluded voters. Of the three that are up, only the restarted one would know, and its disk may be old.

**No fix was built.** These were rejected by reasoning:

| Option | Result |
|---|---|
| Count the restarted voter once the learner has answered its probe | The missing voter can be a candidate with a forgotten vote of the restarted one, and get the learner's afterwards. The term then has two leaders |
| Require three of four active voters in a swap | Two failures block a swap that tolerates them now |
| Promote no learner beside two excluded voters | Two dead servers are never replaced |

**Test.** `test_two_excluded_voters.py::test_returned_voter_replaces_a_third_failed_one_during_a_replica_move`, an expected failure.
