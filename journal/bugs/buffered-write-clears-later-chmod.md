# A buffered write clears the bits of a later `chmod`
Status: fixed

- **Found by:** a tester model.
- **Symptom:** a user's `write` had returned on one mount, and `chmod 6755` succeeded on another. A second later the mode was 755.
  Likewise, a buffered append landed after the range of a later `fallocate`.
- **Cause:** the home removes the privileges when the write arrives, and neither change recalled the buffered writes.
- **Fix:** `depends_on_earlier_writes` lists the changes that need a recall, for the home and for the client, which must send them apart from its
  own write. It now includes a mode with setuid or setgid, and a minimum size.
- **Tests:** `test_mount_foreign_writers.py::test_earlier_write_keeps_the_bits_of_a_later_chmod` and `test_earlier_append_precedes_an_allocation`.
- **Cost:** a recall in these calls, if another mount has the file open for writing.
