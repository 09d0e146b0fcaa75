# The move of an overwritten file blocked its links for a whole transfer

Status: fixed

A tester model found it. Ten writes of 4 KiB per second to a moving file of 256 MiB blocked a link for 14 s.

**Cause.** Each changed row made the destination fetch all its blobs again, so the rounds never converged, and the rest was copied
under the lock.

**Fix.** The source names the blobs that the move has already staged, and the destination keeps them. [The rounds now
converge](growing-file-never-moves.md).

**Test.** `LargeMoveTest.ScatteredWritesDoNotBlockLinksForATransfer`.

**Cost.** The source keeps the blob references of a moving file in memory; not measured.
