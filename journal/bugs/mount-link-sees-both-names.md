# A link on a mount sees both names of a rename
Status: open

- **Found by:** a tester model.
- **Symptom:** `link(a, b)` got `EEXIST` instead of success or `ENOENT` in 314 of 1,500 races with another mount's `rename(a, b)`. The link has no effect.
- **Cause:** `do_linkat` resolves the source without a lock, then looks up the target, and returns `EEXIST` without a request. ext4 has the same race.
- **Failed attempt:** `should_hide_rename_target` treated a link like [a `RENAME_NOREPLACE`](rename-sees-both-names.md). Each `GETATTR` resets the state
  of a rename, which separates two calls. A link resolves the target's directory between its two lookups, so its state had to survive that request. It then also
  survived a call that failed in the kernel, and hid the source of the next call with the same arguments. The race disappeared, but a valid link got `ENOENT`.
- **Not tried:** Hiding the target only if the last components of the two paths differ, which would leave the race for `ln a directory/`.
- **Tests:** `test_mount_link_errors.py`: `test_link_never_sees_both_names` is an expected failure, and
  `test_link_finds_the_target_of_a_failed_call_with_the_same_arguments` fails with the attempt.
- **Also seen,** twice in 772,000 recorded calls and without a test: `link(a, a)` succeeded, presumably because `a` was removed between the two lookups.
