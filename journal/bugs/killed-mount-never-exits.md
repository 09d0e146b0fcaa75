# A crashed or killed mount never exits, and its callers cannot be killed

Status: fixed, unless the watchdog is killed too during a notification

**Found by** a tester model.

**Symptom.** A thread of the mount waits for a request to the mount itself, as in `retain_inode`. The mount then gets SIGABRT, or its process group gets
SIGKILL. It remains, and all 8 jobs hang instead of getting `ENOTCONN`.

**Cause.** That thread sleeps in `request_wait_answer` and keeps `/dev/fuse` open, and only the watchdog ended the cycle.

| Case | Why the watchdog failed | Fix |
|---|---|---|
| A crash | `coredump_wait` waits for all threads before any of them ends, so no `PR_SET_PDEATHSIG` arrives | It reads `CoreDumping` in `/proc/PID/status` each second |
| A kill of the process group | It was a member | It starts its own session |
| A kill after `umount -l`, without fusectl | Root's `MNT_FORCE` needs the mount point | Root opens the abort file through a detached mount of fusectl, which replaces `MNT_FORCE` |
| A kill of both processes, as of a cgroup | It is dead | The threads that call the mount's own files have a descriptor table without `/dev/fuse`, so the exit of the others aborts the connection |

**Rejected.** A helper process for those calls needs a protocol for each of them, and would still need the watchdog for notifications.

**Failed attempt.** The private tables first kept the standard streams. `hlfs mount | cat` then never ended, because a background mount replaces them only in the shared table.

**Remainder.** Both processes are killed while a notification waits for the page or the inode lock of an unanswered request. `umount -f` ends that hang.

**Proof** (Linux 6.1, `fs/fuse/dev.c` and `mm/truncate.c`). A notification is a `write` to `/dev/fuse`, which holds a reference to that file. `invalidate_inode_pages2_range` waits in `folio_lock`,
which no signal ends, and `fuse_dev_release` aborts the connection only after the last reference to its last device. With a cloned device for the notifications, the
release of the first one would end the requests that the mount has read, but not those still queued. That narrows the case, and was not built.

**Cost.** Eight more threads, and a wakeup of the watchdog each second.

**Tests.** `test_mount_watchdog.py::test_mount_exits_during_a_request_to_itself` and `test_mount_exits_during_an_invalidation`, whose case `kill_with_watchdog` is an expected failure.
