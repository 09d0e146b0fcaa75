# A large listing fails with ESTALE after a failover

Status: open

A tester model found it. A listing that is read in pages fails if a holder's leader changes and its entries have changed since the
listing began. A mount is affected only above 65,536 entries.

**Cause.** A snapshot exists only on the leader that took it.

**Why it is open.** Continuing from another snapshot could omit a renamed file. A fix needs snapshots on the followers too, or a
client that stores the whole listing; neither was attempted.

**Test.** `test_listing_failover.py::test_large_listing_survives_a_failover`.
