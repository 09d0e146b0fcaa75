# After a remount, a file handle opens another file
Status: fixed

Found by a tester model, whose write through `open_by_handle_at` overwrote another file.

**Cause.** A handle is the node id, and each mount process counted from 2.

**Fix.** Each process starts at a random 63-bit value, so an older handle gives `ESTALE`. The kernel's generation would have only 32 bits.

**Test.** `test_file_handle_of_an_earlier_mount_opens_no_other_file`. No cost.
