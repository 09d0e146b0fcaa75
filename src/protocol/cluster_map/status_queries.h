// Facts that follow from the statuses of servers.
#pragma once

#include <algorithm>
#include <vector>

#include "proto/management.pb.h"

namespace hlfs {

// Indexed by server id; null for a server that has not answered.
using StatusIndex = std::vector<const proto::ServerStatus*>;

// The serving leader of a group. All members are null if there is none.
struct LeaderView {
  const proto::ServerStatus* server = nullptr;
  const proto::ReplicaStatus* replica = nullptr;
  const proto::ShardReport* report = nullptr;  // Also null if the server was not asked for reports, or has no table.
};

// Returns null if `server` is null or has no replica of `shard`.
const proto::ReplicaStatus* find_replica(const proto::ServerStatus* server, uint32_t shard);
// Selects the highest term if several servers claim to lead.
LeaderView find_leader(const proto::ShardRecord& group, const StatusIndex& statuses);
// Whether the leader has committed exactly the members that the map lists, as voters or as excluded learners.
bool has_committed_members(const proto::ShardRecord& group, const LeaderView& leader);
// Whether the leader has committed exactly the members that the map lists, all as voters that have their blobs.
bool has_reached_placement(const proto::ShardRecord& group, const LeaderView& leader);
// Whether the group has committed a configuration without the server of `replica`, which `group` does not list. A
// replica with a later entry was added again by a placement that `group` predates.
bool is_replica_obsolete(const proto::ShardRecord& group, const proto::ReplicaStatus& replica);
// Whether the shard has adopted the newest table and has done its part of every layout change.
bool has_finished_layout_work(const proto::ClusterMap& map, const LeaderView& leader);
// Whether the shard has sent its blobs for map.planned_table.
bool has_finished_precopy(const proto::ClusterMap& map, const LeaderView& leader);

inline bool may_lack_blobs(const proto::ReplicaStatus& replica) {
  return replica.is_checking_blobs() || replica.missing_blob_count() > 0;
}

template <class Predicate>
bool holds_for_all_shards(const proto::ClusterMap& map, const StatusIndex& statuses, Predicate predicate) {
  return std::ranges::all_of(map.shards(), [&](const proto::ShardRecord& shard) {
    return shard.needs_bootstrap() || predicate(map, find_leader(shard, statuses));
  });
}

}  // namespace hlfs
