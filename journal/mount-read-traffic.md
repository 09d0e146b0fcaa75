# The bytes that a mount downloads

The roofline is one download of each byte that is read. All figures are loopback bytes of three alternating runs, with three servers on tmpfs and Linux 7.3.

## A reference with changing links

A worker read an unchanged reference of 320 MiB through a new hard link in each run, and removed the run's directory. It downloaded the file in 4 of 4 runs.
The kernel evicts a FUSE inode, and so its pages, with its last entry. The client's own cache holds 256 MiB.

At the open of a file with several links and at least 32 MiB, the mount now looks up the node under a hidden name in the root directory. That unused entry keeps the inode,
and the kernel reclaims both under memory pressure. It is in the node table, so it is dropped like any other after the file's last unlink, or beyond `--max-inodes`.
The reference is now downloaded in 1 of 4 runs. The cost is one more round trip in the first open.

| Rejected | Why |
|---|---|
| An `O_PATH` descriptor in the mount | `umount` would fail with `EBUSY`, and the kernel could not reclaim the inode |
| A larger content cache | A second copy of the pages, which the kernel cannot reclaim |

If the kernel reclaims the hidden entry while another keeps the inode, the mount does not notice, and the file is downloaded once more.

## Readahead

After 128 KiB of contiguous reads, the client fetched four times the run's length, up to the end of a 4 MiB block. That suits a scan, and is kept for a run from offset 0.
Any other run now starts its readahead after 1 MiB, with half of its length. The window's end advances in steps of at most that half, so the client fetches at most twice what the kernel requests.

| Downloaded bytes per byte, for random ranges that are read in calls of 64 KiB | Before | After |
|---|---|---|
| 64 KiB | 1.5, 1.5, 1.5 | 1.5, 1.5, 1.5 |
| 300 kB | 11.0, 11.7, 11.8 | 1.6, 1.6, 1.6 |
| 1 MB | 8.2, 7.7, 7.6 | 2.0, 2.1, 2.2 |
| 2 MB | 5.9, 5.5, 6.5 | 1.8, 1.8, 1.7 |
| 8 MB | 4.9, 5.1, 4.8 | 1.5, 1.6, 1.7 |

The cost is a later full window for a stream that starts within a file: after 64 MiB instead of 8. Reading 512 MiB that way gave 952, 1,049 and 1,021 MB/s before, and 964, 898 and 1,219
after, on three processors. It was not measured on a network with a longer round trip. Reads below 32 KiB still fetch 32 KiB.
