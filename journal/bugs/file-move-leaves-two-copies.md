# With three voters, a file's move can replace three copies with two

Status: open

A tester model removed one of four servers while another was full. Afterwards 12 of 120 files had two copies, until the full server got space. The status showed `BLOBS_MISSING`.
The tolerance of one failure holds.

**Cause.** The uploads of a move need only a majority of the destination shard, like any write. The source then deletes its three copies, whose blobs are unreferenced.
The campaign's `DeletionChecker` follows blob ids, so it does not see this.

**Fix.** None was tried. A move could require three copies, but then no file would move to a shard with a full member, which may need that rebalance to get space. Five voters use a substitute.

**Test.** `test_blob_copies.py::test_file_keeps_three_copies_while_a_holder_of_its_next_shard_is_full`, an expected failure.
