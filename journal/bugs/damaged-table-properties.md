# One flipped bit in a table file's properties aborted the server at every start
Status: fixed

A tester model found it with random damage. All replicas of the server stayed down; nothing was lost.

**Cause.** RocksDB 7.8 parses that block before it verifies its checksum, and Debian's build has assertions. The scrub aborted in the same way.

**Fix.** The server verifies that block whenever RocksDB opens a table file, and reports a mismatch as corruption.

**Test.** `TableDamageTest.EveryFlippedBitBeforeTheFooterIsCorruption`.

**Cost.** A read of 8 KiB for each open of a table file; not measured.
