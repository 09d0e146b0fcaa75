# A large or unaligned write through a mount becomes visible in parts

Status: open

**Found by** a model that compared the documented limits with the promises of 0.1.0.

**Effect.** A write within one 4 MiB block must be atomic. During a `write` of 4 MiB, `stat` shows sizes of 1, 2 or 3 MiB. No byte is lost.

**Cause.** The kernel divides the call into requests of 1 MiB, and does not mark the last one. The mount joins them in its buffer, but a flush
can fall between two of them.

The kernel also ends a request after a partial page that it has not cached. The mount [joins these two parts](bug-small-overwrite-is-torn.md)
for an overwrite, but not for a write that extends the file without `O_APPEND`, a `writev` that continues the previous write,
a write whose buffer has absent pages, or one whose system call it cannot read. A killed writer
can then leave a prefix of its last write, as can a thread that its process's normal exit ends, and a killed appender whose file
is open several times on its mount.

**Rejected designs.** Dropping the first part of an extending `write` would leave zeros in the file, because the kernel advances the shared
position. A flush that waits for the end of the call deadlocks with a `READ` of a page that the next part needs.

**Partial fix.** The client also sent the first block of a growing file after each MiB, for speed. It no longer does
(`PipelinedRequestTest.FirstBlockIsSentWhole`); the cost was not measured. The write-back timer or a `stat` on the same mount can still flush a part.

**Workaround.** Write under a temporary name and rename it, or use a file lock.

**Test.** `test_mount_large_writes.py`; `test_mount_divided_writes.py::test_terminated_writer_leaves_a_whole_extension`.

The parts of a killed call without an explicit offset are [always stored](bug-dropped-part-advances-position.md).
