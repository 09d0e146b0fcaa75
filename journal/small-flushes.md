# Compaction after small flushes

A replica flushes its rows at least every 60 s, and the eighth file in level 0 starts a compaction. Each such file spans all tables, so that
compaction rewrites the whole next level, which holds up to 256 MiB. Any write rate therefore rewrote that level every 8 minutes: one run
flushed 17 MB and compacted 656 MB. The roofline is one write of each flushed byte, and about ten more for each level that it passes.

## Options

A program wrote 400 MiB of rows with random keys and 1 KiB of random bytes to one database on a tmpfs of 40 GiB, without the rate limit. It then
made 64 flushes of 100 KiB, and 64 of 2,000 KiB. The table has the MiB that the process wrote, in three runs.

| Variant | The load | 6 MiB in small flushes | 125 MiB in larger flushes |
|---|---|---|---|
| Before | 669, 669, 669 | 1,205, 1,207, 1,205 | 1,977, 1,974, 1,977 |
| A first level of at most 16 MiB | 1,452, 1,598, 1,609 | 35, 35, 35 | 1,401, 1,401, 1,351 |
| Merge the newest files within level 0 (chosen) | 701, 669, 669 | 78, 214, 214 | 825, 818, 818 |

The small first level is one line (`max_bytes_for_level_base`) and is best for the smallest flushes. But it adds a level, which more than doubles
the writes of a load, such as an import or a growth. The merge costs a load nothing.

On three real servers with 300,000 files, 20 creates per second for 10 minutes wrote 3.2 MB of table files, against 23.6 MB in 0.2.0. The rows
took 26 MB (one run each; 3.3 MB with the final rule below).

## The merge

When level 0 has seven files, the flush merges the newest ones into one file of that level, as a damaged database already did. It takes at most
16 MiB, which bounds the flush's delay to a second at the lowest compaction rate. It also takes at most an eighth of the store, since a compaction
of a smaller store is as cheap. Level 0 thus reaches its eighth file with about 100 MiB of new rows.

The merges also end once an eighth of the store has been flushed since the first of them. The first version lacked that rule: under overwrites of the
same rows the merged file never grew, so no compaction ever came, and deleted rows kept their space. `test_known_row_damage.py` found that. The figures
above are from the first version; with the rule, the third column should be higher, since its flushes exceed an eighth of that store.

On a disk with less free space than four reserves nothing is merged, because only a compaction returns the space of deleted rows.

RocksDB's reported corruptions of compactions within level 0 need ingested files or `SingleDelete` (upstream pull requests 5958 and 10922). The store
uses neither; sending rows as table files would have to reconsider this. Three runs of 700 flushes of random sizes, with deletions and reopens, matched a `std::map` after every tenth flush.

The first measurement showed no writes for any variant: its `RowChange` views pointed to destroyed strings.
