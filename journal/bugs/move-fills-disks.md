# A move that could not fit filled the disks repeatedly

Status: fixed

A tester model found it. After the rename of a file of 240 MiB on disks of 400 MiB, unrelated writes failed with `ENOSPC`.

**Cause.** The destination checked only that it was not full yet.

**Fix.** Each request of a file above 16 MiB names the remaining bytes. The destination refuses it unless a majority of its
servers has that space, and 5% of their capacity (at most 1 GiB) besides. A new move also leaves space for the shard's other
moves. Moves to different shards reserve nothing from each other, so they can start together and be canceled later.

**Test.** `LargeMoveTest.MoveThatDoesNotFitBlocksOnlyItself`.

**Cost.** Up to four status requests per second and replica while large files arrive; not measured.
