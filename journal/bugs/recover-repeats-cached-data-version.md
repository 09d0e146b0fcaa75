# After `cluster recover`, a client reads lost content instead of a later write

Status: fixed

Found by a tester model. A recovery lost a write that a worker had read. The job was repeated and the file moved. 5 of 24 workers then read
the lost content from their caches.

**Cause.** The repeated write got the lost `data_version`, and the worker never asked the shard that had lost it.

**Fix.** The map counts the restores, and the recoveries that make a shard await the repair. A file's next change raises its version above
that count times 2^40, on any shard, and new files start there.

**Test.** `ForcedRecoveryTest.LostDataVersionDoesNotRepeat`.

**Cost.** A client takes that one step for another client's change, and drops the file's cached pages. Inodes grow by up to 6 bytes.
