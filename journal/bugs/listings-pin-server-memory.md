# Unfinished listings keep server memory without a budget

Status: open

**Found by** a tester model.

**Symptom.** Jobs iterate slowly over a directory of 80,000 entries while small files are added. With 180 listings, three servers grow from about 195 MiB to
247, 601 and 633.

**Cause.** `RangeSnapshot` calls `BufferedStore::create_snapshot`, which keeps the write buffers and resident tables of the whole shard. The only limit is
`kMaximumListingCount`, 65,536 for each shard.

**Proposed fix.** Copy only the buffered rows of the listed range, and charge the copies to a budget of the server.

**Test.** `test_operation_costs.py::test_unfinished_listings_keep_no_write_buffers`.
