# Inodes that a kernel holds without names

## Problem

Only open regular files renewed their inodes. A replaced directory, an `O_PATH` descriptor or a bind-mounted file gave `ESTALE` after
10 s. To the mount these look like any of its 262,144 cached entries, and it does not know when another mount removes the last name.

## Options

The loads are computed for 3,000 mounts, 160 shards and an interval of 2 s. Only the last option was built.

| Option | Result |
|---|---|
| Renew every node | 390 million ids per second |
| The home remembers who looked a file up | 5 million entries per shard, lost in each failover |
| Drop every idle entry, and renew what the kernel does not forget | Loses the page cache, and detaches bind mounts |
| Renew what `/proc` shows | Misses other PID namespaces, and descriptors in sockets |
| Answer from the last attributes | No content |
| Each mount polls each shard for its orphans | 1,500 requests per second and shard |
| **One shard in eight polls all shards, and each mount polls one of these relays** | 10 per second and shard, and 155 per relay |

A mount drops the kernel's entries of each orphan that it knows, and renews those that the kernel does not forget. The servers keep no
state about mounts: a new leader restarts the 10 s, and a new relay lists the whole queue. Each mount receives 8 bytes per deleted
file, which is 2.4 MB/s per relay at 2,000 deletions per second.

The kernel invalidates an entry by name. So a lookup of that name waits for the notification, which would otherwise drop the entry of
the name's next file.

The notification needs the directory's lock, which a creating or renaming caller holds. After 100 ms the lookup therefore failed with
`ESTALE`, every time. On an overloaded machine the kernel's one repetition failed too, and `open` and `rename` returned that error.
A thread is now refused at most once while entries are being dropped, and never in a call that the kernel does not repeat. Otherwise
the notification drops the new entry too, which `/proc` then shows as deleted.

That refusal still failed renames. A lookup by the mount's own thread [now drops the entry](bugs/contended-directory-rename-estale.md).
