# A reader saw zeros in a file that was written in order

Status: fixed

- **Found by** a tester model.
- **Symptom.** `tail -f` on another mount printed megabytes of zeros.
- **Cause.** The blocks were sent in parallel, and the short last one committed first and raised the size.
- **Fix.** A write that extends the file commits after its predecessor; see [write-order.md](../write-order.md).
- **Test.** `WriterCrashTest.SequentialWriterLeavesNoHole`.
- **Cost.** See write-order.md.
