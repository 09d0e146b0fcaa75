#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "admin/cluster_status.h"

namespace hlfs {

struct PlannedChange {
  uint32_t added_server_count = 0;
  uint64_t added_weight = 0;  // Of each added server, in GiB. 0: the mean weight of the present servers.
  // The added servers take these in turn. Empty: the present domains, or new ones if each server has its own.
  std::vector<std::string> added_domains;
  std::vector<uint32_t> removed_servers;
};

// An estimate that assumes each shard's files are spread evenly over its buckets.
struct RebalancePlan {
  uint64_t total_file_count = 0;
  uint64_t total_bytes = 0;
  uint64_t moving_file_count = 0;  // Includes the files that are misplaced already.
  uint64_t moving_bytes = 0;
  double moving_bucket_fraction = 0;
  // Replicas of present shards that are copied to another server.
  uint64_t moving_replica_count = 0;
  uint64_t moving_replica_bytes = 0;
  uint64_t blocked_replica_count = 0;  // Those of them for which no server has space now.
  uint64_t added_domain_count = 0;     // The number of failure domains of the added servers.
};

// Fails if the change would be refused, or if a shard has not reported its size.
Result<RebalancePlan> plan_rebalance(const ClusterSnapshot& snapshot, const PlannedChange& change);

}  // namespace hlfs
