# A library client's first write after a pause with stopped clocks is refused
Status: fixed

- **Found by** the model that wrote the [fence of library clients](late-library-write-overwrites-synced-file.md). A tester model reproduced it on real processes. No release has the bug.
- **Symptom.** After a pause of 12 s with stopped clocks, a new write fails with `EIO` if another client has written those bytes, or truncated the file, during the pause.
- **Cause.** The write got the time of the stopped clock. Only an overwrite checked for a pause, and only after 50 ms without a reply.
- **Fix.** A library write to a file without buffered writes waits for a probe of its own, as [a mount's write of a shared file](write-after-stopped-clocks-is-refused.md) does.
  No recall tells a library client that a file is shared.
- **Rejected.** A probe in the background proves nothing, because a pause can hold back its packet. No probe in a file that the client has just created would leave the bug there.
- **Not tried.** A call that waits for its commit anyway, such as an append from Python, could repeat a refused write instead of probing.
- **Test.** `WriteFenceTest.FirstLibraryWriteAfterAPauseWithStoppedClocksNeedsNoIdleTime`.

The cost is one round trip in the first write after each flush. A creation with content, such as `write_bytes` of a new file of up to 4 MiB, has none.
Medians in ms of 1,000 calls from Python, in three alternating runs with three servers on four processors and tmpfs, at a load average of 140 on 32:

| Calls | Before | After |
|---|---|---|
| Create, write 4 KiB, close | 1.28, 1.73, 1.57 | 2.10, 2.77, 1.78 |
| Append 100 bytes with `buffering=0` | 0.61, 0.62, 0.58 | 0.90, 1.03, 0.82 |
| Write 4 KiB with `buffering=0` | 0.85, 0.77, 0.92 | 1.19, 1.11, 1.16 |
| `write_bytes` of 4 KiB to an existing file | 2.16, 2.00, 2.06 | 2.48, 2.43, 2.09 |
| Create, write 3 MiB, close (100 times) | 28.6, 33.8, 32.1 | 31.8, 34.2, 39.6 |
