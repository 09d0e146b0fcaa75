# One undecided link blocked its client's later changes on a healthy shard

Status: fixed

A tester model found it. A link needed a shard without a majority, and its coordinator changed its leader. The client's changes of
other files on the coordinator then timed out.

**Cause.** The recovery held the client's slot until every participant answered, and the client reuses that slot first.

**Fix.** A recovery blocks only the sequence numbers up to its own, and does not replace a later record of the slot.

**Test.** `ContentionTest.UndecidedLinkBlocksOnlyItsFile`.

**Cost.** None.
