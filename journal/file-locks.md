# File locks: close, fairness and abandoned requests

## A lock that outlived `close`

HDF5 takes `flock` and relies on `close`. The next open on another mount got `EAGAIN`, because `fuse_file_release` sends `RELEASE` in the
background, and `FLUSH` does not say whether its `close` was the last one.

| Option | Result |
|---|---|
| Unlock at `FLUSH` | Wrong after `dup` or `fork`, which `flock(1)` uses |
| Mark the lock at `FLUSH`, and let conflicts wait for a while | A round trip per `close`, a guessed delay, and `munmap` sends no `FLUSH` |
| **Before it reports a conflict, the home asks the holder to finish its queued releases** | Chosen. Only a failing non-blocking request pays: a round trip and 1 ms, or 2 s if the holder does not answer |

Read-only descriptors used `FOPEN_NOFLUSH` until the file's first lock, so closing an older one kept the process's record locks.
They all send `FLUSH` now; [fuse-caching.md](fuse-caching.md) has its cost.

## Waiters

A waiter needs a round trip after the unlock, so a holder that locked again at once could always win. Granting inside the waiting
request had [hidden lost locks](independent-check.md#a-waiting-lock-request-hides-a-loss). The home now keeps a queue in memory, and
refuses a request while an earlier waiter could take the range. A strict order would deadlock a program in which one reader waits for a
second one behind a writer, which Linux allows. So a reader yields to a blocked writer for only a second; readers that overlap for longer
can still starve it, as on Linux.

## Abandoned requests

A write that timed out could still execute, after its range was unlocked or after a later write.

| Option | Result |
|---|---|
| Check the write against the lock's range | Locks are advisory, and many programs lock other bytes than they write. It does nothing without locks |
| A sequence number per client in the inode | Grows with the clients |
| **Repeat the request id with an empty operation before the file's next change** | Chosen. The client record decides which copy executes; the servers are unchanged and no clock is involved |

Truncations, holes, locks and unlocks use the same fence. An unlock also waits for a running truncation, which it used to overtake and
fail with `EIO`. An unlock that times out continues in the background, because the client's renewals would otherwise keep the lock.

## Stopped clocks

No client decides from its own clock that it holds a lock. The home refuses each change under a lost lock, and a stopped clock there
only delays an expiry.
