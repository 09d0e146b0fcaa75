# The library copied a whole append

Status: fixed

- **Found by** a tester model.
- **Symptom.** One `write` of 400 MiB in mode `ab` used 401 MiB of additional memory, although the write buffer of a file has 64
  MiB.
- **Cause.** `BlockingFile::append` copied its argument before it waited for buffer space.
- **Fix.** It copies one block at a time, as `write` does.
- **Test.** `test_append_copies_no_more_than_the_write_buffer`.
- **Cost.** None.
