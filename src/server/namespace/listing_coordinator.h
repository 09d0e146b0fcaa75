#pragma once

#include <boost/unordered_map.hpp>

#include "shard/request.h"

namespace hlfs {

// Takes the snapshots of busy directories; see TakeSnapshot in proto/shard.proto. The barriers of the holders then span
// no round trip of a client, and those of one directory begin together.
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

  Task<> run_rounds(FileId directory_id);
  // After a failure, `snapshot` has the parts that must be closed.
  Task<Status> take_snapshot(proto::BeginListing message, proto::SharedSnapshot& snapshot);
  Task<ShardResult> fetch_layout(FileId directory_id);
  Task<ShardResult> call_holder(uint32_t shard, proto::ShardRequest request);
  Task<> close_part(proto::SharedSnapshot::Part part);

  Shard& shard_;
  boost::unordered_map<FileId, Round> next_rounds_;  // Has a directory while run_rounds() runs for it.
  TaskScope tasks_;
};

}  // namespace hlfs
