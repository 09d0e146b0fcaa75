#pragma once

#include <cstdint>
#include <vector>

#include "admin/cluster_status.h"

namespace hlfs {

struct PlannedChange {
  uint32_t added_server_count = 0;
  uint64_t added_weight = 0;  // Of each added server, in GiB. 0: the mean weight of the present servers.
  std::vector<uint32_t> removed_servers;
};

// An estimate that assumes each shard's files are spread evenly over its buckets.
struct RebalancePlan {
  uint64_t total_file_count = 0;
  uint64_t total_bytes = 0;
  uint64_t moving_file_count = 0;  // Includes the files that are misplaced already.
  uint64_t moving_bytes = 0;
  double moving_bucket_fraction = 0;
};

// Fails if the change would be refused, or if a shard has not reported its size.
Result<RebalancePlan> plan_rebalance(const ClusterSnapshot& snapshot, const PlannedChange& change);

}  // namespace hlfs
