# The mount's nodes and permissions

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
| Replaced or unlinked file | The cached link count drops, which only `linkat` of a descriptor uses; `fstat` corrects it | A precondition if the file is open, and only in the first attempt: writers that replace one name must never get `ESTALE` |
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
entry, the caller is in another PID namespace, or `default_permissions` put a `GETATTR` in between. In those cases a
lookup by another thread within the same window can still hide the move.

## Former ancestors

Mount B moves `/x/y` to `/y`. On mount A, `mv /x .` in `y` failed with `EINVAL`. `rename` in `fs/namei.c` takes `trap` from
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
| Replace `x`'s node for good | Rejected: `mv file /x/` from `y` sends the same lookups, and `getcwd` in `x` would then fail for good. With a private node it fails until `x` is next resolved. For that reason a lookup that finds a file is never refused, which leaves a wrong error code for a rename that fails anyway |
| Refuse every lookup that matches the pattern | Built first, and wrong: `mkdir`, `mknod`, `symlink` and `link` return the `ESTALE` of their last component without a repetition. The directed tests passed; a random comparison with a local file system failed in 11 of 12 seeds |
| **Also read `/proc/TID/syscall` once the path is known to be outdated** | Chosen. The random comparison then found three more errors, all in tracking the repetition |
| Detect the rename by the lock on `x`'s parent, with a notification that blocks | Not built. It needs no thread id, but a slow operation in that parent would give `mkdir` an `ESTALE` |
| Repair the tree: return `y`'s old node for `/y` | Not built. `__d_unalias` only tries `s_vfs_rename_mutex`, so it fails inside every rename between directories, and any lookup could give `ESTALE` during another thread's rename |

`getcwd` and `..` cannot be corrected this way: they follow the dentries' parents and send no request at all
(`fuse_dentry_operations` has no `d_weak_revalidate`), and no notification moves a dentry.

## Callers without a thread id

The kernel translates the caller's id into the mount's PID namespace. A container below it thus has valid ids, and only a
mount that itself runs in a container sees 0. Refusals are keyed by name for those callers, and the fixes for `link` use no
thread history. What remains needs `/proc` or the order of one thread's requests; [posix.md](../docs/posix.md#containers) lists it.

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
A caller without any permission therefore gets a private node, which is another pipe. One who may read or write needs the
real inode, and only `default_permissions` can then refuse the other direction.

The sticky bit's check reads the file's owner by name. A later reading of the code found that the removal then had no
precondition, so it could remove another user's file that a second mount had renamed to that name in between. A simulated
sweep over the timing reproduced it. The checked file's id is now a precondition, and a mismatch repeats the check.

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
