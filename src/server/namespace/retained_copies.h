// The source of a move retains the file's rows and blobs until the new home has flushed its copy. Until then that copy
// exists only in the logs of one shard, and the accepted loss of those logs must not destroy an older file.
//
// A retained copy is a residue with the inode as it has left. No request sees it, and only fsck restores it.
#pragma once

#include "namespace/inode.h"
#include "namespace/namespace_shard.h"
#include "shard/queue_worker.h"
#include "shard/request.h"

namespace hlfs {

// Erases the inode, and makes the file's other rows a retained copy.
void retain_copy(NamespaceShard& shard, Batch& rows, Inode& inode);
std::optional<proto::Residue> find_retained_copy(Batch& rows, FileId file_id);
// Makes this shard a home of the file again. The caller holds the inode lock, and updates the placement.
void restore_retained_copy(NamespaceShard& shard, Batch& rows, FileId file_id);

// The home's leader must have flushed the file in any case.
struct ReleaseCondition {
  bool requires_all_members = true;  // No member of the home may lag.
  bool is_urgent = false;            // The home flushes early.
};

// Deletes the file's retained copy, if there is one. Fails with kConflict unless `condition` holds or the file is
// deleted.
Task<Status> release_retained_copy(Shard& shard, FileId file_id, ReleaseCondition condition);

Task<Status> handle_query_arrival(Shard& shard, Request& request);

// Releases the retained copies of a shard.
class RetentionWorker {
 public:
  explicit RetentionWorker(Shard& shard);

 private:
  bool is_urgent() const;

  Shard& shard_;
  Semaphore concurrency_{64};
  QueueWorker regular_releases_;
  QueueWorker overdue_releases_;  // Bounds the copies that wait for a member that stays down.
};

}  // namespace hlfs
