# fsck: independence, a consistent view and bounded memory

**Problem.** fsck is the judge in the fault tests and the operator's check of 900 million files. It must not repeat a
server's mistake, must not report a violation that is only a race with background cleanup, and must not hold the file
system in memory.

**Independence.** Servers only hand out raw rows. fsck decodes keys, compares bucket sets and decides what is misplaced
with its own code. It shares the protobuf schemas and the name hash, which are the format itself.

**A consistent view.** Paging through live rows and comparing log indexes afterwards is simpler, but a cluster is never
still for long after load: 16,610 orphans were awaiting deletion after a run of 4 s. So every replica pins a snapshot,
and a second round confirms that no leader's log has grown. Only violations depend on that confirmation, so a clean
result does not need an idle instant. Blob files have no snapshot; a replica that lacks a blob is excused if it has since
applied the entry that deleted the blob's row.

**Memory.** The options were partitioned passes and an external sort. Partitions by file id need no temporary space, but
entries are keyed by directory, so each pass would scan all entries again, and the cost would be quadratic. One scan into
an external sort is linear. Each name is its own record, so a file with a million links streams too. Reachability uses
pointer jumping over the same sorter, because a parent map of 40 million directories would not be bounded either.

**Measured** once each, on 12 local servers on a 32-core machine that other work saturated: 1,011,783 files, 4.2 million rows.

| Sort memory | Time | Peak memory |
|---|---|---|
| 128 MiB | 4.1 s | 228 MB |
| 8 MiB | 2.5 s | 49 MB |

The smaller setting ran second, so its gain may come from warm caches. The default stays at 128 MiB because the merge
needs 64 KiB for each run. The time is almost all CPU time of the single fsck thread, which extrapolates to about an hour
for 900 million files. Partitioning the facts among threads by file id is the next step if that is too slow.
