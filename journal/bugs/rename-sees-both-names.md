# `RENAME_NOREPLACE` on a mount sees both names of another mount's rename
Status: fixed

- **Found by:** a tester model.
- **Symptom:** Two mounts rename `queued/N` to `running/N` at once. The loser got `EEXIST` instead of `ENOENT` in 245 of 2,000 races.
- **Cause:** `do_renameat2` looks up the source, then the target, and decides `EEXIST`, `EISDIR` and `ENOTDIR` without a request.
  The other rename commits between the lookups.
- **Fix:** The mount recognizes both lookups by the call's paths. If the kernel would fail the call and the source has changed meanwhile, it reports the
  target as missing. The kernel then sends `RENAME`, and the servers decide. `ESTALE` was rejected, because the kernel repeats a call only once.
  [Unreadable calls](unreadable-rename-sees-both-names.md) are not covered.
- **Errors of the first version,** found by another tester model: Its state outlived a call that failed in the kernel, and hid the source of the next call with the same
  relative paths. The permission check that begins each call now resets it. It also forgot the source when the target's revalidation got `ENOENT`.
- **Cost:** Each rename reads its paths, and one that fails in the kernel may need another lookup. Not measured.
- **Tests:** `test_mount_rename_errors.py`, `RenameTargetTest`.
