# What a sync may keep, replace and delete

## Problem

Testers found about 20 ways in which `sync`, `put` and `get` deleted, skipped or exposed files and exited with 0. The copies decided name by name, on paths and guessed identities.

## Design

Only the chosen options were built. The others were rejected by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| Where a change lands | `TargetPath`: the directory must still have its path and its identity. The cluster checks that with the leases of the request, and a local change uses the checked descriptor | Only a held descriptor, which follows a directory out of the target |
| Which file it affects | The examined identity: a precondition in the cluster, and a `statx` directly before a local call | `RENAME_NOREPLACE`, which NFS lacks |
| Durability | `fsync` of each file before its rename, from 64 threads, which share the journal's commits | `syncfs` for each batch: it waits for other programs' data each time, and does nothing on FUSE |
| Hard links | `LinkGroupTable` collects the names. A group is decided when the walk has met all names of the source file and of its targets, and otherwise at the end. The target with most links is preferred | The first name decides: one separated name could take the reference from all others. A second walk instead of stored names: it needs less memory, but must resume finished directories |
| One target under the source files of two parts | A part whose target has other names lists both trees again, and the file with most names keeps it | Remembering the other parts' names, which are most files |
| Equal size and `mtime` | Compare the content if the source's `ctime` is not older than the copy's, and renew the copy's | The source's identity in an extended attribute, which is exact but visible, and needs support by the target. Every ancestor's `ctime`, which would read the archive after each new file |
| Symlinks into the target | Resolve all of them once, before the first removal | Only the symlink that replaces the entry: a link under another name loses its data too |
| Parts | Empty files with the hash of the listings. The last part compares them and deletes | A printed hash, which nobody compares. A directory's `mtime` as the record: a part cannot tell whether it is the first. Extended attributes: ext4 has space for few, and NFSv3 for none |

At first a part recorded nothing while no part had seen different names, so that a redundant part would leave no file. A tester model showed that a rename after such a part went unnoticed.
A redundant part cannot be told from the first one of a new sync, so every part now records.

That tester also found three costs of the first version: it compared a busy reference again for each new link, read the holes of a sparse file after a `chmod`, and resolved symlinks on one thread. One deletion beside 3,000 symlinks onto a mount then took about 2 to 3 s, against 0.4 s before the design; see [below](#symlinks-onto-a-mount).

A wrong guess: renewing the copy's `ctime` directly after a comparison. Another source file with names on that copy would then have taken it for current. The renewal now follows the decision, and rival candidates are always compared.

## Rates

Milliseconds in three alternating runs. Three servers and the client shared three CPUs of a busy 32-core machine, with a new cluster for each run. The servers and the sources were on ext4 in memory.
The disk was the machine's virtual one, with ext4, which other programs used meanwhile. The old times exclude the `sync` that the manual required, which took 12 to 173 ms.

| Tree | Command | Before | After |
|---|---|---|---|
| 10,000 files of 4 KiB | Import | 5670, 2471, 4536 | 3423, 3731, 3701 |
| | Import, unchanged | 464, 500, 544 | 479, 478, 460 |
| | Export to memory | 3522, 3124, 3160 | 3756, 3681, 4652 |
| | Export to the disk | 3547, 6381, 7343 | 7255, 9560, 10262 |
| | Export, unchanged | 571, 528, 538 | 549, 594, 650 |
| 50 files of 100 KB with 100 names each | Import | 2742, 2010, 3456 | 2875, 3867, 2729 |
| | Import, unchanged | 728, 520, 719 | 312, 404, 344 |
| | Export to memory | 1012, 860, 1147 | 1545, 1890, 1709 |
| | Export to the disk | 960, 831, 1158 | 1500, 1660, 1272 |
| | Export, unchanged | 823, 831, 751 | 405, 552, 416 |
| 4 files of 64 MiB | Import | 1481, 2229, 2443 | 2048, 2726, 1576 |
| | Import, unchanged | 76, 48, 79 | 57, 75, 75 |
| | Export to memory | 1023, 1226, 888 | 1102, 1960, 922 |
| | Export to the disk | 781, 1237, 783 | 788, 996, 656 |
| | Export, unchanged | 76, 82, 68 | 67, 79, 74 |

So small files export at 1,000 to 1,400 per second to that disk, instead of 1,400 to 2,800. A new name of a linked file is looked up twice, and an unchanged one is no longer opened.
An import of 20,000 directories, each with a link to a reference outside the source, used 73 MiB instead of 57, in one run each.

## Renamed directories

The first version guessed a rename from a directory's times, and [missed it](bugs/sync-misses-exchanged-directories.md) after any new entry. Only the chosen options were built.

| Option | Verdict |
|---|---|
| Suspect a directory if it and its parent have both changed | Never misses, but reads a whole project after two new files. Used only once, for a target directory without a record |
| The change time of the directory's own row in the cluster | A wrong guess: that row also takes the times of the entries |
| A cache file in the user's home directory | Outdated after a sync from another machine |
| The source's identity in the target directory's `atime` | A listing overwrites it on a local disk |
| An extended attribute on each target directory | Chosen for imports, where the cluster can hide it. A local target would show it |
| `Attributes.rename_time` | Chosen for exports. It costs one field in the row of a renamed directory |

The record is written when a visit begins, with the time at which the source was found replaced. So it needs no coordination with an interrupted run or with other parts.

## Symlinks onto a mount

Each symlink was resolved three times from the root, and each directory on the way got a `stat`, which can ask every shard. `LocalPathResolver` looks up each name once, and asks only for its type and inode number.

The table has milliseconds of 3 alternating runs, before and after both changes. Three servers on tmpfs, a mount and the command shared two CPUs of a 32-core machine with a load of 100 to 200, so only the last two rows differ by more than the noise.

| Command | Before | After |
|---|---|---|
| 10,000 files in 100 directories: import | 4779, 5313, 17048 | 4155, 3737, 3141 |
| The same, unchanged | 672, 1128, 2106 | 992, 645, 780 |
| Their export | 3573, 6566, 6640 | 5496, 2941, 3936 |
| The same, unchanged | 775, 792, 1134 | 1041, 638, 661 |
| 3,000 directories with one file: import | 4336, 3825, 13853 | 4581, 3631, 4020 |
| The same, unchanged | 1764, 1371, 5499 | 1506, 1872, 1419 |
| Their export | 3620, 2516, 11139 | 4159, 2831, 2984 |
| The same, unchanged | 2428, 1698, 7295 | 5704, 1875, 2495 |
| One deletion beside 3,000 symlinks into 30 directories of a mount | 10861, 6677, 12258 | 2334, 1101, 1463 |
| The same, into 3,000 directories | 14636, 7274, 5911 | 1519, 1557, 1270 |
