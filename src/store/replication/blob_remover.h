// Removes the files of one replica's deleted blobs, as the disk's work of the lowest priority.
#pragma once

#include <deque>

#include "replication/replica_context.h"
#include "replication/state_machine.h"
#include "storage/blob_store.h"

namespace hlfs {

// A file system that discards freed blocks makes a removal cost the device up to as much as the write did. So files
// wait until the disk has no blob transfers, and are then removed one at a time. Nothing waits if space is short. The
// queue is in memory only: after a restart, the sweep finds the files again.
// See journal/rebalance-pacing.md.
class BlobRemover {
 public:
  BlobRemover(const ReplicaContext& context, BlobStore& store) : context_(context), store_(store) {}

  // Queues the file of a blob that no entry can add any more.
  void add_file(BlobKey id) { files_.push_back({id, context_.runtime.get_time()}); }
  // Starts the removals that are due. Call it at short intervals.
  void start_removals();

 private:
  struct QueuedFile {
    BlobKey id;
    Instant queue_time;
  };

  BlobKey take_first_file();
  // Returns how many files may wait.
  size_t compute_queue_limit() const;
  bool is_disk_idle();
  Task<> remove_files_while_idle();
  Task<> remove_file(BlobKey id);

  const ReplicaContext& context_;
  BlobStore& store_;
  std::deque<QueuedFile> files_;
  uint64_t observed_transfer_count_ = 0;
  Instant last_transfer_time_ = Instant::min();
  TaskScope urgent_tasks_;
  TaskScope idle_task_;
};

}  // namespace hlfs
