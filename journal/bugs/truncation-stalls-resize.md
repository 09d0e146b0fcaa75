# Another mount's truncation can stall a read and a change of the size for 2 s
Status: open

- **Found by:** a developer model, as the remainder of [a hang](truncations-hang-reader.md).
- **Symptom:** of 36 combinations of calls on two mounts beside two readers, three stalled for over a second. In each, the other mount
  truncated the file while this one ran `ftruncate` or [`fallocate`](fallocate-waits-for-lower-size.md).
- **Cause:** a short `READ` waits until the kernel has a lower size. The kernel discards that size while the local call runs, and the call
  waits for the page of the `READ`. Only a timeout ends this cycle.
- **Left to try:** detect the cycle from the kernel's size and the blocked caller. The `READ` must then
  [fail](read-interrupted-by-truncation.md), so a wrong detection would turn a delay into an error.
- **Test:** `test_mount_truncated_reads.py::test_truncations_of_two_mounts_stall_no_call`, an expected failure.
