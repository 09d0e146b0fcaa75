# A remote bulk delete stalls a mount that has seen the files

Status: open

**Found by** a tester model.

**Symptom.** `du` visits 255,000 files on a mount, and another client runs `hlfs rm -r`. An unrelated job on that mount takes 7 to 14 s instead of 0.6, or 30 s
with two such mounts. The mount grows from 180 to over 700 MiB.

**Cause.** `OrphanKeeper::poll_orphans` starts one `renew_until_forgotten` for each cached orphan, while `drop_entries` drops one entry at a time. Once the
drops lag, each queued file costs a request per poll interval, which bypasses the servers' admission and slows the drops further.

**Proposed fix.** Drop entries in batches. Renew many ids in one request for each shard, with bounded concurrency and referenced nodes first.

**Test.** `test_operation_costs.py::test_mount_renews_few_remotely_deleted_files_that_are_not_open`. It counts the renewals: about 60,000 for 30,000 files that
nobody has open.
