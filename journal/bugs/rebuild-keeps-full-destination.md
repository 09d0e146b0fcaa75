# A rebuild waits for a destination that has filled up

Status: fixed

**Found by** a tester model.

**Effect.** Other data filled the destination during the copy. The shard kept two copies, although other servers had space.

**Cause.** The planner checked the space only when it chose a member.

**Fix.** A full server that is still a learner of a moving shard starts the planner, and competes for its position like any other server.
It stays if none has space, or if the shard is its own.

**Test.** `MapProgressTest.DestinationThatFillsUpIsReplacedOnceAnotherOneHasSpace`. It fails without the fix.

**Cost.** The partial copy is discarded.
