# One listing in an old snapshot deposed the leaders of the live file system

Status: fixed

- **Found by** a tester model, in 0.3.0.
- **Symptom.** A directory had grown by 300,000 to 960,000 names over 24 snapshots. Its listing in the oldest one took up to 228 s, and caused up to
  667 leader changes.
- **Cause.** A page ended after 1,024 visible names, so one request skipped all later names without yielding. Each step of the merge also read 256
  rows of every layer, and discarded most of them.
- **Fix.** The merge keeps one cursor for each layer, and reads each row once. A page ends after 1,024 examined names, and names the last skipped one
  for the continuation.
- **Test.** `SnapshotListingTest.EachRequestExaminesAtMostOnePageOfNames`.
- **Cost.** A listing takes one request for each 1,024 names that were added later.
