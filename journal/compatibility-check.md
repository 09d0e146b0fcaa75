# Compatibility with 0.1.0 and 0.2.0

**Problem.** Clusters of both releases must open whole, and each example in the manual of 0.2.0 must work or have an upgrade step. A model that had written
none of hlfs checked both.

## Data

`tests/integration/upgrade` opens archives of both releases, also ones that were killed during a rebalance. Those have 300 files and no client at the kill, so
the real 0.2.0 was run as well. Six servers grew to nine while eight threads on a mount created, synced, renamed, linked and unlinked files of up to 5 MiB, with
extended attributes. All servers and the mount then got SIGKILL, and the new program started on their directories.

| Kill after the join | Confirmed files | Restored transaction intents | Moves after the upgrade |
|---|---|---|---|
| 0.3 s, at a limit of 2 MiB/s | 1,837 | 10 | 1,467 |
| 1.5 s, the same | 2,375 | 14 | 1,915 |
| 3 s, the same | 2,555 | 16 | 2,083 |
| 0.5 s, without a limit | 1,846 | 13 | 1,445 |

Each file had its content, attribute, names and link count, both directly after the start and after `cluster set --voters 5` and the rebalance.
`fsck --verify-content` passed, and no server counted a corruption. 0.2.0 then refused the directories and named their format. 0.1.0 was checked only through its archives.

## Examples

| Examples of 0.2.0 | Result |
|---|---|
| All 281 subcommands and options in `--help` | All exist |
| Local cluster, deployment, weights, shards, growth, removal, maintenance, fsck, events, file commands, `hlfs mount` and fstab | Work unchanged |
| The three Python examples, extracted from the page | Work unchanged |
| Both C++ examples with `find_package(hlfs 0.1 REQUIRED)`, extracted from the pages | Build and work unchanged |
| The benchmark scripts | Not run. They are subcommands of `benchmarks/run.py`, which is an upgrade step |
| `make test` | Needs `micromamba`, which the upgrade steps lacked |

**Found.** The project's version was still 0.2.0, and so was the library's name, `libhlfs.so.0.2`, although 34 of its headers differ. The C++ example, built against 0.2.0,
loaded the new library and exited with 1. The package also had its predecessor's version, and `hlfs --version` could not tell which servers had been upgraded.
The version is now 0.3.0, so the loader refuses such a program until it is rebuilt.
