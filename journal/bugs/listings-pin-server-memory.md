# Unfinished listings kept server memory without a budget

Status: fixed

- **Found by** a tester model.
- **Symptom.** Jobs iterated slowly over a directory of 80,000 entries while small files were added. With 180 listings, three servers grew from about 195 MiB to 247, 601 and 633.
- **Cause.** Each listing held a snapshot of the store, with the write buffers and resident tables of the whole shard.
- **Fix.** A listing copies only the buffered entries of its directory, within a budget, and only once they change ([options](../bounded-steps.md#open-listings)). With 90 listings the servers no longer grow;
  they grew by 1.5 MiB for each.
- **Tests.** `test_operation_costs.py::test_unfinished_listings_keep_no_write_buffers`, `EntrySnapshotsTest`, `ListingMemoryTest` and `KeyValueStoreTest.RangeSnapshot*`.
- **Limit.** The listing of a directory that has changed still holds a RocksDB snapshot, which keeps the shard's replaced rows on disk until the listing ends.
