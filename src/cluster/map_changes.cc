#include "cluster/map_changes.h"

#include <algorithm>

#include "cluster/map_queries.h"
#include "cluster/placement.h"
#include "layout/layout_table.h"

namespace hlfs {
namespace {

constexpr auto kInvalid = ErrorCode::kInvalidArgument;
constexpr uint64_t kMaximumWeight = uint64_t{1} << 32;
constexpr size_t kMaximumNameBytes = 300;

Status validate_server(const proto::ServerRecord& server) {
  if (server.weight() == 0 || server.weight() > kMaximumWeight) {
    return make_error(kInvalid, "weight {} of {} is not between 1 and {} (GiB)", server.weight(), server.address(),
                      kMaximumWeight);
  }
  for (const std::string& name : {server.address(), server.failure_domain()}) {
    if (name.empty() || name.size() > kMaximumNameBytes) {
      return make_error(kInvalid, "an address or a failure domain must have 1 to {} bytes", kMaximumNameBytes);
    }
  }
  return {};
}

Result<proto::ServerRecord*> get_server(proto::ClusterMap& map, uint32_t id) {
  if (find_server(map, id) == nullptr) {
    return make_error(ErrorCode::kNotFound, "there is no server {}; the ids are 0 to {}", id, map.servers_size() - 1);
  }
  return map.mutable_servers(static_cast<int>(id));
}

Status add_server(proto::ClusterMap& map, proto::ServerRecord server) {
  if (find_server_by_address(map, server.address()) != nullptr) return {};
  HLFS_TRY(validate_server(server));
  server.set_id(map.servers_size());
  if (server.id() >= kMapShard) return make_error(kInvalid, "all {} server ids are used", kMapShard);
  server.set_membership(proto::MEMBERSHIP_JOINING);
  server.set_is_failed(false);
  proto::ShardRecord& shard = *map.add_shards();
  shard.set_id(server.id());
  shard.set_needs_bootstrap(true);
  *map.add_servers() = std::move(server);
  return {};
}

Status remove_server(proto::ClusterMap& map, uint32_t id) {
  HLFS_TRY_ASSIGN(proto::ServerRecord * server, get_server(map, id));
  if (is_removed(*server)) return {};
  if (is_usable(*server) && count_usable_servers(map) <= kReplicaCount) {
    return make_error(kInvalid, "removing server {} would leave fewer than {} servers for the replicas; add one first",
                      id, kReplicaCount);
  }
  server->set_membership(proto::MEMBERSHIP_REMOVING);
  return {};
}

Status mark_server_lost(proto::ClusterMap& map, uint32_t id) {
  HLFS_TRY_ASSIGN(proto::ServerRecord * server, get_server(map, id));
  server->set_is_failed(true);
  if (count_usable_servers(map) == 0) return make_error(kInvalid, "server {} is the last usable server", id);
  return {};
}

Status change_server(proto::ClusterMap& map, const proto::ServerChange& change) {
  HLFS_TRY_ASSIGN(proto::ServerRecord * server, get_server(map, change.server_id()));
  if (is_removed(*server)) return make_error(kInvalid, "server {} was removed", server->id());
  if (change.has_failure_domain()) server->set_failure_domain(change.failure_domain());
  if (change.has_weight()) server->set_is_weight_fixed(change.weight() != 0);
  if (change.weight() != 0) server->set_weight(change.weight());
  return validate_server(*server);
}

void update_layout_table(proto::ClusterMap& map) {
  ShardWeights weights;
  bool has_changed = false;
  for (const proto::ServerRecord& server : map.servers()) {
    const bool has_share = is_usable(server) && server.membership() == proto::MEMBERSHIP_ACTIVE;
    if (has_share) weights[ShardId{server.id()}] = server.weight();
    has_changed |= map.shards(server.id()).table_weight() != (has_share ? server.weight() : 0);
  }
  if (!has_changed || weights.empty()) return;
  for (proto::ShardRecord& shard : *map.mutable_shards()) {
    const auto weight = weights.find(ShardId{shard.id()});
    shard.set_table_weight(weight == weights.end() ? 0 : weight->second);
    if (shard.table_weight() != 0) shard.set_is_drained(false);
  }
  proto::LayoutTable table =
      create_next_table(map.tables().empty() ? proto::LayoutTable() : *map.tables().rbegin(), weights);
  *map.add_tables() = std::move(table);
}

}  // namespace

uint64_t convert_capacity_to_weight(uint64_t capacity_bytes) {
  return std::clamp<uint64_t>(capacity_bytes >> 30, 1, kMaximumWeight);
}

Result<proto::ClusterMap> create_initial_map(const proto::ServerList& servers) {
  if (servers.servers().empty()) return make_error(kInvalid, "a cluster needs at least one server");
  proto::ClusterMap map;
  map.set_version(1);
  map.mutable_map_group()->set_id(kMapShard);
  map.mutable_map_group()->set_needs_bootstrap(true);
  for (const proto::ServerRecord& server : servers.servers()) HLFS_TRY(add_server(map, server));
  place_replicas(map);
  return map;
}

Status check_initial_map(const proto::ClusterMap& map) {
  proto::ServerList servers;
  *servers.mutable_servers() = map.servers();
  HLFS_TRY_ASSIGN(const proto::ClusterMap expected_map, create_initial_map(servers));
  if (map.SerializeAsString() != expected_map.SerializeAsString()) {
    return make_error(kInvalid, "the initial map differs from the one that this server computes; use one hlfs version");
  }
  return {};
}

Status apply_change(proto::ClusterMap& map, const proto::ChangeClusterRequest& request) {
  if (map.tables().empty()) return make_error(ErrorCode::kOverloaded, "the creation of the cluster has not finished");
  for (const proto::ServerRecord& server : request.added().servers()) HLFS_TRY(add_server(map, server));
  for (const uint32_t id : request.removed_servers()) HLFS_TRY(remove_server(map, id));
  for (const uint32_t id : request.lost_servers()) HLFS_TRY(mark_server_lost(map, id));
  if (request.has_server_change()) HLFS_TRY(change_server(map, request.server_change()));
  if (request.has_is_paused()) map.mutable_rebalance()->set_is_paused(request.is_paused());
  if (request.has_bytes_per_second()) map.mutable_rebalance()->set_bytes_per_second(request.bytes_per_second());
  if (request.has_replacement_timeout_ms()) map.set_replacement_timeout_ms(request.replacement_timeout_ms());
  plan_layout_and_replicas(map);
  return {};
}

void plan_layout_and_replicas(proto::ClusterMap& map) {
  update_layout_table(map);
  place_replicas(map);
}

}  // namespace hlfs
