# A server deletes a copy long after the holders' verification

Status: fixed

**Found by** campaign seed 6504.

**Symptom.** A former member deleted a blob 11 s after one of the three holders had been lost, which left two copies.

**Cause.** That holder answered and was lost, another holder's answer took 3 s, and the deletion followed 8 s later. Between the answers and the deletions,
the server sends its copies to the holders that have reported damage, and such a call to a lost holder waits for a timeout. One slow holder has the same effect.

**Fix.** Directly before the deletions, the server asks all holders again, without reads. It repeats that if an answer has changed. No protocol excludes a holder's failure directly after its answer.

**Failed attempt.** The answers expired after 4 s, and the rest was verified again in smaller batches and removed one file at a time. With disk jobs of 100 ms,
that had removed 63 of 100 files when `EveryChangeOfRolesKeepsThreeCopies` required all.

**Cost.** One more request to each holder for 32 blobs.

**Test.** `MetadataMemberTest.SubstituteKeepsCopiesIfHolderFailsDuringSlowVerification`, which failed before the fix. The seed passes too.
