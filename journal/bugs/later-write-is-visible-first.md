# A reader sees a later write, and zeros in place of an earlier one
Status: open

- **Found by:** a tester model, from a [stated limit](../remaining-leads.md).
- **Symptom:** A process writes at offset 0, and then 8 MiB at offset 8 MiB. A descriptor that another mount already has open returns the second write, and zeros at
  offset 0. Two library clients give the same result. If the writes adjoin, the reader sees both.
- **Cause:** A full block is sent at once, and a partial one after up to a second. Only adjacent writes were ordered.
- **Partial fix:** A write that starts beyond the size waits for the earlier writes between the size and its offset. So writes at ascending offsets extend a file in order,
  and the crash of a sparse copy leaves no file of the full size that lacks data. [The costs](../write-order.md#writes-after-a-gap) are measured.
- **Remainder:** A write within the size, to a hole or over data, can become visible after a later one.
- **Not built:** Ordering those too. Each random write would wait for the commit of the previous one, which has made sparse writers up to 3.3 times slower.
- **Tests:** `WriteOrderTest.WriteAfterGapExtendsTheFileAfterTheEarlierWrites` and `test_mount_write_completion.py::test_reader_that_sees_a_write_sees_the_earlier_one_before_a_gap`.
  `test_reader_that_sees_a_write_sees_the_earlier_one_within_the_size` is an expected failure.
