# NAME.tmp hashes differently from a NAME that looks temporary

Status: open

A tester model found it. The rename of `reads.part.tmp` or `.env.sample.tmp` to its final name moves the data in the background.
No answer is wrong.

**Cause.** The hash key omits a suffix only once, so that of `NAME.tmp` is `NAME`, and that of `NAME` is shorter.

**Why it is open.** A fix changes the hash of existing names. Their entries would have to be rekeyed and moved between shards in
an upgrade, which was not attempted.

**Test.** `test_temporary_names.py::test_suffixed_name_shares_the_shard_of_a_name_that_looks_temporary`.
