# A restore lost files that had moved between the copies

Status: fixed

## Problem

Each shard continued from its newest copy. A file that moved from A to B after B's last copy and before A's was in neither, once A had released its retained copy.
With small disks that happens at once: 13 to 14 of 100 moved files were lost, and `cluster restore` exited with 0. The older copies of A had the files, but caught
up with their leader before the rebuild began.

## Fix

The restore freezes the configurations until the rebuild ends, so no leader contacts an older copy. The rebuild finds each forward row without an inode, and
imports that file from the older copy with the highest generation and `ctime`. The existing rule for retained copies then restores it under its id.
If a file remains missing, the command fails before it removes a name, so a repetition fails too until the operator adds `--accept-data-loss`.

| Option | Result |
|---|---|
| Retain moved files for longer | Not built. A backup can take days, and a full server must release them |
| Continue each shard from its oldest copy | Not built. A move in the other direction is then lost, and so are more writes |
| Checkpoint the older copies, and let them catch up | Not built. That needs a hard link for each blob, millions on each server |
| Read only the applied rows of an older copy | Not built. A follower records a commitment with a later write, so the last write of a file would be missing |
| Exit with 1 after the names are removed | Not built. The repetition of an interrupted command would exit with 0 |

## Limits

- Until the rebuild ends, a shard may have one voter. It serves no client meanwhile.
- Two copies of a group that no witness marks as restored elect a leader before the command, and its older copy catches up. The command then lists the files as
  missing. In a run with copies that release 0.2.0 wrote during a growth, that was 7 and 15 of 400 older files. In 17 runs with copies of this version, on 5 to 7 servers
  with kills during the command, no older file was lost, and up to 204 were imported.
- A deleted file whose birth shard's copy predates the deletion looks like a lost move, and returns.
- A file that was created after the newest copies of both its home and its name's holder leaves no trace.

Tests: `RestoreImportsMovedFilesFromOlderCopies`, `test_rolling_backup.py`.
