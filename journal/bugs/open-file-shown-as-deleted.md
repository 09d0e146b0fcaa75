# `/proc/PID/fd` shows an open file as deleted although it has its name
Status: open

- **Found by:** a tester model, once, for the files of SQLite. A developer model reproduced it in two ways on Linux 7.3.
- **Symptom:** The link's text ends in "(deleted)". The descriptor, an `open` of the link, `fstat` and the name are right.
- **First cause:** Another thread of the mount looks up the name while it is being created. `fuse_dentry_revalidate` rejects the negative entry, `lookup_fast` unhashes it, and the
  descriptor keeps that entry.
- **Second cause:** Another thread revalidates the source of a local rename. It gets `ENOENT`, and unhashes the entry after `d_move` has given it the new name.
- **A wrong proof** said that the first cause sends no request. The `GETATTR` for the search permission precedes it.
- **Attempt (`4f48c5e1`):** From the creator's lookup, or the request to rename an open file, until the kernel has updated the entry, the mount delays that `GETATTR` of each call whose paths contain the name (`SearchBarriers`).
  The change first waits until the calls that have already passed are answered or blocked on the directory's lock. Each wait ends after 1 s. No reply changes.
- **Result:** Six runs of 400 rounds, beside two processes that called `access` or `open`: 77 creations and 1,614 renames left a wrong path before, and none afterwards.
- **Failed variant:** Taking every sleeping thread for blocked left 232 wrong paths after renames, because a thread also sleeps in its `LOOKUP`.
- **Rejected:** A timeout on the creator's negative entry. A caller that the mount fails to delay would then miss another mount's file, which is worse than a wrong text.
- **Cost:** None was measurable on a machine with a load average above 130. In three alternating runs, 1,000 rounds of create, write, close, rename, link and `stat` took
  6.0 to 7.4 s and 1.5 to 2.3 CPU seconds of the mount, against 7.4 to 10.5 and 1.6 to 3.0. With four processes, it was 11 to 28 s and 5.8 to 7.9, against 13 to 24 and 5.7 to 8.2.
- **Why it was undone:** A tester model found that the mount took the `GETATTR` for the write permission for a search, if the path led through a symlink or repeated the name. The creator then waited for its own lock.
  Eight processes that created and unlinked `current/lock` made 275 calls per second instead of 2,450, with stalls of 1 s for the whole directory. Lookups through such a symlink or `..` still left a wrong path (538 of 765, and 716 of 851).
  A stall in plain use is worse than a wrong text.
- **It also missed** calls with unknown paths: from outside the PID namespace, untraceable, or through a symbolic link of another file system. Also a timeout, and the source of a `link`.
  To delay all unknown calls would stall every path through a directory during each create in it, also in an outage, and the mount cannot tell whether a caller without a thread id has passed.
  No reply hashes an existing entry of a file again, since `d_splice_alias` moves only directories.
- **Wrong guess:** A refused lookup after a remote `chmod` of an ancestor. Three seconds of that race left the path intact.
- **Tests:** `test_mount_descriptor_paths.py`. It is an expected failure.
