# On a mount, `stat` of a healthy file sometimes waited for every holder of the root directory

Status: fixed

- **Found by** a tester model.
- **Symptom.** A shard with an unrelated entry of `/` had no majority. After about 100 successful calls,
  the `stat` of a file on a healthy shard hung.
- **Cause.** To distinguish a search check from the `stat` of a directory, the mount resolves the start of the caller's path with
  `RESOLVE_CACHED`. That fails with `EAGAIN` if any mount table of the machine changes meanwhile. The mount then collected the root's
  times from all holders.
- **Fix.** Up to 128 attempts. Beside a loop of `unshare -m`, at most 20 consecutive ones of a million failed.
  [Paths that never resolve from the cache](indirect-stat-waits-for-ancestor-holder.md) still wait.
- **Test.** `test_mount_stat_in_outage.py::test_stat_succeeds_while_other_file_systems_are_mounted`.
- **Cost.** Those paths use all attempts: 3 µs each, so about 0.4 ms for each such resolution.
