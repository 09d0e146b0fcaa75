# The mount's nodes and permissions

This is the first design. [fuse-nodes.md](fuse-nodes.md) replaces its node per name, [fuse-paths.md](fuse-paths.md) its rules
for finding held directories, and [fuse-permissions.md](fuse-permissions.md) its privileges and its detection of fatal signals.

## Problem

The kernel does part of every operation itself, from the inodes that lookups gave it. Three of its shortcuts give wrong
answers when another mount changes names at the same time:

1. `rename` returns success without a request if both names resolve to one inode. That also happens when another mount
   renames the source to the target between the two lookups.
2. `link` fails with `ENOENT` if the inode's cached link count is 0, and `unlink` decrements that count locally, on top
   of whatever a concurrent `stat` has stored.
3. Size, pages and dentries stay cached unless a reply says otherwise.

## Options

| Node identity | For | Against |
|---|---|---|
| One per file | One page cache per file | Shortcuts 1 and 2. Links and unlinks of a popular reference file serialize on its inode lock |
| One per file, with a second node if a thread's consecutive lookups find one file twice | Avoids shortcut 1 | Shortcut 2 remains |
| One per name | Avoids both | A reference file is cached once per run directory |
| **One per name, and a shared node that only `open` reaches** | Avoids both, one page cache | A second path resolution per open; `/proc/PID/fd` may say `(deleted)` |

These were compared by reading `fs/fuse/dir.c`; only the last was built. A read-only `OPEN` of a hard-linked file of
1 MiB or more is answered with `ESTALE`. The kernel resolves the path again, and that thread's lookup then returns the
file's shared node. Every other lookup returns the node of the name, so `rename`, `link` and `unlink` never see the
shared one. Executables are excluded, because programs locate themselves through `/proc/self/exe` and Conda hard-links
them. Smaller files are served from the client library's content cache.

Directories have one node per name as well: shortcut 1 applies to them, and the node tree then mirrors the dentry tree.

## Names that change between the lookup and the request

`RENAME` and `RMDIR` carry names, but after a successful reply the kernel updates the inodes that it resolved earlier.
A fault test found the consequence: mount B moved directory D away while mount A renamed another directory onto its
name. A's kernel marked D as deleted (`S_DEAD`), and descriptors of D gave `ENOENT`.

| The kernel's operand is outdated | Effect | Decision |
|---|---|---|
| Replaced or removed directory | Marked as deleted for good | Its file id is a precondition |
| Renamed directory | `getcwd` gives a path that it never had | Its file id is a precondition |
| Replaced or unlinked file | The cached link count drops, which only `linkat` of a descriptor uses; `fstat` corrects it | A precondition in the first attempt. At first only open files had one, which missed `O_PATH` descriptors. Writers that replace one name get no `ESTALE`, because the replaced file is deleted |
| Renamed file, or a target that was missing | The next lookup corrects the entry | No precondition |

The client checks the source's id, which the request names anyway. The coordinator checks the target's id while both
entries are locked. A mismatch is answered with `ESTALE`, and the kernel resolves the names again. It does so only once,
so the mount avoids refusals where it can: if the expected directory has been deleted, the kernel's update is harmless,
and the mount repeats the request without that precondition. At first a second move during the
repetition reached the application as `ESTALE`. Now the mount remembers its refusal, and the repetition has no precondition.
That is safe because its lookup of the target returns a **private node**: one that no other process holds, so marking it
as deleted affects nobody. The name's public node returns with the next lookup, and `d_splice_alias` puts its dentry back.

`LINK` carries a node and not a name, and `link` sends the same requests as `open(O_PATH)` followed by `linkat`. Guessing
from the thread's last lookup linked the wrong file in the second case. The two differ only if the source name has changed,
so the mount links the name with its file id as a precondition. After the refusal, `link` comes back with another node and
`linkat` with the same one. This needs no thread id.

