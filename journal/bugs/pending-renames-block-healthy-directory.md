# Renames toward an unavailable shard blocked the reads of a healthy directory

Status: fixed

- **Found by** a tester model, as a regression of [another fix](recovery-commits-killed-name-change.md).
- **Symptom.** While eight renames retried toward a shard without a majority, `stat` and listings of their source directory failed
  with `EIO` at their timeout, although that directory was wholly on a healthy shard.
- **Cause.** Each attempt logged a provisional record, which blocks reads of the source entry until the prepare times out after 3 s.
  Overlapping attempts left no gap.
- **Fix.** After an unanswered prepare, the coordinator commits serially with that participant until a prepare succeeds. Without a
  provisional record no recovery can commit, so reads need not wait.
- **Rejected design.** Exempting listings from the wait would show a retry a name that a recovery then removes.
- **Test.** `UnavailableParticipantTest.RetriedRenamesDoNotBlockReadsOfTheSourceDirectory`.
- **Cost.** Reads still wait for the attempts that start before the first timeout: about 6 s for each unavailable participant.
  The first transactions after an outage commit serially. Speed was not measured.
