# One late write occupies the servers of its shard for minutes
Status: fixed

- **Found by** a tester model, on real processes, after the [write fence](../write-fence.md) got its log of changes. No release has the bug.
- **Symptom.** A library client is stopped for 30 s with a buffered write of 300,000 bytes, and another client writes 70,000 single bytes of that range. When the first one resumes,
  the leader's event loop spins. Each successor receives the same write, so three servers stayed at 100% of a processor and answered nothing.
- **Cause.** `list_changed_ranges` intersected the set of unchanged bytes with each recorded range, and Boost's `operator&` copies that set. The check of the byte mask was
  quadratic too: `find_next` scanned all bytes that an earlier pass had removed from it.
- **Fix.** Both steps visit only the bytes of the range. Twelve late writes, that one among them, then took 0.16 s together.
- **Test.** `WriteFenceTest.LateWriteCostsLessThanTheChangesThatSupersedeIt`.
