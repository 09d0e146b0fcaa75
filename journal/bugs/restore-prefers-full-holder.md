# `cluster restore` continues from a full server's log, and old names lose their content

Status: fixed

Found by a tester model. The last copy of a rolling backup was that of a full server. 283 to 290 of 400 names gave `EIO` after a restore
that succeeded.

**Cause.** A full holder passes entries without their blobs, and the plan inferred the blobs from the role.

**Fix.** The command asks the suspended servers for the blobs of each log, and continues an earlier one that has them.

**Test.** `test_incomplete_copies.py::test_restore_skips_a_later_log_of_a_blob_holder_without_its_blobs`, and the mutation
`restore-log-without-blobs`.

**Cost.** See [the design](../restore-postcondition.md).
