# Remaining leads about losses and wrong answers

A model collected these from the limits that the journal and the manual stated at `f9544ce`, without running any. A tester model then tried them on the programs of `945ab451`,
as separate processes on Linux 7.3. Each new bug's case also passed with its trigger left out. None was fixed here. [Other leads](file-command-leads.md) concern the file commands.

| Lead | Result |
|---|---|
| A client whose lock has expired still writes other files | [Shows](bugs/expired-lock-holder-writes-other-files.md): an update is lost |
| An unlock does not wait for the stores in mappings of other files | [Shows](bugs/unlock-precedes-mapped-stores.md) |
| A writer that skips a range exposes the later write first | [Shows](bugs/later-write-is-visible-first.md), on mounts and with the library |
| After a denied repetition, an unreadable link of a descriptor links another file | [Shows](bugs/link-after-denied-repetition-links-other-file.md) in 41 of 917 rounds |
| Python's `raw` and `detach()` lose writes at a kill or `os._exit` | [Shows](bugs/raw-layer-loses-writes.md) |
| A local symlink replaces a regular file that appears after the check | [Shows](bugs/local-symlink-replaces-new-file.md) with a delayed rename, and only if the name existed before |
| A client whose addresses name two clusters uses either | [Shows](bugs/client-uses-either-of-two-clusters.md) in 5 of 10 commands |
| After `log/reset`, a shard serves before the repair of names | [Shows](bugs/reset-log-serves-before-repair.md) as an empty listing. An undetected old disk was not tried |
| A copy from within the witness's interval of 100 ms passes as a restart | [Shows](bugs/recent-copy-passes-as-restart.md). The next file got a new id. A power loss of the witness's disk, and a clock that is set back, were not tried |
| Damage to a sole voter's last batch looks like a torn tail | [Shows](bugs/damaged-last-batch-drops-write.md) after a kill. After SIGTERM, the witness reveals it |
| Below a hidden mount point, the last page of a truncated file is unreadable | [Shows](bugs/hidden-mount-refuses-truncated-page.md) as SIGBUS |
| Two lost disks also lose old files whose retained copy was released early | Shows: with one member down, `cluster recover` removed 7 of 40 old files on disks of 256 MiB, and none on disks of 8 GiB. The wait of 10 minutes, a replica that cannot flush and a surviving replacement were not tried |
| A restore of copies from different times brings removed names back, and lists no file that was created between them | Shows: 41 of 100 removed names returned, and 20 of 100 new files were missing and not listed. All 100 older files kept their other name. The newest copies of those shards predate the changes, so no command can know of them. The manual states this |
| Copies that no witness marks elect a leader before `cluster restore`, and older files are lost | In part, with restored witness directories: they served, which is [known](bugs/restored-witness-serves-alone.md). The command then listed 15 of 100 older files and needed `--accept-data-loss`, after which all 100 had their content. Copies of 0.2.0 were not tried |
| Rows that are damaged in different blocks on two members are never merged | No loss if `fsck --verify-content` runs after each damage: 3,600 of 3,600 files survived two flipped bits and an emptied leader. Damage to two members at once is outside the assumptions, and was not tried |
| The scrub does not read the log | Read, not run: the next start finds the damage, and rebuilds the log from the peers. If a majority of the logs is damaged, the shard waits for the operator |
| A mapped zero is lost if the extending call was blocked on another page for 40 ms | Not in 56 rounds with a reader of other pages and pauses of 60 ms of the mount. Nothing confirms that a call was blocked in that way, so it stays possible |
| A read of a shrinking file returns zeros beyond the new size | Not in 26,000 reads beside a truncation on the same mount, or 293,000 beside one on another. The local disk gave zeros in 36 of 2.5 million, so it stays possible |
| Unrelated writes within one round trip get reversed times | Not in 60 pairs of consecutive writes on two mounts, with one clock and loopback |
| A denied exclusive creation gives `EACCES` or `EROFS` instead of `EEXIST` | Not under Landlock or in a read-only bind mount, for `open`, `link` and `symlink` in two runs each. Both errors are true there, and POSIX allows either |
| Neither an `open` nor an explicit `mtime` recalls a library client's buffered writes | Read, not run: the library promises its writes only after a flush, and sends them within a second. The order with `utime` is a known issue |
| For 2 s, a killed client's request can change a file or name that nobody has used since | Read, not run: the request was never acknowledged, and no answer contradicts it. A snapshot [can](bugs/snapshot-shows-overtaken-change.md). Clock rates that differ by over 0.1% were not tried |
| On some kernels a mount keeps an outdated size or link count | Not tried: it needs another kernel |

## Earlier reproductions

Seven scripts of fixed bugs no longer reached their trigger at `f9544ce`. With the changes below, none shows its bug.

| Bug | Change of the script | Result |
|---|---|---|
| [`rm -r` empties a moved directory](bugs/rm-empties-moved-directory.md) | It pauses the command during the renames | 820 of 820 files stay |
| [A restart beside a down member blocks](bugs/restart-beside-down-member-blocks.md) | It takes two of a shard's members, of any number | None of 60 calls waits, with five voters or three |
| [A clock step blocks the store](bugs/clock-step-blocks-store.md) | One shard per server | No stall after four steps during flushes |
| [`EHOSTUNREACH` after an effect](bugs/unreachable-after-effect.md) | It accepts that `close` repeats the error | Both calls give `EIO` |
| [Latent damage erases a shard](bugs/latent-row-damage.md) | One shard per server | 3,600 of 3,600 files stay |
| [A missing file discards data](bugs/missing-file-discards-data.md) | One shard, and no return to an older copy of the directory, which a server now refuses | 1,500 of 1,500 names in all three cases |
| [The map outgrows a log entry](bugs/map-outgrows-log-entry.md) | It keeps the map group's five members running | No server exits. With the others stopped, changes are refused once the map has 3 MiB, after about 250 |

At `9b045be5`, four more scripts no longer reach their trigger.

| Script | Reason | Adapted copy |
|---|---|---|
| Two of `cluster recover` after three exclusions | Excluded voters stay in their group, so the three servers with logs continue without the command | 400 of 400 files are right in each, and no rename is lost |
| `server.conf` in the data directory | The server refuses that witness directory, which is the fix | All five servers refuse |
| A copy that replaces a target symlink | The command refuses its relative path through a local symlink | None was run |

The cleanup of those scripts can abort another mount: it aborts a FUSE connection by its id after a SIGTERM, although the unmount has freed that id. Two new mounts of a concurrent test run ended without any log
or sanitizer report while such a script stopped mounts with unsent writes. That cause is inferred; 3,877 rounds of one of the two tests' workload did not repeat it.
