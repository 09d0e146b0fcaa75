# A truncation recalls stores and pages without a deadlock

## Problem

A truncation must follow [the stores of other mounts](bugs/mapped-store-survives-truncation.md), and [their pages must be dropped](bugs/mapped-store-lost-after-truncation.md)
before it returns. Both recalls make the holder's kernel write back dirty pages. `fuse_do_setattr` forbids that from before its request until after
the reply (`fuse_set_nowrite`). Two mounts that truncate one file would therefore wait for each other.

## The stores, before the truncation

| Option | Result |
|---|---|
| A mount that is truncating collects no stores | Not built. Its stores between the two sizes would survive |
| It waits for a timeout, and then fails its next `msync` | Not built. Two processes that only extend a mapped file would stall and fail |
| Send each page's `data_version`, and discard older stores at the home | Not built. A page also has the stores that follow the truncation |
| **The recall names the removed range. A holder skips it if its own truncation has the same or a lower size** | Chosen |

The holder's own truncation discards the skipped pages. So a truncation waits only for one with a higher size, which excludes a cycle.
The skipped stores survive only if that truncation then fails.

## The pages, after the truncation

This recall has no such order, because it concerns all pages. The truncation waits for it, unless its own mount has been unable to finish another
client's recall for 40 ms. It then returns, and the recall continues. That [lost stores of a former value](bugs/store-lost-after-concurrent-truncations.md), so the home first recalls the pages
of the removed range, with the rule of the previous section.

The size of the reply is recorded after this wait, because a killed caller would leave an assignment that the kernel never applies. Meanwhile the
kernel accepts no lower size, so a `READ` of the removed range does not count its failed attempts.

## The size

A holder must also [update the kernel's size](bugs/mapped-store-lost-after-extension.md), for which it takes the inode's lock.

| Option | 20 rounds of truncations, extensions and `msync` on two mounts |
|---|---|
| Wait only if an earlier truncation has lowered the size. The guess was that this excludes a concurrent `fsync` | 34 and 39 s: each `msync` held the lock that the other one's recall needed, for the timeout of 2 s |
| **Always wait, and let an `fsync` or a hole act as the lock's holder** | 2.6 s, with the start of the cluster |

A synchronous append cannot be that holder, because the update waits for the append. The recall does not wait for the size beside one.
