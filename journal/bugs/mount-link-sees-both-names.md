# A link on a mount sees both names of a rename
Status: fixed

- **Found by:** a tester model.
- **Symptom:** `link(a, b)` got `EEXIST` instead of success or `ENOENT` in 314 of 1,500 races with another mount's `rename(a, b)`. The link has no effect.
- **Cause:** `do_linkat` resolves the source without a lock, then looks up the target, and returns `EEXIST` without a request. ext4 has the same race.
- **Failed attempt:** `should_hide_rename_target` treated a link like [a `RENAME_NOREPLACE`](rename-sees-both-names.md). Each `GETATTR` resets the state
  of a rename, which separates two calls. A link resolves the target's directory between its two lookups, so its state had to survive that request. It then also
  survived a call that failed in the kernel, and hid the source of the next call with the same arguments. The race disappeared, but a valid link got `ENOENT`.
- **Also seen,** twice in 772,000 recorded calls and without a test: `link(a, a)` succeeded, presumably because `a` was removed between the two lookups.
- **Fix:** `should_hide_link_target` keeps the source across requests. If the paths prove that the lookup is the target's, it reports a missing name, and the servers decide.
  The proof uses the consecutive lookups of directories, leased or not. The other calls are [a separate bug](unreadable-rename-sees-both-names.md).
  A `LINK` whose source was found under its target's name is refused and repeated.
- **Incomplete at first:** `link(a, a)` still succeeded in 2 of 10,000 links of a recorded race between three mounts, which fails a fault test's history. By the code, an earlier call of the thread had found the
  file under another name, and the mount linked that one. It now recognizes such a link by two lookups of one name with a `GETATTR` between them, and a repetition that meets the race again gets `ENOENT`.
- **Cost:** A link whose target exists can need one more lookup.
- **Tests:** `test_mount_link_errors.py`, and `RoundTripTest.LinkOfARemovedNameToItselfFails`.
