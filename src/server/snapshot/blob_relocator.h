#pragma once

#include "rebalance/rebalance_limits.h"
#include "shard/queue_worker.h"
#include "shard/request.h"
#include "snapshot/retained_blobs.h"

namespace hlfs {

// Replaces retained blobs by forward references to other shards. The new home of a moved file has equal blobs already,
// and only has to retain them. Any other retained blob is copied when a table gives its bucket to another server.
class BlobRelocator {
 public:
  BlobRelocator(Shard& shard, RebalanceLimits& limits);

  // Call it after a change of the map, which may have resumed the rebalance.
  void start_pass() { worker_.start_pass(); }
  // Whether the retained blobs of the file, which are here since `old_epoch`, belong on another shard now.
  bool is_misplaced(FileId file_id, LayoutEpoch old_epoch) const;
  void add_to_report(Batch& rows, proto::ShardReport& report);

  Task<Status> handle_adopt_blobs(Request& request);

 private:
  Task<Status> relocate_blobs(QueueItem item);
  // Offers all blobs that the file's rows own to its home, or with a `destination`, has that shard copy them.
  Task<Status> offer_blobs(FileId file_id, std::optional<ShardId> destination);
  Task<Status> share_live_blobs(Request& request);
  Task<Status> copy_blobs(Request& request);

  Shard& shard_;
  RebalanceLimits& limits_;
  Semaphore concurrency_{16};
  Semaphore copy_mutex_{1};
  QueueWorker worker_;
};

}  // namespace hlfs
