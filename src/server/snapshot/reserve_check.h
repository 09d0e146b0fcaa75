// Keeps the rows that snapshots save from using the end of a full disk's reserve, which their deletion needs.
#pragma once

#include <optional>

#include "shard/request.h"

namespace hlfs {

class ReserveCheck {
 public:
  explicit ReserveCheck(Shard& shard) : shard_(shard) {}

  // While the reserve is low, refuses a change of a file that a snapshot has, because that frees nothing: with
  // kConflict while a flush or a compaction may still return space, and then with kNoSpace.
  Status check_request(const proto::ShardRequest& request);

 private:
  Shard& shard_;
  std::optional<Instant> first_refusal_time_;
};

}  // namespace hlfs
