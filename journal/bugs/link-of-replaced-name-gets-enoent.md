# `link` gets ENOENT for a name that always exists

Status: fixed in part

- **Found by:** a tester model.
- **Symptom:** Processes of one mount link a name and unlink their links, while another mount keeps renaming files onto that name. Four of them got
  ENOENT 54 times in 8 s.
- **Cause:** One process has resolved the name to a file. The other mount replaces it, and a second process unlinks the file's last name.
  `vfs_link` then fails at the link count of 0 without a request: in a build that changed the mount's own ENOENT to another error, all 54 remained.
  That build also showed [a bug of the mount](link-of-symlink-gets-enoent.md), which is fixed.
- **Second case:** [the cost of another fix](followed-link-links-symlink.md). It has no test of its own.
- **Wrong guess:** That the mount cannot act because it is not asked. It answers both the link's lookup and the removal.
- **Fix:** If a thread that has resolved the file is still in its link, the mount raises the kernel's count before the removal's reply. The `LINK` then arrives, and is refused and repeated as
  after any other replacement. The second case gets `ESTALE` instead of the false `ENOENT`.
- **Cost:** inotify reports no `IN_DELETE_SELF` for the file of such a race; its directory still gets `IN_DELETE`. The same workload fails on ext4, in 3 of 3 runs.
- **Remainder:** Callers outside the mount's PID namespace. Using their shared list of unfinished lookups failed in 2 of 2 runs, because any caller's request consumes an entry.
- **Proof:** `vfs_link` sends no request between the checks of the directory and that of the count, and the lookup of its source equals that of an `open` with `O_PATH`, or a repeated lookup of
  the removal itself. Without a thread id the mount would have to keep every such count above 0, and so lose `IN_DELETE_SELF` for each replaced file, on which file watchers rely.
- **Second fix:** Readable calls still failed rarely: 1 of 295 links on Linux 7.3 (101 of 357 before), and the test's only run on an emulated 6.1. A trace showed a removal that had left a name, and so looked for no link.
  The other mount replaced that name before the refresh of the count, which then stored 1, and the kernel's decrement made it 0. Each refresh now stores at least 2.
  4 of 4,052 links failed before, and 0 of 10,825 afterwards, on a loaded machine. A link can still fail if the mount needs over 100 ms to inspect its thread, which was not observed.
- **Tests:** `test_mount_link_limits.py`, expected failures.
