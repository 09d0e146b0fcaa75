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
| Replaced or unlinked file | The cached link count drops, which only `linkat` of a descriptor uses; `fstat` corrects it | No precondition: writers that replace one name must never get `ESTALE` |
| Renamed file, or a target that was missing | The next lookup corrects the entry | No precondition |

The client checks the source's id, which the request names anyway. The coordinator checks the target's id while both
entries are locked. A mismatch is answered with `ESTALE`, and the kernel resolves the names again. It does so only once,
so the mount avoids refusals where it can: if the expected directory has been deleted, the kernel's update is harmless,
and the mount repeats the request without that precondition. Only two moves during one call reach the application.
The history checker still rejects `ESTALE` from `rename` and `rmdir`, so the fault tests would report that case.

The expected ids come from the calling thread's last two lookups, because another thread's lookup can change the node
table before the request arrives. The node table is used when the thread has no such lookup: the kernel had cached the
entry, the caller is in another PID namespace, or `default_permissions` put a `GETATTR` in between. In those cases a
lookup by another thread within the same window can still hide the move.

## Page cache

A node's pages are kept across opens if the file's `data_version` is unchanged and no descriptor of the mount can
write. The kernel drops pages only after it has received the reply to `OPEN`, so a second `OPEN` may keep them only
once a request on the first handle has proved that the drop is over. Write-only descriptors bypass the page cache, which
saves a copy. `O_APPEND` descriptors do too, because the kernel's offset may differ from the server's.

## Permissions

`default_permissions` doubles the number of requests, so the mount process checks modes itself: directories from their
leases, files from the attributes that `OPEN` fetches anyway. It reads supplementary groups from `/proc` only if the
group's bits and the others' bits give different answers. The cost is that the kernel opens FIFOs without a request,
and so without a check.

## Interrupts

Answering `EINTR` to any signal would make programs repeat a `mkdir` or `rename` that has taken effect. A request is
therefore canceled only if its thread has `SIGKILL` pending, which is how the kernel marks every fatal signal. Waits for
file locks end on any signal, without the lock.

## Conformance runs

- pjdfstest, as root, on 4 servers: the first run gave the result in [posix.md](../docs/posix.md#conformance).
- fsx: four processes with 250,000 operations each (files of up to 256 KiB and 9 MB) ran clean for 20 minutes. During
  the last 17, one server was added and one drained about once a minute, which moved the four files more than 30 times.
- The integration tests were first run on ext4. There, `link` of a name that is being replaced fails with `ENOENT`, and
  Snakemake reruns a workflow whose output is a hard link of an input unless that input is `ancient`.

## A link count of 0 during another thread's link

`test_replaced_name_is_always_readable_and_linkable` failed once on a loaded machine: `link` gave `ENOENT` for a name that
another mount kept replacing. The cause is a reader on the same mount, whose `fstat` of the replaced file gave the
kernel a link count of 0 between the link's lookup and its check. Reporting 1 instead would be a wrong link count. So that
reply now waits until the other threads that resolved the node have sent their next request, for at most 1 s after the
lookup, and later lookups get a new node. A caller in another PID namespace has no thread id and is not covered.
A stress loop had 18 and 22 false errors in 2,300 links before, and none in three runs of 470 afterwards.
