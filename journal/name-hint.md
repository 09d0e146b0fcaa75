# A hint of the final name

## Problem

A file is born on the holder of its first name. Half of the pipeline mix's temporary names are random, so their renames
span two shards and misplace the file, which moves 10 s later. These renames and moves are a fifth of all
messages.

## Options

Both are in commit `1147a53`. 120 machines with narrow layouts, three alternating runs; [grants.md](grants.md) describes the
setup. Files have 4 KiB, so a move copies hardly any data here.

| Option | Mutation p50 / p99 ms at 20,000 per second | Create, rename p50 ms | Messages per operation | Moves per operation | Peak, thousands per second |
|---|---|---|---|---|---|
| Unrelated temporary names | 9.7 / 78, 9.9 / 40, 8.6 / 32 | 6.9, 9.3 | 6.3 | 0.036 | 192, 195, 198 |
| A hint in the request | 10.1 / 46, 8.8 / 34, 9.6 / 46 | 9.0, 8.7 | 5.6 | 0 | 213, 213, 202 |
| **The hint in the name: `.NAME.XXXXXX`** | 9.1 / 41, 7.6 / 38, 7.1 / 39 | 6.7, 6.5 | 5.0 | 0 | 225, 230, 232 |

With a hint in the request, the holder of the final name creates the inode, and prepares a pointer entry at the holder of the
temporary name. So the create and the rename are both transactions. The file also counts as misplaced until its rename: one
that is written for more than 10 s would move twice, unless such files had a queue of their own.

A caller that can pass a hint can also choose its temporary name, and the hash key already ignores `.NAME.XXXXXX`. Then the
create and the rename stay on one shard, and the servers need no change. `make_temporary_path` returns such a name in the
library and in Python, and `hlfs put` and fsspec transactions use it. Neither option helps a program on a mount, which has
no way to pass a hint; the bench keeps its random names for that reason.

The fsspec code had drawn six hexadecimal digits. In 6% of the cases none is a letter, and the hash key keeps such a suffix.
