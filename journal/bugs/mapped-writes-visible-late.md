# Stores after the last `close` reach other mounts only after the exit
Status: open

Another mount's open now [recalls these stores](../write-delegations.md). They are still late if their mount is unreachable for 15 s after the exit: the home
cannot tell it from a dead one, and the exit waits for no request. Call `msync` before the exit. The rest of this entry predates the recall.

- **Found by:** a tester model.
- **Symptom:** after `mmap`, `close`, stores and an exit without `msync`, the next job read zeros on another mount.
- **Cause:** no `FLUSH` follows those stores, and `fuse_file_release` does not wait for `RELEASE`.
- **Partial fix:** after a `close` of an `O_RDWR` descriptor, the mount answers a writeback only once it is committed. That fixes the
  reported case on Linux 7.3. Another open of an unchanged file [no longer writes the pages back](direct-read-into-mapping-is-lost.md).
- **Remainder:** older kernels write back a copy of the page, so `fuse_vma_close` does not wait for the reply. Pages that an invalidation
  writes one at a time are buffered after the first 16, because a commit for each would take minutes for a gigabyte. Both are sent at the
  `RELEASE`.
- **No refusal:** the exit then waits for no request, and `fuse_file_mmap` and `fuse_page_mkwrite` send none. The only fix would make
  each open wait for all mounts that have the file open with `O_RDWR`. That needs a new protocol, and was not built.
- **Failed attempt:** committing each page. Invalidating 16 MiB of stores took 5.3 s instead of 0.4 (one run each, on tmpfs under load).
  It would not help on Linux 6.1, where the exit waits for no reply.
- **Failed attempt:** before an invalidation, a thread of the mount opened the file and called `sync_file_range`, so that the pages
  arrived in large requests, each of which is committed. The tests below passed in 3 of 3 runs, and once on Linux 6.1. But that open broke
  a program's `F_SETLEASE` lease, and `SIGIO` killed the program. The kernel also
  [skips this writeback under congestion](direct-read-into-mapping-is-lost.md), and an exit on Linux 6.1 still waits for no reply.
- **Failed attempt:** committing each page, with the range divided into 32 concurrent invalidations so that they can share commits. The tests
  below passed on Linux 7.3, but invalidating 16 MiB took 3.7 to 5.2 s instead of 0.6 to 0.7 (three runs each, under load). At that rate, a mapping of
  1 GiB would delay the mount's opens of that file for over four minutes. It would not help on Linux 6.1 either.
- **Tests:** `test_mount_mapped_writes.py::test_stores_after_close_are_visible_after_exit` and
  `test_stores_that_an_invalidation_has_written_back_are_visible_after_exit`, which pauses the mount during the exit.
- **Cost:** not measured.
