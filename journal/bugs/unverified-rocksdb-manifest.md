# Successive bit flips in RocksDB's manifest stopped a shard at the next restart
Status: fixed

- **Found by:** a tester model.
- **Symptom:** One bit flipped in the `MANIFEST` of each replica in turn, with a clean `fsck --verify-content` after each. After a restart, no replica opened.
- **Cause:** Only an open reads that file. The scrub and fsck verified only table files.
- **Fix:** Both also verify the checksums of the manifest's records, up to the size that RocksDB reports, and the file `CURRENT`. Damage has the replica
  rebuilt, like that of a table file, but it still serves snapshots. A damaged `rows/current`, which had the same gap, is rewritten from memory.
- **Tests:** `test_damaged_manifests.py`, and `TableDamageTest.FlippedBitsOfAManifestWithSeveralBlocksAreCorruption`.
- **Cost:** Each pass reads up to 16 MiB more for each replica.
- **Failed attempts:** The first fix also refused snapshots, as for a damaged table file, although every row was readable. A tester model found that
  a single server could then not copy its shard to joining servers, nor two damaged members to a third, and the next restart lost the rows.
  `has_damaged_tables()` now decides that. Tests: `test_single_server_with_a_damaged_manifest_copies_its_rows_to_new_servers` and
  `test_rows_are_rebuilt_if_every_manifest_is_damaged`.
- **Limits:** A sole voter reports a damaged manifest, but cannot repair it: RocksDB 7.8 has no call that writes a new one. Before it restarts, join servers
  or copy its files with `hlfs get`; a copy of its data directory does not open. The general advice of `REPLICA_BLOCKED` in the status does not say so.
