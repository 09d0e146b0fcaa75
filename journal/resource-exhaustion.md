# Exhausted inodes and descriptors

A failed RocksDB flush ends the process (`key-value-store.md`), and a flush needs an inode and a descriptor. Blobs could take every
inode, after which all servers exited and could not open their databases. Connections could take every descriptor.

## Inodes

They have the same reserve as bytes: uploads stop at a tenth, fetches that the log waits for at a twentieth, and a flush is refused
below eight. The queue of delayed blob removals is limited by free inodes too; otherwise a deletion frees none while the disk is busy.

The first version reported `INODES_EXHAUSTED` at zero available inodes. Two of three servers that refused writes had one left,
so the threshold is 64.

Acknowledging uploads at a majority broke the test of a full cluster once: after the restart, one follower lacked a blob and had
188 free inodes against a reserve of 200, so its shard stayed on two copies. After ten failed attempts, a fetch for the log now uses
a quarter of the reserve. The same test showed a write refused just after the status had become clean, because the leader's view was
one heartbeat old; the status now reports that view. Giving it the half at once would leave nothing for the blob that blocks a deletion's commit.

## Descriptors

| Option | Result |
|---|---|
| Stop accepting at a limit | Not built: peers and `hlfs status` wait in the same backlog as the clients |
| Refuse clients after the handshake | Not built: idle connections keep their slots, so other clients cannot even read |
| Close the connections that have been idle longest | Chosen. A closed connection is in the fault model, and every client is served. Servers' connections are never closed |

A count alone does not notice that table files or peers use many descriptors. The number of the accepted descriptor does, because
the kernel assigns the lowest free one. Both are used, and during a shortage [an exact count](bugs/files-hide-descriptor-shortage.md) too. Administrators count as clients, because mounts can use that key.

## Eight shards per server

Their replicas alone take about 200 descriptors, so the descriptor test uses a limit of 512 there. Small replicas also fill a disk
right up to the rebuild's margin, which large ones rarely did. On disks of 160 MiB that was 7 MiB, and a disk became full in one of
seven runs. In eight more runs, two servers ended with 2.75 MiB instead of 6 to 10; the one that was inspected had added a log
segment of 4 MiB. The margin of a small disk is now up to 16 MiB.
