# Who checks permissions, and which signals end a wait

## Problem

The mount gave user 0 every privilege and nobody else any. A backup with `CAP_DAC_READ_SEARCH` was denied, root without
capabilities was not, and `fs.protected_hardlinks` let a user link any ordinary file.

## `default_permissions` or checks in the mount

| | `default_permissions` | Checks in the mount |
|---|---|---|
| Modes, groups, capabilities, user namespaces, sticky and setgid bits | Exact | Exact, from `/proc/PID/status` |
| `fs.protected_*` | Exact | Needs the call's registers; not for `O_CREAT` through `openat2` or io_uring |
| FIFOs and sockets | Exact | Stricter: another user's FIFO needs both permissions |
| `.`, `..`, `inotify_add_watch` | Exact | Not checked |
| Reads other processes' memory | No | Path arguments, in two rare cases |
| Code | About 700 lines less | |
| FUSE requests for `stat` at depth 10 | 21 | 11 |
| Requests to servers for each leased component | At least 1 | 0 |
| That `stat`, on loopback, load average 30 | 2,658; 3,215; 3,321 µs | 770; 1,086; 1,509 µs |

The kernel's checks are more exact. But `fuse_permission` and `fuse_getattr` send the same `GETATTR`, and a `stat` must have
exact times that a server has confirmed. So each component costs a round trip: 20 ms for a path of depth 10 at 2 ms, where a whole
mutation should take 8. These ways to tell the two requests apart were considered, and none was built:

| Idea | Why not |
|---|---|
| An attribute timeout | `stat` then sends no request either |
| Keep the mode valid and the times invalid, through an empty `FUSE_NOTIFY_STORE` | `fuse_notify_store` refuses directories, in 6.1.197 and 6.12.124 |
| The number of the system call | `stat` sends both kinds |
| `/proc/PID/stack` | Only for root, depends on inlining, and keeps the doubled requests |

The table predates [the confirmation of leases](stopped-client-clocks.md), which reads the paths of many more calls. It can tell the
two requests apart by the path, but only by reading the memory of every caller, and the requests still double.

So the mount keeps its own checks, written after the kernel's functions. It reads the credentials only if the mode denies the access
or the group matters.

`test_mount_privileges.py` compares 11 kinds of callers with a local file system. Its first version had 96 cases for each, and found one
difference in 1,056: `access(2)` keeps the capabilities of a user namespace's root. `/proc` shows a thread's own credentials, not the
ones that `access(2)` and overlayfs substitute, so a request with another user id than the thread's gets the old rule.

`fuse_change_attributes_common` clears the sticky bit without `default_permissions`, which silently disables `protected_symlinks`,
`protected_regular` and `protected_fifos`. The first needs a request whenever a link is followed, so the kernel no longer caches
link targets. The node stores the target, and no server is asked.

pjdfstest fails the same 6 of 8,798 checks as before: 4 for the link count of directories and 2 for one-way FIFOs.

## Fatal signals

The mount looked for a pending `SIGKILL`, on the wrong assumption that the kernel marks every fatal signal so. `complete_signal`
does not for signals that dump core, and `wants_signal` skips a thread that already has a handled signal pending. The mount now
computes the fatal set from the masks in `/proc/PID/status`.

Two requests get no `INTERRUPT` at all: readahead, and the `FLUSH` of a process that has already received its signal. `READ` and
`FLUSH` therefore start to poll after a second. Canceling a `FLUSH` leaves the data buffered.
