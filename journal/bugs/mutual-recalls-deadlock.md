# Two mounts that set the `mtime` of one file deadlock

Status: fixed. No release had this bug.

`utimens` travels with a file's single buffered write. The home delayed that write until the other holders of
[write delegations](../write-delegations.md) had committed theirs. If two mounts did so at once, each write waited for the other.
A truncation closed the same cycle: it waited for the other mount's write, whose recall waited for stores that the truncation blocked.

A write now never waits for a recall. If another client has a delegation, the home commits only the data, and the client sets the time in a
second request. A file with one writer keeps its single round trip. A check in the client alone would miss a delegation that it has not seen yet.

Test: `test_mount_recalls.py::test_concurrent_recalls_finish`.
