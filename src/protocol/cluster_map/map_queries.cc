#include "cluster_map/map_queries.h"

namespace hlfs {

std::vector<std::vector<ShardId>> list_shards_by_server(const proto::ClusterMap& map) {
  std::vector<std::vector<ShardId>> shards(map.servers_size());
  for (const proto::ShardRecord& shard : map.shards()) {
    if (!is_abandoned(shard)) shards[get_shard_server(shard)].emplace_back(shard.id());
  }
  return shards;
}

std::vector<const proto::ShardRecord*> list_groups(const proto::ClusterMap& map) {
  if (!map.has_map_group()) return {};
  std::vector<const proto::ShardRecord*> groups = {&map.map_group()};
  for (const proto::ShardRecord& shard : map.shards()) groups.push_back(&shard);
  return groups;
}

std::vector<proto::ShardRecord*> list_mutable_groups(proto::ClusterMap& map) {
  std::vector<proto::ShardRecord*> groups = {map.mutable_map_group()};
  for (proto::ShardRecord& shard : *map.mutable_shards()) groups.push_back(&shard);
  return groups;
}

std::vector<ServerId> list_voters(const proto::ShardRecord& group) {
  std::vector<ServerId> voters(group.members().begin(), group.members().end());
  for (const uint32_t id : group.metadata_members()) voters.emplace_back(id);
  return voters;
}

std::vector<ServerId> list_hosts(const proto::ShardRecord& group) {
  std::vector<ServerId> hosts = list_voters(group);
  for (const uint32_t id : group.leaving_members()) hosts.emplace_back(id);
  return hosts;
}

const proto::ServerRecord* find_server(const proto::ClusterMap& map, uint32_t id) {
  return id < static_cast<uint32_t>(map.servers_size()) ? &map.servers(static_cast<int>(id)) : nullptr;
}

const proto::ServerRecord* find_server_by_address(const proto::ClusterMap& map, const Address& address) {
  for (const proto::ServerRecord& server : map.servers()) {
    if (server.address() == address && !is_removed(server)) return &server;
  }
  return nullptr;
}

bool is_usable(const proto::ServerRecord& server) {
  return !server.is_failed() &&
         (server.membership() == proto::MEMBERSHIP_ACTIVE || server.membership() == proto::MEMBERSHIP_JOINING);
}

size_t count_usable_servers(const proto::ClusterMap& map) {
  return std::count_if(map.servers().begin(), map.servers().end(), is_usable);
}

bool is_draining(const proto::ShardRecord& group) {
  return group.id() != kMapShard && !group.needs_bootstrap() && group.table_weight() == 0 && !group.is_drained();
}

bool allows_replacement(const proto::ClusterMap& map, size_t down_count) {
  const size_t usable_count = count_usable_servers(map);
  return 3 * down_count < usable_count && usable_count - down_count >= kReplicaCount;
}

}  // namespace hlfs
