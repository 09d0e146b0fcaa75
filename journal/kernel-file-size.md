# The kernel's size of a file

## Problem

The kernel keeps its own size of each file. Mappings, `splice` and `sendfile` end there, a lower size discards the pages beyond it,
and a higher one turns the zeros at the end of the last page into content. `test_mount_concurrent_content.py` and
`test_mount_reference.py` found four wrong results, each within 3 s:

| Result | Cause |
|---|---|
| A process that grows a mapped file gets SIGBUS while another one calls `stat` | `GETATTR` repeated the size of its `LOOKUP`. The kernel protects a reply only against changes since its own request |
| `sendfile` ends at the former size, after another mount's `close` and a new `open` | The kernel discarded the reply to the open's lookup, because it had just applied an older one of another process |
| A reader of a growing file gets zeros | A reply raised the size before the kernel dropped the last page |
| SIGBUS under a lock, below the size that the previous holder had set | A lock dropped the pages, but did not update the size |

## The first design

| Option | Result |
|---|---|
| Reuse a lookup only if the kernel cannot know a later version | Used. A `stat` of a file that is open for writing takes a second round trip |
| `FUSE_NOTIFY_STORE` without data, which would not block | Accepted by the kernel, without effect |
| Drop the last page before each reply with a higher size | Zeros remained in 4 of 10 cases. The probable cause is that `truncate_pagecache` for one reply zeroes the page after the next reply has raised the size |
| Also store the last byte before the reply | Used. The store raises the size without a truncation, and makes the kernel discard the pending replies |
| `fstat` from a thread of the mount | Used for opens and locks where no byte can be stored. It costs two round trips, only after another mount has extended a file that this kernel knew, and needs root |
| Bypass the page cache in every `read` | Not built. It would remove the zeros in all cases, and the sharing of cached reference files too |

No byte is stored while the file is open with `O_RDWR`: it could replace a byte that a `write` has copied into the page but not
sent yet. The kernel also applies the replies to `LINK` and `SETATTR` however late their threads run. At a load average of 80 on
32 cores, each of these three cases failed in one of two runs of 2 s.

## What it left

Measured with strict assertions, on Linux 7.3 at a load average of 80, in runs of 2 s:

| Case | Wrong results |
|---|---|
| `sendfile` after another mount's append, beside `link` or `chmod` | A short result in 3 of 8 runs |
| `read` beside `link`, `chmod` or short opens with `O_RDWR` | None in 24 runs |
| `read` while a descriptor with `O_RDWR` stays open and another mount appends | Zeros in 1 of 367 reads |
| The same with `O_DIRECT` | None in 393 reads, which is too few to show a difference |

On Linux 6.1 it also added one: a read after `fsync` lacked the process's own append. Dropping the last page made the kernel
discard the reply that was to raise the size, and with `O_RDWR` no store replaced that.

These fixes were considered at first, and rejected:

| Option | What it needs |
|---|---|
| Store the byte with `O_RDWR` too | Proof that no `write` or mapping has changed that byte. The mount knows only a lower bound of the kernel's size, and a mistake would turn a wrong read into a lost write |
| Raise the size only after the kernel has applied every earlier reply | An acknowledgment, which FUSE lacks. The thread's next request, or another call in `/proc/TID/syscall`, could serve. A thread that computes gives neither, and every `stat` and `open` of the file would wait for it |
| Wait for the inode's lock, which `LINK` and `SETATTR` hold until their reply is applied | Their own replies must not wait for it, or they deadlock. It does not cover `LOOKUP` and `GETATTR`, and thus not `O_RDWR` |
| Bypass the page cache if the file has a writer | The mode is fixed at the open, which can precede the writer. Before Linux 6.6 such a descriptor allows no shared mapping. Mappings still use the kernel's size |

## The second design

Each of these results came from a reply that changes the size. So while a file is open, only a truncation's reply does.

