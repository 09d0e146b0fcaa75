#pragma once

#include <boost/unordered_map.hpp>
#include <set>

#include "shard/request.h"

namespace hlfs {

// Takes the snapshots of busy directories; see TakeSnapshot in proto/shard.proto. The barriers of the holders then span
// no round trip of a client, and those of one directory begin together. A slow holder begins first, so that no
// other holder's barrier waits for it.
class ListingCoordinator {
 public:
  explicit ListingCoordinator(Shard& shard) : shard_(shard) {}

  Task<Status> handle_take_snapshot(Request& request);

 private:
  // The requests that share one snapshot, which begins after the arrival of them all.
  struct Round {
    uint32_t reader_count = 0;
    Future<Result<proto::SharedSnapshot>> result;
  };

  struct Attempt {
    proto::BeginListing message;  // Its barrier_ms is that of the slow holders.
    std::set<uint32_t> slow_shards;
    // The results.
    proto::SharedSnapshot snapshot;  // After a failure, it has the parts that must be closed.
    std::set<uint32_t> late_shards;  // Their answers took too long for a barrier of the minimum duration.
  };

  Task<> run_rounds(FileId directory_id);
  Task<Status> take_snapshot(Attempt& attempt);
  Task<Status> begin_parts(Attempt& attempt, const proto::GetLayoutReply& layout, bool selects_slow_shards);
  Task<ShardResult> call_timed_holder(Attempt& attempt, uint32_t shard, proto::ShardRequest request);
  Task<ShardResult> fetch_layout(FileId directory_id);
  Task<ShardResult> call_holder(uint32_t shard, proto::ShardRequest request);
  Task<> close_part(proto::SharedSnapshot::Part part);

  Shard& shard_;
  boost::unordered_map<FileId, Round> next_rounds_;  // Has a directory while run_rounds() runs for it.
  TaskScope tasks_;
};

}  // namespace hlfs
