# `cluster recover` directly after the loss succeeded and unblocked nothing
Status: fixed

- **Found by:** a tester model.
- **Symptom:** One member was excluded, a second one stopped, and the command followed at once. The shards then stayed blocked.
- **Cause:** The remaining voter reports that it serves until its lease ends, and the command ended at that report.
- **Fix:** It continues while a leader has no majority without the lost servers.
- **Test:** `ForcedRecoveryTest.RecoveryOutlastsTheLeaseOfALeaderThatNeedsTheLostServer`.
- **Cost:** None known.
