# A crashed or killed mount never exits, and its callers cannot be killed

Status: open

**Found by** a tester model.

**Symptom.** A thread of the mount waits for a request to the mount itself, as in `retain_inode`. The mount then gets SIGABRT, or its process group gets
SIGKILL. It remains, and all 8 jobs hang instead of getting `ENOTCONN`.

**Cause.** That thread sleeps in `request_wait_answer` and keeps `/dev/fuse` open, and only `run_watchdog` ends the cycle. In a crash the kernel presumably
waits for all threads before the core dump, so the watchdog gets no `PR_SET_PDEATHSIG`. After a lazy unmount, root's watchdog finds no mount point.

**Proposed fix.** Resolve these paths in a helper process without `/dev/fuse`, so that the mount's exit aborts the connection.

**Test.** `test_mount_watchdog.py::test_mount_exits_after_a_kill_of_its_process_group`. It kills the process group.
