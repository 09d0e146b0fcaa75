# A voter that missed a move gives no vote after a power loss

Status: fixed

**Found by** the campaign's availability run.

**Symptom.** A server stops, one of its groups finishes a move, and the other servers stop. All but one start again. The shard waits for that one.

**Cause.** An unconfirmed replica did not vote if its own configuration predated a complete move, since it might have been deleted and created again. The election needed four votes.

**Fix.** The candidate's configuration decides. If that is from after the move and lists the replica as a voter, the replica either has stayed, or has caught up since its creation.

**Test.** `RaftFiveVoterTest.VoterThatWasDownDuringCompleteMoveVotesAfterPowerLoss`.
