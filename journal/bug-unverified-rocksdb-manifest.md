# Successive bit flips in RocksDB's manifest stopped a shard at the next restart
Status: fixed

- **Found by:** a tester model.
- **Symptom:** One bit flipped in the `MANIFEST` of each replica in turn, with a clean `fsck --verify-content` after each. After a restart, no replica opened.
- **Cause:** Only an open reads that file. The scrub and fsck verified only table files.
- **Fix:** Both also verify the checksums of the manifest's records, up to the size that RocksDB reports, and the file `CURRENT`. Damage has the replica
  rebuilt, like that of a table file. A damaged `rows/current`, which had the same gap, is rewritten from memory.
- **Tests:** `test_damaged_manifests.py`, and `TableDamageTest.FlippedBitsOfAManifestWithSeveralBlocksAreCorruption`.
- **Cost:** Each pass reads up to 16 MiB more for each replica.
- **Failed attempts:** None.
- **Limits:** A sole voter reports a damaged manifest, but cannot repair it: RocksDB 7.8 has no call that writes a new one. Copy its files before it restarts.
