# A hole punch through a large sparse file is quadratic

Status: open

**Found by** a tester model.

**Symptom.** One `fallocate` through 40,000 blocks of 16,000 bytes takes 50 to 84 s and causes 102 to 241 leader changes. Calls of 100 blocks take 2.7 s in
total.

**Cause.** `remove_data` removes the last 2 MiB of the range's rows for each log entry, and scans the whole remaining range without a suspension to find them.
From the code, `resize_data` and `handle_seek` also scan without a bound.

**Proposed fix.** Remove from the start of the range, and end the scan at the byte limit.

**Test.** `test_operation_costs.py::test_one_hole_punch_costs_no_more_than_many_small_ones`. It compares the server's processor time for 10,000 blocks, which is
about three times that of small calls.
