# A reader sees a later write, and zeros in place of an earlier one
Status: open

- **Found by:** a tester model, from a [stated limit](../remaining-leads.md).
- **Symptom:** A process writes at offset 0, and then 8 MiB at offset 8 MiB. A descriptor that another mount already has open returns the second write, and zeros at
  offset 0. Two library clients give the same result. If the writes adjoin, the reader sees both.
- **Cause:** A full block is sent at once, and a partial one after up to a second. [Only adjacent writes are ordered](../write-order.md).
- **Not tried:** Order all writes of a file, which would serialize random ones.
- **Test:** `test_mount_write_completion.py::test_reader_that_sees_a_write_sees_the_earlier_one_before_a_gap`, an expected failure.
