# The rebuild of a server with many files raises the clients' p99
Status: open

- **Found by:** a tester model.
- **Symptom:** while an emptied server with millions of files was rebuilt, the p99 of mutations rose from 3 ms to 639.
- **Cause (not confirmed):** all its replicas load their snapshots at once, through the memtables that they share with the replicas that already serve. The leaders encode the chunks on their
  protocol threads, and no scheduler admits them.
- **Attempts:** none. The proposal is to load one snapshot at a time into table files, and to admit its chunks like [bulk removals](../bulk-removal.md).
- **Test:** `test_rebuild_latency.py::test_rebuild_of_a_dense_server_at_most_triples_the_p99`, an expected failure.
