// Facts that follow from a cluster map.
#pragma once

#include <algorithm>
#include <cstddef>
#include <optional>
#include <vector>

#include "common/ids.h"
#include "proto/cluster_map.pb.h"
#include "runtime/network.h"

namespace hlfs {

// The blob holders of a group.
inline constexpr size_t kReplicaCount = 3;
// See journal/five-voters.md.
inline constexpr size_t kDefaultVoterCount = 5;
// See journal/shards-per-server.md.
inline constexpr uint32_t kDefaultShardsPerServer = 8;
inline constexpr uint32_t kMaximumShardsPerServer = 32;

inline uint32_t get_shards_per_server(const proto::ClusterMap& map) { return std::max(map.shards_per_server(), 1U); }
inline size_t get_voter_count(const proto::ClusterMap& map) {
  return std::max<size_t>(map.voter_count(), kReplicaCount);
}
// Returns the server of whose range `shard` holds a part. `shard` must not be the map group.
inline ServerId get_shard_server(const proto::ShardRecord& shard) {
  return ServerId{shard.has_server() ? shard.server() : shard.id()};
}
// Whether the shard lost most members before its creation. It has no members, and another shard has its ordinal.
inline bool is_abandoned(const proto::ShardRecord& shard) { return shard.needs_bootstrap() && shard.is_drained(); }
// Indexed by server id, and then by the shard's ordinal.
std::vector<std::vector<ShardId>> list_shards_by_server(const proto::ClusterMap& map);

// Returns the map group, then every shard; nothing for version 0.
std::vector<const proto::ShardRecord*> list_groups(const proto::ClusterMap& map);
std::vector<proto::ShardRecord*> list_mutable_groups(proto::ClusterMap& map);
// Returns the blob holders, then the metadata members.
std::vector<ServerId> list_voters(const proto::ShardRecord& group);
inline bool has_voter(const proto::ShardRecord& group, uint32_t id) {
  return contains_id(group.members(), id) || contains_id(group.metadata_members(), id);
}
// Returns list_voters() and the leaving members: every server that may be a voter.
std::vector<ServerId> list_hosts(const proto::ShardRecord& group);

const proto::ServerRecord* find_server(const proto::ClusterMap& map, uint32_t id);
// Ignores removed servers.
const proto::ServerRecord* find_server_by_address(const proto::ClusterMap& map, const Address& address);

inline bool is_removed(const proto::ServerRecord& server) { return server.membership() == proto::MEMBERSHIP_REMOVED; }
// Whether the server may receive replicas and files.
bool is_usable(const proto::ServerRecord& server);
size_t count_usable_servers(const proto::ClusterMap& map);
// Whether the shard's files are still moving to other shards because its weight is 0.
bool is_draining(const proto::ShardRecord& group);

// Whether `down_count` servers are few enough to be replaced automatically. A third of the servers, such as one of
// three failure domains, are more likely cut off than lost, and their data might overfill the others.
bool allows_replacement(const proto::ClusterMap& map, size_t down_count);

}  // namespace hlfs
