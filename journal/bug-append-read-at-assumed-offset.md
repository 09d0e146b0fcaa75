# A reader gets an appended record at an offset where the file has another one
Status: open

- **Found by:** a tester model, on Linux 6.1 in 4 of 4 runs, and on 7.3 in none of 40. It is a remainder of [an earlier
  bug](bug-append-cached-at-old-end.md).
- **Symptom:** processes on two mounts append with `O_RDWR` and `O_APPEND`. A concurrent reader gets its own mount's record in place of
  the other mount's.
- **Cause:** not proven. The kernel copies the record to the size that it assumes, and the mount drops those pages before it replies. A
  reader that sleeps on the record's locked last page may keep its reference to the first one, and then see the raised size.
- **Attempt:** repeating a `READ` that overlaps the end of a divided append, and waiting for its thread, changed nothing. Not tried:
  replacing the content of those pages instead of dropping them.
- **Workaround:** append with `O_WRONLY`.
- **Test:** `test_mount_followed_appends.py`, an expected failure under `scripts/run-on-debian-kernel`.
