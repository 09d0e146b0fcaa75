# A large listing fails with ESTALE after a failover

Status: open

A tester model found it. A listing that is read in pages fails if a holder's leader changes and its entries have changed since the
listing began. A mount is affected only above 65,536 entries.

**Cause.** A snapshot exists only on the leader that took it.

**Why it is open.** Continuing from another snapshot could omit a renamed file. Two designs were rejected without a trial, because they risk more than this clear error:

- The client stores the whole listing first. In memory, a few streams of a huge directory could get a mount killed with its buffered writes. A file needs local space and
  can block the event loop. In both cases the first `getdents` holds the directory's lock, and so delays that mount's creates, for the whole transfer.
- Each follower keeps a snapshot, which `entries_version` can match with the leader's. That needs new requests to create and renew it, and a table that
  outlives leader terms but not the replica's store. This is the design to build.

**Test.** `test_listing_failover.py::test_large_listing_survives_a_failover`.
