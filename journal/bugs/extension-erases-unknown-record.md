# A write beyond the end, beside a mapping, erased another mount's bytes
Status: fixed

- **Found by:** a developer model, on Linux 7.3, in 3 of 6,150 rounds. It is a remainder of [an earlier bug](extension-erases-remote-record.md).
- **Symptom:** another mount had written a record beyond the size that this kernel knew. A `pwrite` behind it turned the record into zeros on
  the servers, while a second process stored to the start of that page.
- **Cause:** the mount protected the page's tail only if it knew of a foreign change at its reply. The writer can wake up much later. By
  then the page had been read again with the record, and the kernel zeroed it beyond its former size.
- **Fix:** the mount tracks each extension that leaves a gap in the last page until its call has ended. The protection starts with the first
  `READ` that may return foreign bytes. No record was erased in 12,000 rounds.
- **Test:** `ExtendedFileTest.ZerosOfTheKernelKeepAForeignWriteThatWasUnknownAtTheReply`.
- **Cost:** one notification from a helper thread for each such extension (not measured).
