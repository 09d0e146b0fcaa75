# A remote bulk delete stalls a mount that has seen the files

Status: fixed

**Found by** a tester model.

**Symptom.** `du` visits 255,000 files on a mount, and another client runs `hlfs rm -r`. An unrelated job on that mount takes 7 to 14 s instead of 0.6, or 30 s
with two such mounts. The mount grows from 180 to over 700 MiB.

**Cause.** `OrphanKeeper::poll_orphans` started one `renew_until_forgotten` for each cached orphan, while `drop_entries` drops one entry at a time. Once the
drops lagged, each queued file cost a request per poll interval, which bypassed the servers' admission and slowed the drops further.

**Fix.** One task renews all orphans of a poll, with one `RenewOrphans` request for up to 1,024 files of a home. The requests pass the servers' admission. Only a file that is locked
or has moved needs its own request, and at most 32 of those run for each shard.

In one run of the case above on an overloaded machine, the slowest job took 3.4 s, against 2.2 s on a mount without the traversal. The mount grew from 182 to 208 MiB.

**Test.** `test_operation_costs.py::test_mount_renews_few_remotely_deleted_files_that_are_not_open`. It counts the renewals: without the fix, about 60,000 for 30,000 files that
nobody has open.