The expected ids come from the calling thread's last two lookups, because another thread's lookup can change the node
table before the request arrives. The node table is used when the thread has no such lookup: the kernel had cached the
entry, or the caller is in another PID namespace. Another thread's lookup could hide the move in those cases. So the table
remembers each directory that has lost its name while the kernel still holds it, and such a name is refused once.

Reporting a link count that is one too high in lookups would also have protected `linkat`. It was rejected, because the
kernel sends `IN_DELETE_SELF` only at a count of 0.

## Moved working directories

`getcwd` and `..` follow the dentries' parents and send no request: `fuse_dentry_operations` has no `d_weak_revalidate`, and
`fuse_permission` allows the search. After mount B had moved `/x/y` to `/y`, `rm ../file` in `y` on mount A removed `/x/file`.
GlusterFS 10.3 behaves the same: at once, and after 3 s and a listing, `getcwd` gave `/x/y`, `..` was `/x`, and `mv /x .` gave
`EINVAL`. This kernel has no NFS client to compare with.

No notification moves a dentry, but `d_splice_alias` does if a lookup returns the directory's inode under another name.

| Option | Result |
|---|---|
| One node per directory, so that every lookup repairs | Rejected. `__d_unalias` only tries `s_vfs_rename_mutex`, so any lookup could give `ESTALE` during a rename, and shortcut 1 returns |
| Invalidate the outdated entry | Rejected. `d_invalidate` keeps `d_parent`, so `..` and the rename check stay wrong |
| `default_permissions`, whose `GETATTR` precedes every `..` | Exact for `..`, but it doubles the requests. Used where that option is set anyway |
| Poll every directory node | Rejected: 100 requests per second from each of 3,000 mounts exceed the design's load |
| **A thread of the mount resolves the new path, and only its lookup returns the old node** | Chosen. It repeats the attempt when the kernel refuses |

It took three steps, each for what the previous one left:

1. **Learning of the move.** The mount holds the leases of the directories that processes reach without a lookup, and of their
   ancestors. `chdir` sends `ACCESS` and `opendir` a request of its own; a request long after the node's lookup reveals an
   `O_PATH` descriptor. Nothing reports the end of a working directory, so `/proc/*/cwd` is read every 2 s;
   `name_to_handle_at` gives the node id without a request. After a recall the mount polls the home for the directory's name.
2. **Refusing an outdated `..`.** Until the repair, a request of the holder outside the moved tree waits and gets `ESTALE`. The
   kernel ignores that error in a revalidation and would detach the mounts below the entry, so the next request of that path
   gets it. The first version refused the thread's next request of any kind, and failed a `mknod` after an unrelated `O_PATH` open.
   The second still refused absolute paths: an audit had 41 false errors in 104 moves. The mount now reads the call's arguments
   from `/proc` and refuses only relative paths with `..`. Counting every argument and every link with `..` still failed `tar` and `cp -a`.
3. **Delaying the acknowledgment.** `getcwd` cannot be refused. The home therefore tells the polling clients of the committed
   rename, and replies when they have repaired their trees.

The last wait must be bounded, for any FUSE server. If two mounts each move the other's working directory, each kernel holds
its `s_vfs_rename_mutex` until the reply, and each repair needs that mutex. With only the limit of 250 ms such renames took
520 ms; a mount with a directory rename of its own now gives up after 20 ms.

Each process below moves its working directory through the other mount and then calls `getcwd` and `stat("..")`, for 4 s, with
4 servers on a busy machine. No `..` named the former parent.

| Processes | Other renames between directories on that mount | Moves | Outdated `getcwd` | `..` refused |
|---|---|---|---|---|
| 1 | None | 166 | 0 | 0 |
| 1 | 4 threads with pauses of 20 ms | 49 | 1 | 1 |
| 1 | 8 threads without pauses | 119 | 1 | 1 |
| 4 on each mount | The moves of the others | 265 | 144 | 147 |

