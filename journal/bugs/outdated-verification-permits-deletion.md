# A server deletes a copy long after the holders' verification

Status: fixed

**Found by** campaign seed 6504.

**Symptom.** A former member deleted a blob 11 s after one of the three holders had been lost, which left two copies.

**Cause.** A verification had no expiry. That holder answered and was lost, another holder's answer took 3 s, and the deletion followed 8 s later. Between the answers and the deletions,
the server sends its copies to the holders that have reported damage, and each such call to a lost holder waits for a timeout. Slow holders and a long queue of paced removals had the same effect.

**Fix.** The answers expire 4 s after the request, and the files are removed one at a time, each after a check of the expiry and the placement. The rest is verified again, in a batch of half the size.
A single blob has no expiry, or a slow holder would block its deletion for good. No protocol excludes a holder's failure directly after its answer.

**Wrong guess.** The paced removals were suspected first, but the simulator does not delay them.

**Cost.** Holders that need over 4 s for 32 blobs read some of them repeatedly. The removals of one shard no longer overlap.

**Test.** `MetadataMemberTest.SubstituteKeepsCopiesIfHolderFailsDuringSlowVerification`, which failed before the fix. The seed passes too, on a different trace.
