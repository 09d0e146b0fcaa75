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

## Measurements

[The manual](../docs/using/sync.md#memory-and-speed) compares it with `rsync`. These runs had 100,000 files of 1 KiB, and 12 servers on tmpfs at a low priority, on 32 cores with a load of about 100.

| | Seconds, in three runs | Client's CPU for each file | Peak memory |
|---|---|---|---|
| Import, 64 jobs | 7.6, 28, 43 | 120-140 us | 61-67 MiB (48-50 for 10,000 files) |
| Import, 256 jobs | 7.9, 21, 26 | 125-135 us | 117-134 MiB |
| Unchanged, 64 jobs | 1.8, 3.2, 4.0 | 34-36 us | 110 MiB (70 for 10,000 files) |
| `hlfs du` | 2.1, 4.7, 4.9 | 20-23 us | 79 MiB (93 for 600,000 files) |

The best runs import 13,000 files per second and check 54,000. The goals of 20,000 and 100,000 were not reached, and not tried on an idle machine. `hlfs du`, which sends only the lookups,
suggests that one client's thread limits the check to roughly that rate; `--part` adds clients. A listing that returns attributes would remove the lookups.
The `du` of 600,000 files took 377 s for 16 s of CPU time, while other tests ran at a higher priority. At normal priority, 180,000 files took 5.1 s.

A tree of 3,068 names with hard links and extended attributes was imported and exported four times, with 103 kills at increasing delays, a growth and a server's crash. `rsync -naHXc` found no difference.
