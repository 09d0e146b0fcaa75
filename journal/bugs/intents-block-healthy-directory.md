# Renames of hard links toward an unavailable shard blocked the listings of a healthy directory

Status: fixed

- **Found by** a tester model, as a remainder of [an earlier bug](pending-renames-block-healthy-directory.md).
- **Symptom.** While eight renames of pointer entries retried toward a shard without a majority, listings of their source directory
  failed with `EHOSTUNREACH`, although the directory and its files were on healthy shards.
- **Cause.** Each attempt prepared the source's holder too. That intent blocks reads until the other prepare times out after 3 s, and the attempts overlap.
- **Fix.** A transaction first pings a participant whose last prepare was not answered, and starts its concurrent prepares only after the answer.
- **Test.** `UnavailableParticipantTest.RetriedRenamesDoNotBlockReadsOfTheSourceDirectory`, with shard 1 as the home.
- **Cost.** One more round trip for the first transactions after an outage. The attempts before the first timeout still block reads. Speed was not measured.
