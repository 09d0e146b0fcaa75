# SIGTERM to a lazily unmounted process unmounts the next mount
Status: fixed

Found by tester models. Later output went to the local disk below the mount point.

**Cause.** `fuse_session_unmount` unmounts by path whenever its connection is alive.

**Fix.** If the path no longer has the process's device, it closes the connection first, and libfuse unmounts nothing.

**Test.** `test_sigterm_to_an_unmounted_process_spares_the_next_mount`. No cost.
