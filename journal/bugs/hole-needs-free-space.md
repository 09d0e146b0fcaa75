# Punching a hole failed with ENOSPC on a full disk
Status: fixed

A tester model found it in the code, and the simulator reproduced it with the second hole in one block.

**Cause.** A hole first compacts a fragmented block, which writes a new blob.

**Fix.** Without space, the hole skips the compaction. It still fails if it would divide an extent of a block that has over 128.

**Test.** `FullDiskHoleTest.BlockThatIsDueForCompactionAcceptsHoles`.

**Cost.** The unused part of that block's blobs stays until its next change.
