# `hlfs mv` of a symlink onto its own target deletes the file

Status: fixed

- **Found by:** a tester model.
- **Symptom:** `hlfs mv /work/in.bam /data` of a symlink to `/data/in.bam` exited with 0 and left a symlink to itself. So did `put -r`, `get -r` and fsspec's `mv`.
  GNU `mv` refuses. `hlfs ln` never replaces a name.
- **Cause:** It is a valid `rename`, and no command compared the files.
- **Fix:** Both `mv` refuse if the source resolves to the target's name. `put -r` and `get -r` refuse if the copied symlink would, or if the source is a loop or resolves to the target's name
  through a mount, which equal inode numbers of the directories show. `rename` in the library, in `hlfs.Client` and on a mount is unchanged.
- **Limit:** As in GNU `mv`, the check and the rename are separate steps. [Some cases are missed](redirected-symlink-replaces-its-target.md), and [some valid copies refused](valid-symlink-copy-is-refused.md).
- **Tests:** `test_symlink_replacement.py`, which also runs its cases with GNU `mv`, and `test_python_moves.py`.
- **Cost:** One `lstat` for each source of `mv` and each copied symlink, and several more if a symlink replaces a regular file.
- **Failed attempt:** A second tester model found three mistakes in the first fix. It excepted targets with several links, so symlinks replaced all their names. It refused
  a file and a symlink that had exchanged names; a copy now repeats a refused symlink at its end. And `mv` of a directory waited for each of its holders.
  A third one found that the second fix compared files instead of names, missed a file whose change time was advancing, and accepted a loop that the copy had closed.
  A fourth one found that a comparison of the files, beside that of the names, missed a concurrent replacement in 10 of 120 moves.