Not built: the repairing thread could call `rename`, answered by the mount alone, and so queue for the mutex instead of trying it.
The first version scanned every watch at each request and recall, which left 26 `stat` calls per second during 1,000 repairs.
An idle `O_PATH` descriptor is visible only in `/proc/*/fd`, which is too large to read periodically.

## Former ancestors

While the tree is not repaired, renames need more. Mount B moves `/x/y` to `/y`. On mount A, `mv /x .` in `y` failed with `EINVAL`. `rename` in `fs/namei.c` takes `trap` from
`lock_rename`, which follows the dentries' parents, then looks up both names, and fails without a request if the source
(`EINVAL`) or the target (`ENOTEMPTY`) is `trap`. It compares dentries, so a private node for `x` passes, and the servers decide.

- If `x` is the target, its lookup comes second and returns the private node at once.
- If `x` is the source, the kernel already holds it when the mount sees the lookup in `y`. That lookup is refused with
  `ESTALE`, and the repetition gets the private node. `fuse_dentry_revalidate` turns an error into a second lookup, so the mount
  tracks whether the kernel has the entry, and refuses only the plain lookup.
- A cached entry hides the source's lookup, so cached ancestors count as possible sources, and nothing is cached below an
  outdated path.

An ordinary walk sends no additional request to the kernel. It compares parent ids in the leases, which it holds anyway,
and only for a lookup that finds a directory or nothing below a cached or just resolved ancestor.

| Option | Result |
|---|---|
| Replace `x`'s node for good | Rejected: `mv file /x/` from `y` sends the same lookups, and `getcwd` in `x` would then fail for good. With a private node it fails until `x` is next resolved |
| Refuse every lookup that matches the pattern | Built first, and wrong: `mkdir`, `mknod`, `symlink` and `link` return the `ESTALE` of their last component without a repetition. The directed tests passed; a random comparison with a local file system failed in 11 of 12 seeds |
| Also read `/proc/TID/syscall` once the path is known to be outdated | Built second. The random comparison then found three more errors, all in tracking the repetition. It missed io_uring, 32-bit programs, thread id 0 and mounts under Yama |
| **Detect the rename by the lock on `x`'s parent** | Chosen. `fuse_reverse_inval_entry` takes that lock, so a notification that blocks for 200 ms shows it. If another call holds the lock for that long, a `mkdir` gets `ESTALE`, which is a refusal |

A lookup that finds a file is checked only directly after one that found another directory, to keep `stat` cheap.

The lock check introduced an `EINVAL`, which one CI run found. An existing target is looked up twice, and the first check takes
200 ms, which is the whole margin of a cached source. If the source's entry was about to expire, the second lookup no longer
counted it as possible. That lookup now inherits the start time of the first. With short entry timeouts and 12 busy loops on 4
cores, 32 of 148 renames failed before and 0 of 139 afterwards. The margin still assumes that the mount receives the first
lookup within 200 ms of the entry's expiry.

## Callers without a thread id

The kernel translates the caller's id into the mount's PID namespace. A container below it thus has valid ids, and only a
mount that itself runs in a container sees 0. Refusals are keyed by name for those callers, and the fixes for `link` use no
thread history. Their groups are known only to the kernel, so such a mount sets `default_permissions`. It cannot wait for the
first such caller, because the option is fixed at mount time.

## Page cache

A node's pages are kept across opens if the file's `data_version` is unchanged and no descriptor of the mount can
write. The kernel drops pages only after it has received the reply to `OPEN`, so a second `OPEN` may keep them only
once a request on the first handle has proved that the drop is over. Write-only descriptors bypass the page cache, which
saves a copy. `O_APPEND` descriptors do too, because the kernel's offset may differ from the server's.

## Permissions

