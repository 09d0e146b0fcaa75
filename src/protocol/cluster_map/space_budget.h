#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "cluster_map/status_queries.h"

namespace hlfs {

// Tells which servers have the bytes, the inodes and the descriptors for a further replica. See
// journal/replica-placement.md.
class SpaceBudget {
 public:
  // Reserves the replicas that are being copied. With empty `statuses`, every replica fits everywhere.
  SpaceBudget(const proto::ClusterMap& map, StatusIndex statuses);

  // False if the size of the group or the free space of the server is unknown, unless the group has no files.
  bool has_space_for(const proto::ShardRecord& group, uint32_t server_id) const;
  void reserve_replica(const proto::ShardRecord& group, uint32_t server_id) { add_replicas(group, server_id, 1); }
  void release_replica(const proto::ShardRecord& group, uint32_t server_id) { add_replicas(group, server_id, -1); }

  // These concern only the descriptors, and the three functions above include them. A server can always open its own
  // shards, the map, and the groups that it hosts already.
  bool can_open_replica(const proto::ShardRecord& group, uint32_t server_id) const;
  void add_open_replicas(const proto::ShardRecord& group, uint32_t server_id, int replica_count);
  void block_server(uint32_t server_id) { servers_[server_id].available_replica_count = 0; }

 private:
  struct Space {
    int64_t bytes = 0;
    int64_t inode_count = 0;
    int64_t row_bytes = 0;  // On a server with blob directories, these are in the data directory.
  };
  struct ServerSpace {
    Space capacity;
    Space available;
    int64_t available_replica_count = INT32_MAX;
  };

  static std::optional<Space> estimate_replica_size(const proto::ShardRecord& group, const StatusIndex& statuses);
  bool fits_with_margin(int64_t size, int64_t available, int64_t maximum_margin) const;
  void add_replicas(const proto::ShardRecord& group, uint32_t server_id, int replica_count);

  int64_t shards_per_server_;
  std::vector<ServerSpace> servers_;
  std::map<uint32_t, std::optional<Space>> replica_sizes_;  // Of the shards that have files, or may have some.
};

}  // namespace hlfs
