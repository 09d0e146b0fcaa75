# One shard per small directory

## Problem

A file that is written under an unrecognized temporary name is born on that name's shard. The rename gives it another holder, and
the move sends it to three more replicas: 5.8 network bytes per written byte instead of 3. [grants.md](grants.md) had measured 39% more
peak throughput with one shard per directory, and rejected it because of a hot directory of references.

## Design

[docs/internals/architecture.md](../docs/internals/architecture.md#layouts) has the rules. One replica set per directory, with local copies between its
shards, was not built: it changes the replica sets and the blob format.

- **The anchor is stored, and is the bucket of the directory's name.** Below a wide parent, entry, inode and range then share a shard,
  and `mkdir` writes all three. A new table moves them together. A server that knows only the directory's id guesses its birth shard.
- **Bytes widen a directory at the next create.** The earlier rule widened during the write of a large file, so its rename would move it.
- **Entries that were ever added count too.** Otherwise all writes of a staging directory would pass through one server for good.
- **Inheritance has a budget.** The first rule allowed one level. It failed because a task directory is often among the first of its
  parent, and had used up that level. The count never decreases, or a parent that publishes one task at a time would put all on one shard.
- **Only load moves the first files.** Moving them at every widening would copy a third of a directory of 100 files again.

## Network bytes per written byte

`workflow_growth.py --new-servers 0 --clients 2 --workers 6 --rate 120 -- --sizes large --no-reads`, 9 servers, 25 s, alternating
except for the last two runs with the budget:

| Temporary name | Wide directories | One shard, one level of inheritance | With the budget |
|---|---|---|---|
| In the same directory | 5.80, 5.61, 5.61 | 3.11, 3.05 | 3.09 |
| In a subdirectory | 5.76, 5.90, 5.81 | 5.59, 5.96 | 3.24, 3.20, 3.26 |

One writer that renames files of 1 MiB within one directory, on loopback, once each: 3.02 with 30 files, 4.91 with 100, and 5.51 with 400.
A rename between unrelated directories still moves the file.

## Directories with many renamed files

The data is durable before the final name is known. So a rename copies nothing only if all names of the directory have one holder, and the choice is when to
give that up. Higher limits for all directories would concentrate those that never rename. A directory now gets them only while files of over 256 KiB change their
bucket in it: 512 entries and 2 GiB. The limit on requests grows with its entries too, or the writer alone would make it hot and move every file.

| Files of 1 MiB, one writer, 9 servers on loopback | 100 | 400 | 1,000 |
|---|---|---|---|
| Before | 4.85 | 5.44 | |
| With the higher limits | 3.02 | 3.02, 3.02, 3.02 | 4.32 |

Every file after the 512th still costs about 5.7. The limit is not higher because the attributes of a widened directory list each bucket that stayed narrow, which is already 3 KB.
Concurrent writers of such a directory share one replica set for longer; that was not measured.

## Hot directories

12 servers on tmpfs at a load average of 130-155 on 32 cores, so the rates say little. The counts include each run's setup. Narrow ran once.

| | Requests per operation: wide; narrow | Those of the busiest server | Operations per second |
|---|---|---|---|
| `hlfs bench`, 6 s | 3.09, 4.09; 2.39 | 0.30, 0.42; 0.60 | 4,073, 2,409; 3,687 |
| The same, `large-directory`, 3 s | 1.94, 1.86; 1.44 | 0.19, 0.18; 0.21 | 1,596, 1,549; 1,817 |
| The pipeline mix through 2 mounts, 8 s | 7.68, 5.19; 5.11 | 0.73, 0.49; 1.20 | 562, 969; 734 |

The busiest server showed a mistake. The handoff of a hot directory moved the names of its references, but not the files: a file
was misplaced only if its home had no entry for it, and a popular reference has links on every shard. Such a file now follows the
name that was handed off. The table predates that change.

## Open

- Large files that are created together, before the first 256 MiB are written, share one shard.
- A listing takes three rounds even if one shard holds everything.
- A misplaced file with several names follows the one with the lowest directory id, which favors the shards with low ids.

## A move that made its directory hot

Seed 4906 ended `rebalance wait` with a misplaced file. A directory widened for load during the last moves, when no client was active,
and the file moved a third time. Lookups of movers and pointer repairs had counted as load. Now only clients' requests do, and a
requested widening counts as work that the wait covers.