`default_permissions` doubles the number of requests, so the mount process checks modes itself: directories from their
leases, files from the attributes that `OPEN` fetches anyway. It reads supplementary groups from `/proc` only if the
group's bits and the others' bits give different answers. The cost is that `fuse_permission` allows every open,
and a FIFO, device or socket has no `OPEN` request in which to check it. Its lookup is the only request, and refusing that
would fail `stat` and `unlink` too. So if the caller lacks a permission, the mount reads the system call and its flags from
`/proc/TID/syscall`. That gives the right error but no protection, because reopening an `O_PATH` descriptor sends no request.
A caller who lacks a permission therefore gets a private node, which is another pipe, and every call that could return a
descriptor of a FIFO is refused. At first a caller with one permission got the real inode. But the pipe belongs to the inode, so
no server can then stop the other direction; the refusal costs two pjdfstest checks. An unmapped owner makes the kernel refuse
writes, but for every user of that inode. The owner is exempt, because `chmod` would give the same access. Devices need `-o dev`, which
sets `default_permissions`.

The sticky bit's check reads the file's owner by name. A later reading of the code found that the removal then had no
precondition, so it could remove another user's file that a second mount had renamed to that name in between. A simulated
sweep over the timing reproduced it. The checked file's id is now a precondition, and a mismatch repeats the check.

## Record locks and read-only descriptors

POSIX releases a process's locks when it closes any descriptor of the file. Only `FLUSH` names the closing process, and
`OPEN` decides whether it is sent. Sending it always costs 0.3 requests per operation ([fuse-caching.md](fuse-caching.md)).
Releasing the opener's locks at `RELEASE` was rejected: a child's later `close` would release a lock that its parent still relies on.
So a descriptor that predates the first lock releases too little, which never breaks mutual exclusion.

## Mounts by other users

The first test found that `hlfs cluster start` by such a user gave a root directory that only root could write, on
mounts that root could not access. The watchdog also could not abort their connection; it now uses `fusectl`, whose files
belong to the mounting user.

## Interrupts

Answering `EINTR` to any signal would make programs repeat a `mkdir` or `rename` that has taken effect. A request is
therefore canceled only if its thread has `SIGKILL` pending, which is how the kernel marks every fatal signal. Waits for
file locks end on any signal, without the lock.

## Conformance runs

- pjdfstest, as root, on 4 servers: the first run failed 19 checks. The check of special files fixed 15 of them.
- fsx: four processes with 250,000 operations each (files of up to 256 KiB and 9 MB) ran clean for 20 minutes. During
  the last 17, one server was added and one drained about once a minute, which moved the four files more than 30 times.
- Both were repeated after the changes above, with the servers on tmpfs. 16 fsx processes with 62,500 operations each ran
  clean in 6 minutes, while 16 servers were replaced one by one and the files moved at least 99 times; so did fsck.
- After the repair of moved directories, pjdfstest failed the 4 checks of link counts and the 2 of one-way FIFOs. A 32-bit
  program's rename of a former ancestor went from `EINVAL` to success, and its open of a protected FIFO from success to `EACCES`.
- The integration tests were first run on ext4. There, `link` of a name that is being replaced fails with `ENOENT`, and
  Snakemake reruns a workflow whose output is a hard link of an input unless that input is `ancient`.

## A link count of 0 during another thread's link

`test_replaced_name_is_always_readable_and_linkable` failed once on a loaded machine: `link` gave `ENOENT` for a name that
another mount kept replacing. The cause is a reader on the same mount, whose `fstat` of the replaced file gave the
kernel a link count of 0 between the link's lookup and its check. Reporting 1 instead would be a wrong link count. The first fix
delayed that reply until the other threads that had resolved the node sent their next request, which needed thread ids.
A stress loop had 18 and 22 false errors in 2,300 links before, and none in three runs of 470 afterwards.

It was replaced by a notification before the reply. That advances the inode's `attr_version`, so the kernel discards the
reply's attributes, while `fuse_do_getattr` still fills `stat` from them. Nothing waits, and the same test now also passes
without thread ids, where it failed before.
