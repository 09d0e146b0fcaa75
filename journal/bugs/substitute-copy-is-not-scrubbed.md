# The scrub skips the copies of a substitute

Status: fixed

- **Found by:** a model, in the design of metadata members.
- **Symptom:** While a blob holder is down or full, a substitute has the third copy. Damage to it stayed unnoticed.
- **Cause:** The scrub follows the blob rows, and so skipped a replica that is no holder.
- **Fix:** Such a replica scrubs the files that it has, at the same rate, and repairs corrupt ones. That pass has no cursor. A substitute still does not notice a file that has vanished.
- **Test:** `MetadataMemberTest.ScrubRepairsTheCopyOfASubstitute`.
