# A replaced server deletes its replica, although it has the last copies

Status: fixed

A tester model read this in the code. In a simulation, a replaced server returned after the other copies were damaged, and deleted its own.

**Cause.** The end of a move permitted the deletion at any later time, and nothing verified the remaining copies.

**Fix.** The server has each blob verified by the holders, and sends its own copy to a holder whose copy is corrupt or lost. That includes the files of a returned blob disk.

**Test.** `BlobCopiesTest.ReplacedServerReturnsWithTheLastCopies` and `RemovedServerRepairsCorruptCopiesBeforeItsRemovalEnds`.

**Cost.** See [counted copies](../counted-copies.md).
