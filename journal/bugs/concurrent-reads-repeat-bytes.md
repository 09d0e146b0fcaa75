# Concurrent reads of an unchanged file returned bytes twice

Status: fixed

- **Found by** a tester model, with 12 processes that called `pread` on one descriptor, and with 12 Python threads.
- **Symptom.** Without a fault or a writer, a read returned shifted bytes, or more than were requested. The mount then gave `EIO`, and
  Python's `readinto` wrote past its buffer.
- **Cause.** `ContentCache::read_range` took each piece from its segment's start. While a read waits, another one can remove a segment and
  fetch the range with other boundaries, so the next segment can begin before the end of the previous piece.
- **Fix.** Each piece starts where the previous one ended, which also bounds the total by the requested length.
- **Test.** `ConcurrentReadTest.OverlappingReadsOfAnUnchangedFileReturnItsBytes`.
- **Cost.** None.