| Rule | Why it works |
|---|---|
| `LOOKUP`, `LINK` and `SETATTR` repeat the kernel's own size | No program sees their size, because `stat` always sends `GETATTR`. Their mode and link count still apply |
| A `GETATTR` with another size is made obsolete by `notify_inval_inode` | `stat` returns the reply even if the kernel discards it |
| **A store from a null pointer raises the size** | `fuse_notify_store` raises it before the copy fails with `EFAULT`. No byte changes, so it is safe with `O_RDWR`, and needs no read from the home |
| A raise waits for the inode's lock if a `LINK` or `SETATTR` is unconfirmed | `fuse_reverse_inval_entry` takes the lock before it returns `ENOTDIR`. The next such request, or the same thread's, ends the wait too, which avoids the deadlock |
| `fstat` from a thread of the mount lowers the size, and `AT_STATX_DONT_SYNC` confirms that | Its return proves that `truncate_pagecache` has ended. Root opens the inode by its handle, and other users by its path |
| A short `READ` waits until the kernel's size is no higher than its end | `fuse_read_update_size` ignores the short read after any concurrent reply |
| With an `O_RDWR` descriptor, the mount holds the inode's lock during a raise, by leaving its own `REMOVEXATTR` unanswered | A cached append copies its data to the size that it found under that lock. Without this rule a reader got 5 of 1,133 records from the wrong mount; with it, none in 16 runs of 5 s |
| With an `O_RDWR` descriptor, a `READ` of the last page waits for the raise | Linux 7.3 zeroes a page beyond the size at each writeback, and the next store then wrote those zeros over another mount's append. The directed test failed in 3 of 25 runs without this rule, and in none of 25 with it |
| `FUSE_ATOMIC_O_TRUNC` is off | `O_TRUNC` then arrives as `SETATTR`, under the inode's lock. That is one more request for an existing file |

`SizeBounds` has the range of sizes that the kernel may hold. While it is one value and that equals the file's, nothing is sent.

The short `READ` was found by reading the kernel: a reader of a file that another process rewrites with `O_TRUNC` got zeros, on
one mount too. With strict assertions, the first design failed 4 of the 23 cases with `zeros` or `another_mount` in their names, in
one run on Linux 7.3 at a load average of 60 to 90. The second failed none in three runs.

| Not built | Reason |
|---|---|
| `FUSE_WRITEBACK_CACHE`, under which the kernel ignores every size in a reply | Nothing but a local truncation could lower the size, and `stat` would show the kernel's |
| Set the size by a `SETATTR` from a thread of the mount | It needs root for every raise, drops all pages, and fails on a read-only mount |
| Raise the size of a closed file at each lookup | The raise makes the kernel discard the reply, so a growing file's mode would never be updated |

`chown` sends `GETATTR` while it holds the inode's lock. The mount reads the caller's system call before it waits, and gives up after
2 s if that is unreadable.

Truncating and rewriting a file beside readers, `link` and `chmod` found three mistakes in this design, each in about one of 25 runs:

- A truncation waited for a raise, that for a page, and its `READ` for the truncation. The `READ` now reports that the raise has taken effect.
- A raise started while a short `READ` checked the size. The `READ` is now repeated if the file has grown.
- A late `LINK` or `SETATTR` reply restored the higher size after a short `READ`. The `READ` now waits for it too.

The last two causes were inferred from the offsets of the zeros, not traced, and some of those zeros had
[another cause](page-cache.md#a-write-beside-an-invalidation). One window remains in theory: `filemap_read` takes a page
before it reads the size, and could be preempted between the two for a whole raise.

**That window was real, and is [closed by a wait for the readers](bugs/growing-file-reads-zeros.md).** The [independent check](independent-check.md) got zeros in place of an append
through the same mount in 2 of 46,083 reads on 2 cores, and `test_reader_of_a_growing_file_sees_no_zeros` failed once. The test stays
strict. Unverified: a reader in `filemap_read_folio` keeps its page for its whole wake-up, and the store from a null pointer leaves
pages that take this path. Bypassing the page cache for files that changed just before the open would hide the case from the test
without removing it, and was not built.

A wrong guess: the client counted an unanswered append twice if another reply already included it. That was a bug, but not the cause.
With 16 clusters on 2 cores each, one appender and 8 readers:

| | Reads with zeros |
|---|---|
| Before that fix | 23 of 1,610,178 |
| After it | 19 of 1,737,779 |
| After it, with the six counted readers under `SCHED_FIFO` | 2 of 2,306,638 |

The last row points to a delay of the reader. Its two failures were not traced.

One deadlock has no silent end. An extending `write` sets `FUSE_I_SIZE_UNSTABLE` and waits for the page of a short `READ`, which waits for
a lower size. After 20 discarded replies that `READ` fails with `EINTR`, rather than return zeros.

### Cost

Medians in ms of 150 files of 2 to 8 KB, with 3 servers on tmpfs, in three alternating runs on 32 cores at a load average of 80 to 100.
The two programs also differ by unrelated changes.

| Call | First design | Second |
|---|---|---|
| Create and write | 1.83-2.37 | 1.78-1.88 |
| First read on another mount | 1.00-1.16 | 0.84-0.95 |
| Overwrite with `O_TRUNC`, as root | 1.90-2.41 | 1.90-2.00 |
| Read after the file has grown | 1.87-2.20 | 1.10-1.32 |
| Read after it has shrunk | 1.25-1.59 | 1.61-2.04 |

Lowering the size adds up to four round trips. By the code, `O_TRUNC` adds one for a user other than root, for the permission check of `SETATTR`.
