// The changes that an operator makes to a cluster map. Pure functions.
#pragma once

#include <cstdint>
#include <optional>
#include <set>

#include "cluster_map/status_queries.h"
#include "common/ids.h"
#include "common/result.h"
#include "proto/management.pb.h"

namespace hlfs {

// Returns the weight of a disk: its capacity in GiB, and at least 1.
uint64_t convert_capacity_to_weight(uint64_t capacity_bytes);
// Ignores differences up to a tenth: some file systems report a capacity that varies with their content.
bool is_weight_outdated(const proto::ServerRecord& server, const proto::ServerStatus& status);

// Fails unless `shard_count` is between 1 and kMaximumShardsPerServer.
Status check_shards_per_server(uint32_t shard_count);
// Fails if a limit of open files is too low for `shard_count` shards per server.
Status check_descriptor_count(uint64_t descriptor_limit, uint32_t shard_count);
// Fails with kExists if `shard_count` is set and differs from that of `map`.
Status require_shards_per_server(const proto::ClusterMap& map, std::optional<uint32_t> shard_count);
// Returns the `shard_count` for check_descriptor_count() at the start of server `id`. Three replicas count as one
// shard, up to an equal share, so that a replacement does not prevent a start.
uint32_t count_shard_equivalents(const proto::ClusterMap& map, std::optional<ServerId> id);

Status check_voter_count(uint32_t voter_count);
// Fails with kExists if `voter_count` is given and differs from that of `map`.
Status require_voter_count(const proto::ClusterMap& map, std::optional<uint32_t> voter_count);

// Returns version 1, in which every group awaits its bootstrap.
Result<proto::ClusterMap> create_initial_map(const proto::ServerList& servers, uint32_t shards_per_server,
                                             uint32_t voter_count);
// Fails unless create_initial_map() returns `map` for its servers.
Status check_initial_map(const proto::ClusterMap& map);

// Applies `request` and plans its consequences. After a failure, `map` must be discarded.
Status apply_change(proto::ClusterMap& map, const proto::ChangeClusterRequest& request, const StatusIndex& statuses);

// Returns the most replicas that the planner gives a server. It is 1.5 times what an operator's change may, so that a
// cluster at its minimum limit can still replace a server.
uint64_t compute_replica_limit(uint64_t descriptor_limit);

// Replaces each shard that cannot be created, because most of its members have failed or because one is in
// `blocked_ids`. Returns whether there was one. The next plan must get the same `blocked_ids`.
bool replace_uncreatable_shards(proto::ClusterMap& map, const std::set<uint32_t>& blocked_ids);

// Makes each joining server active whose shards all exist.
void activate_joined_servers(proto::ClusterMap& map);

// Makes map.planned_table, which must exist, the newest table.
void publish_planned_table(proto::ClusterMap& map);
// If the shards' weights have changed, publishes any planned table and then one with the new weights. That is postponed
// while the map has no space for a table.
void update_layout_table(proto::ClusterMap& map);

// Whether the tables are so large that dropping the unused ones must not wait for the end of the rebalance.
bool is_table_space_scarce(const proto::ClusterMap& map);

// Empties the tables that no directory uses, given that no shard has reported one with an epoch below
// `oldest_used_epoch`. Returns whether there was such a table.
bool drop_unused_tables(proto::ClusterMap& map, int oldest_used_epoch);

// Appends a layout table if the weights or the shards of the servers have changed, then places the replicas.
void plan_layout_and_replicas(proto::ClusterMap& map, const StatusIndex& statuses,
                              const std::set<uint32_t>& blocked_ids = {});

}  // namespace hlfs
