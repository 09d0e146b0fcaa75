# Small writes to a moving file lifted the rebalance limit

Status: fixed

A tester model found it. With scattered writes of 40 KiB/s, a file of 256 MiB moved at 12 MiB/s under a limit of 4 MiB/s.

**Cause.** Since the [fix for growing files](growing-file-never-moves.md), the first pass omitted every changed block. The next
round copied those blocks whole, without waiting for the limit.

**Fix.** The first pass copies every block below the file's initial size. Later rounds send only the new data of those blocks.

**Test.** `LargeMoveTest.SmallScatteredWritesKeepTheRebalanceLimit`.

**Cost.** A block that is overwritten or compacted after the first pass has copied it is sent twice. Not measured.
