# A late library write overwrites a retry that has begun with `fallocate`
Status: fixed

- **Found by** a tester model that read the [fence of library clients](late-library-write-overwrites-synced-file.md).
- **Symptom.** A job is stopped for 11 s with a buffered write. Its retry extends the file with `posix_fallocate`, writes it and calls `fsync`. The first job then overwrites
  that without an error. Without the `posix_fallocate` the retry's bytes stay.
- **Cause.** The home starts to record changes when it sees a second writer. An extension made the retry the file's `writer_id` and recorded no range, so the retry then counted as the only writer.
- **Fix.** Each change of `writer_id` starts the record, with an empty `change_history` if it has no range.
- **Test.** `WriteFenceTest.RetryThatPreallocatesKeepsItsOutput`.
