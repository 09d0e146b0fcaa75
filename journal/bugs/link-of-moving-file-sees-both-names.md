# The link of a moving file sees both names of a rename
Status: fixed

- **Found by:** a tester model. The model that fixed it found the variant with `RENAME_NOREPLACE` in the simulator.
- **Symptom:** `link(a, b)` races with `rename(a, b)` while the file moves to another shard. It got `EEXIST` instead of success or `ENOENT`, in 3 of
  6,500 races through the library. `RENAME_NOREPLACE` from `a` to `b` got `EEXIST` if the file was renamed to `b` and back during the call.
- **Cause:** A serial `NameChange` checks the source at its start and locks it only for the decision. It returned the refusal of `PutEntry` from between
  those instants. A rename also prepares the source's entry, but possibly after the refusal.
- **Fix:** After `EEXIST`, or `ENOSPC` of a full bucket, the home locks and checks the source, and prepares the target again. It returns the second refusal.
  If there is none, it aborts and the client retries. A second check of the source alone would miss the rename back.
- **Not affected:** `EISDIR`, `ENOTDIR`, `ENOTEMPTY` and `EINVAL` of a rename, which the home decides while both entries are locked.
- **Cost:** A refused serial link or rename takes a second prepare, during which a move of the file cannot commit. In one run on a shared machine,
  six clients repeated refused links during a throttled move of 100 MiB: 24,621 links instead of 31,849, and 19.8 s for the move instead of 19.7 s.
- **Tests:** `MovingSourceScenario`. The full bucket has no test of this race.
