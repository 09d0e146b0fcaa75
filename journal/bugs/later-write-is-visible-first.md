# A reader sees a later write, and zeros in place of an earlier one
Status: open

- **Found by:** a tester model, from a [stated limit](../remaining-leads.md).
- **Symptom:** A process writes at offset 0, and then 8 MiB at offset 8 MiB. A descriptor that another mount already has open returns the second write, and zeros at
  offset 0. Two library clients give the same result. If the writes adjoin, the reader sees both.
- **Cause:** A full block is sent at once, and a partial one after up to a second. Only adjacent writes were ordered.
- **Partial fix:** A write that starts beyond the size waits for the earlier writes between the size and its offset. So writes at ascending offsets extend a file in order,
  and the crash of a sparse copy leaves no file of the full size that lacks data. [The costs](../write-order.md#writes-after-a-gap) are measured.
- **Second partial fix:** Each request now follows the previous one. A reader without a cached page missed the earlier write in 20 of 20 rounds
  before, and in none after. [The costs](../write-order.md#writes-within-the-size) are measured.
- **Undone:** Merging a write only into the previous one. Two interleaved streams then took a request for each call: a tester model measured 3.3 to 4.0 s instead of 0.13 to 0.24 for 4,000 writes of 4 KiB.
- **Remainder:** A write that is merged into an earlier buffered one overtakes those between them. A mount drops its cached pages only after it has answered the `READ` that reveals the change: 2 of 20 rounds, instead of 20. That reply cannot wait for
  the invalidation, which waits for the pages of each `READ`. An invalidation of only the other pages was not tried. Stores through mappings have no order.
- **Tests:** `WriteOrderTest.WriteAfterGapExtendsTheFileAfterTheEarlierWrites`, `WritesWithinTheSizeBecomeVisibleInOrder`, `test_mount_write_completion.py::test_reader_that_sees_a_write_sees_the_earlier_one_before_a_gap`
  and `test_reader_that_sees_a_write_sees_the_earlier_one_within_the_size`. `test_reader_that_sees_a_write_sees_the_earlier_one_in_a_cached_page` and
  `test_reader_that_sees_a_merged_write_sees_the_earlier_one` are expected failures.
