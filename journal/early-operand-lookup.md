# The early lookup of a path's last name

**Removed,** because of the outdated answer that [remains](#design). That case is contrived, but 0.2.0 lacks it, and busy processors gain nothing.
Commits `939c600` and `03a8142` have the mechanism. The figures of `ba25dc8`, `e10db8b` and `17290f9` in other entries include it.

## Problem

Leases answer a path's directories, but the kernel needs [two requests of 50 µs](call-roofline.md) for each. Only then did the mount send the lookup of the last name.

## Design

At a path's first lookup, `EarlyOperandLookup` follows the rest of the path through the leases and the kernel's entries, and sends the last lookup, which also confirms those leases.
A rename does so in its second path, for both names. It applies from three directories on. Links and known directories are excluded. A wrong prediction wastes one request.

The servers read after the call has begun, so the answer is linearizable. It is used only under these rules:

| Rule | What it excludes |
|---|---|
| Leases have answered exactly the predicted steps, and none has expired | A rename or `chmod` of an ancestor, and a symbolic link |
| Each `GETATTR` has directly followed the lookup of its directory, or is the check of `may_o_create` | A later call, which begins with another one |
| The registers and the paths are read again, and are equal | A call that left the mount at a mount point, and a later one that starts in the covered directory |
| The kernel's entry for the name is the same, and a rename's target still has none | A change by this mount, which the directory's lock would have excluded |
| This mount has removed no name of the file, and has reported no newer change time or other permissions | Attributes that are older than the kernel's, which it would not discard. [mount-request-cost.md](mount-request-cost.md) had rejected the design for that |

Nothing identifies a system call, so one case remains, which was reasoned and not reproduced. A call must end within its path, at a mount point or by a security module's denial.
Within the lease, the thread's next call must have the same registers and the same path, and that path must now enter the mount at the directory where the first one ended, through a new bind mount
or a link in `/proc`. It then gets the first call's answer.

## Gain

Medians of serial calls at depth 9 in ms, three rounds, with the method of [reads-within-a-call.md](reads-within-a-call.md). No other change affects these calls by more than a few µs.

| | Before | After |
|---|---|---|
| The caller, the mount and the servers on separate processors: `stat` | 5.93, 1.70, 1.57 | 2.73, 1.35, 1.21 |
| A missing name | 5.22, 1.90, 1.75 | 3.36, 1.59, 1.41 |
| `unlink` | 8.75, 3.34, 3.17 | 5.32, 2.98, 2.80 |
| `rename` | 12.7, 5.90, 5.28 | 12.0, 5.10, 5.02 |
| All on the same four busy processors: `stat` | 0.72, 0.80, 0.76 | 0.71, 0.85, 0.72 |
| `unlink` | 2.09, 2.23, 2.18 | 2.00, 2.21, 2.12 |

The gain is at most the shorter of the round trip and the kernel's requests. On busy processors there is none, since the round trip is CPU time there.

**The first version was slower on one processor.** The caller ran as soon as it was woken, so the loop always found another request, and sent its messages only after the last one. With 2 ms added to the round trip,
a missing name took 3.75, 4.01 and 4.04 ms against 3.76, 3.67 and 3.95 before. The first lookup's reply now waits for the end of the loop's iteration: 3.55, 3.58 and 4.14.
