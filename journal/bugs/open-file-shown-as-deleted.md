# `/proc/PID/fd` shows an open file as deleted although it has its name
Status: open

- **Found by:** a tester model, once, for the files of SQLite. A developer model reproduced it in two ways on Linux 7.3.
- **Symptom:** The link's text ends in "(deleted)". The descriptor, an `open` of the link, `fstat` and the name are right.
- **First cause:** Another thread of the mount looks up the name while it is being created. `fuse_dentry_revalidate` rejects the negative entry, `lookup_fast` unhashes it, and the
  descriptor keeps that entry.
- **Second cause:** Another thread revalidates the source of a local rename. It gets `ENOENT`, and unhashes the entry after `d_move` has given it the new name.
- **Proof** (Linux 6.1 and 6.12): The first cause sends no request. Only a timeout on the negative entry would avoid it, and `stat` would then miss another mount's file for that long. In the second, each reply that keeps
  the entry is wrong for the lookup: the old name, `EINTR` or `ENOMEM`. Its request can arrive after the rename's reply. No reply hashes an existing entry of a file again, since `d_splice_alias` moves only directories,
  and `d_path` calls no operation that could refuse.
- **Wrong guess:** A refused lookup after a remote `chmod` of an ancestor. Three seconds of that race left the path intact.
- **Tests:** `test_mount_descriptor_paths.py`, two expected failures.
