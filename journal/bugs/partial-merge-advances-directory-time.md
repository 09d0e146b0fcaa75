# A directory's time was 1 ns later than in the snapshot of the same state

Status: fixed

- **Found by** a run of `test_export_of_a_later_snapshot_notices_exchanged_directories`.
- **Symptom.** The export of a snapshot had an `mtime` 1 ns below that of the unchanged live directory.
- **Cause,** from the code. A client that does not know all holders sends two requests for a `stat`. The home merged the changes of each, and every merge advances the time. A snapshot merges all at once.
- **Fix.** The home merges nothing for a request that lacks a holder, because its repetition follows.
  Its reply then lists the home as a holder too: the repetition can reach a new home, which would lack the former one's change (seed 405 of the campaign, whose move commits during that `stat`).
- **Limit.** A handoff or widening still merges the changes of only some holders.
- **Test.** `DirectoryTimesScenario.FirstStatOfAClientHasTheTimeOfTheLatestChange`.
- **Wrong guesses.** The first version also waited for the home's own change, which does not exist if the home has no entry of the directory. Then no repetition followed, and a `stat` missed changes:
  2% of the campaign's seeds failed, and a `utime` was later overwritten in 20 of 400 directories on real servers. Seed 405 then showed that the repetition can reach a new home, so it now carries the former home's change too.
