# A full cluster refuses writes in new directories during its growth

Status: fixed for new directories, open for existing ones

**Found by** a tester model.

**Symptom.** After three servers have joined nine full ones, 55 of 100 files in new directories get `ENOSPC` while the new disks are 20% full.

**Cause.** The new table gives three quarters of the new directories to the old shards, which stay full until their files have moved. A full shard also refused the `mkdir` itself.

**Fix.** Such a directory starts on an [interim holder](../../docs/internals/architecture.md#layouts). It is stored like a directory whose handoff is outstanding, so
routing, fsck and the rebalance need no new state.

| Attempt | Result |
|---|---|
| Give the directory an anchor on a shard with space, for good | 0 of 100 files were refused, but the rebalance never finished: the new servers had 200 MiB of new files beside their share, and were full, while the old ones were at 64 to 88% |
| An interim holder if most of the owner's servers have under 5% of space | The rebalance finished, but 3 of 100 files were refused |
| Count only the blob holders that the map plans | 17 of 48 files were refused on six servers: the old shards' replicas had yet to move |
| An interim holder if any voter has under 10% | Chosen. The map marks servers only while other files move, so that no handoff waits forever |

**Cost.** The files of such a directory move once more, and its requests are redirected until then.

**What remains.** A file in an existing directory, or beyond 512 entries of a new one, still gets `ENOSPC` while the holder of its name is full. So does every file with `--wide-directories`,
or if no shard has a majority of new servers. The fix is to create the inode on another shard than its entry. A create is one log entry on one shard today, and would become a transaction; that was not attempted.

**Tests.** `FullAdopterTest.NewDirectoriesUseTheSpaceOfJoinedServers`, and `test_commands_beside_writes.py::test_new_directories_use_the_space_of_servers_that_join_a_full_cluster`. For the open part,
`test_existing_directories_use_the_space_of_servers_that_join_a_full_cluster`, an expected failure.
