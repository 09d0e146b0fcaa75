#pragma once

#include <deque>

#include "namespace/namespace_shard.h"
#include "shard/request.h"

namespace hlfs {

// The part of a renewal shard in the protocol of stable_directories.h. It knows nothing about a directory but its
// recalls, so it renews a lease only for a client that it has told of all recalls since the home issued that lease.
class RenewalService {
 public:
  explicit RenewalService(NamespaceShard& shard) : shard_(shard) {}

  Status handle_renew_leases(Request& request);
  Task<Status> handle_recall_leases(Request& request);

 private:
  NamespaceShard& shard_;
  proto::RecallPosition position_;
  std::deque<FileId> recalled_ids_;  // The latest ones before position_.
  uint32_t recovery_count_ = 0;      // Of the map for which position_ has its log_id.
};

}  // namespace hlfs
