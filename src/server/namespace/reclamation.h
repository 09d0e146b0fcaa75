// Frees the rows and blobs of files that this shard no longer has: orphans, moved files and abandoned moves. Also
// frees the blocks that truncations have left.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "namespace/inode.h"
#include "namespace/namespace_shard.h"
#include "shard/queue_worker.h"
#include "shard/request.h"

namespace hlfs {

// Erases a bounded number of the file's rows other than its inode, with their blobs. Returns true if none is left.
// With `cursor`, begins at that key and advances it, so that repeated calls do not scan the erased rows again.
bool erase_file_rows(Shard& shard, Batch& rows, FileId file_id, std::string* cursor = nullptr);
// Erases the rows of a file without an inode, or leaves them as a residue: those that do not fit into this log entry,
// and all of them if a snapshot would need copies on a server that is short of space.
void discard_file_rows(Shard& shard, Batch& rows, FileId file_id);
// Erases only the inode. The caller accounts for the file's other rows.
void erase_inode(NamespaceShard& shard, Batch& rows, Inode& inode);
// Erases the inode, and discards the other rows.
void erase_file(NamespaceShard& shard, Batch& rows, Inode& inode);

// Marks the file's rows as staged by `move_id`, or as awaiting deletion if that is 0. See Residue.queue_order.
void put_residue(Batch& rows, FileId file_id, uint64_t move_id, uint64_t queue_order = 0);
void erase_residue(Batch& rows, FileId file_id);

class Reclaimer {
 public:
  explicit Reclaimer(NamespaceShard& shard);

  // Keeps the rows that a move has staged until the guard is destroyed, and for a timeout afterwards.
  ScopeGuard protect_staged_rows(FileId file_id);
  void erase_staging(FileId file_id);

  Task<Status> handle_drop_forward(Request& request);

 private:
  struct Staging {
    int request_count = 0;
    Instant expiry;
  };

  Task<Status> delete_orphan(QueueItem item);
  Task<Status> delete_residue(FileId file_id);
  // Returns the queue order of a residue that is postponed until the next deletion of a snapshot.
  uint64_t get_postponement_order();
  Task<Status> finish_truncation(FileId file_id);
  bool keeps_tombstones();
  Task<Status> notify_birth_shard(FileId file_id);

  NamespaceShard& shard_;
  boost::unordered_flat_map<FileId, Staging> stagings_;
  uint64_t checked_map_version_ = 0;  // That of keeps_tombstones_.
  bool keeps_tombstones_ = false;
  Semaphore orphan_concurrency_{256};
  Semaphore residue_concurrency_{4};
  Semaphore tombstone_concurrency_{512};
  Semaphore truncation_concurrency_{1};
  QueueWorker orphans_;
  QueueWorker residues_;
  QueueWorker tombstones_;
  QueueWorker truncations_;
};

}  // namespace hlfs
