# `rebalance plan` and the replica planner ignore the content of snapshots

Status: open

**Found by** a tester model.

**Symptom.** A snapshot alone has 200 MiB, and three servers grow to six. The plan estimates 0 bytes, and 96 MiB move. `rebalance status` has no ETA, and a
rebuilt replica can be placed where it does not fit.

**Cause.** `plan_rebalance`, the progress estimates and `SpaceBudget::estimate_replica_size` use only `ShardState.data_bytes`.

**Proposed fix.** Add `retained_blob_bytes` and `saved_row_bytes` wherever `data_bytes` stands for a shard's size.

**Test.** `test_snapshot_space.py::test_plan_counts_the_content_of_snapshots`.
