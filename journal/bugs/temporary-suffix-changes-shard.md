# NAME.tmp hashes differently from a NAME that looks temporary

Status: open

A tester model found it. The rename of `reads.part.tmp` or `.env.sample.tmp` to its final name moves the data in the background.
No answer is wrong.

**Cause.** The hash key omits a suffix only once, so that of `NAME.tmp` is `NAME`, and that of `NAME` is shorter.

**Why it is open.** No hash function can fix it and keep existing names in place. `reads.part.tmp` has the key `reads.part`, and `reads.part` has the key `reads`.
Both names can exist in released data, so giving them one key changes at least one hash. That is part of each entry's row key and selects its shard, so an upgrade would have to
move entries between shards while lookups try both hashes. An error there would lose names, whereas the bug costs one background move. It was not attempted.

**Test.** `test_temporary_names.py::test_suffixed_name_shares_the_shard_of_a_name_that_looks_temporary`.
