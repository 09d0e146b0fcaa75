# An incremental, parallel import

## Problem

`put -r` dropped owners and extended attributes, and copied everything again after an interruption. `rsync -aHAX` on a mount handles one file at a time, with about 30 requests for an unchanged one.

## Design

`transfer/tree_sync` lists each directory on both sides, and hands the differing files to the `FileCopier` of `put` and `get`. It does not use their traversal, which keeps 32 bytes for each file.

| Question | Chosen | Rejected without a trial |
|---|---|---|
| Resuming | The target is the record: a file gets its name only with its final content and `mtime` | A log of finished files, which can disagree with the target |
| Temporary files of a killed run | Their random suffix starts with `HsQ`, which 1 in 140,608 of other programs' suffixes does | A fixed name: of two overlapping runs, one would rename the other's incomplete file |
| A source that changes | A sum of hashes of each listing and its `ctime`, compared with a second walk of the directories. It needs no clock and no memory | Comparing each `ctime` with the start, which trusts the clock of an NFS server. Repeating the run, which takes hours for an archive |
| Several machines | Each lists all directories, and takes the files by inode number | Dividing the directories, which separates hard links |
| Unchanged files | 64 concurrent lookups for each call into the client's thread | One blocking call for each file, as in `put` |
| ACLs | Reported, and the mode is restricted | Storing them under another name: an export would restore an ACL that a later `chmod` has outdated |

An unprivileged export first inherited the groups of setgid directories, as `get` does. Its second run then changed a directory whose parent had received that bit at the end of the first.
The expected metadata now depends only on the source.
