# What existing systems do, and why hlfs differs

The job: pipelines rename, hard-link and delete files while a quarter of 900 million files move to new servers, and no
client may get a wrong answer. This entry condenses the survey that preceded the design. That survey read GlusterFS at
commit `595745f8e4` and the source or design notes of CephFS, TernFS, 3FS, JuiceFS, FalconFS and Lustre; for GIGA+,
InfiniFS and CFS it had abstracts and summaries only. The sources were not reopened for this entry.

## GlusterFS: the model that hlfs keeps

GlusterFS has no metadata server. A directory's layout divides the hash space among the servers, a name lives where it
hashes, and a small pointer file stands in when the data is elsewhere. Every file has a stable identity. hlfs keeps all
of that. The trouble is in how it is carried out: the client runs each multi-server operation as a series of RPCs, with
no log and no recovery.

| Topic | GlusterFS | Consequence | hlfs |
|---|---|---|---|
| Outdated layouts | Only `mkdir` and `create` let the server verify the client's layout | False not-found during a rebalance: 33 to 57 of 768 files in a race experiment with all caches off | Only a bucket's holder may answer not-found. Any other shard refuses, and the client retries |
| Lookup misses | May ask every server | N RPCs for a name that does not exist yet, which workflow engines poll for | One request to the holder |
| Pointers | Hints that any client may create or delete | Leftovers break `rename` and `rmdir` | Entries are authoritative rows with a location generation |
| Rename | Link the new name, then unlink the old one | Both names are visible in between, and forever if the client dies | A transaction with one commit record, coordinated by a server |
| Hard links | A count on the data server. Growth skips linked files | Shared references never rebalance | The inode carries its set of names, and moves like any other |
| Migration | Phases encoded in mode bits, no commit point | A crash can leave two data files | Copy without a lock, then one short transaction |
| Durability | Namespace operations are not synced | Acknowledged changes can be lost on power failure | Every change is in a Raft log on a majority before the reply |
| Growth | One contiguous range for each server | 120 to 160 servers reassigns about 55% of the hash space | 65,536 buckets; only the surplus changes owner, which is 25% |
| Directories | Exist on every server | `mkdir`, `rmdir` and listing cost N RPCs | A shard gets its range when the first name hashes there |
| Finding work | Every server walks the whole tree | Days on large volumes, with no resume | Durable queues, written with the change that causes the work |

## What hlfs takes from the others

- **CephFS** keeps an unlinked inode in a stray directory until its last reference ends, purges data from a persistent
  queue, and decides a subtree migration with one log record. hlfs has the same three: orphans, cleanup queues and a
  single decision record. It does not tie an inode to one primary name, because moving the inode to another name when
  that one is unlinked has deadlocked in CephFS.
- **TernFS** shows that many small consensus groups over RocksDB work at hundreds of petabytes. It sends `mkdir`, `rmdir`
  and cross-directory renames through one coordinator and has no hard links. Those operations are most of our mutations,
  so in hlfs any shard coordinates.
- **3FS** stores a mutation's result under the client's request id in the same transaction. hlfs does this for every
  mutation, which makes retries exactly-once.
- **JuiceFS** and 3FS put metadata in an external transactional database. That is simple, but it is a second cluster to
  operate, and updates of a parent directory's inode conflict. hlfs keeps directory times on the holders and publishes
  them lazily, much as **CFS** avoids locking the parent.
- **GIGA+** starts a directory on one server and lets servers correct clients with outdated partition maps. Grants have
  the same two properties: small directories touch few servers, and client caches only route.
- **FalconFS** refuses requests with an outdated shard map and batches requests into one log write. It replicates the
  directory tree to all servers; with a directory for each task that costs too much, so hlfs uses leases instead.
- **Lustre** stripes directories by hash and can restripe online, but a migration changes the inode number. Workflow
  engines treat that as a changed file, so an hlfs file id never changes.

## What the differences cost

A link or a rename between two shards takes a log write on each, in parallel. The first create of a directory on a shard
takes two serial ones. On a large cluster most creates in a small directory are such first creates. A file's birth shard keeps a forward
row for as long as the file lives elsewhere. GlusterFS pays none of this, and gives none of the guarantees.
