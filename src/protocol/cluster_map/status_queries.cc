#include "cluster_map/status_queries.h"

#include <algorithm>

#include "cluster_map/map_queries.h"

namespace hlfs {

const proto::ReplicaStatus* find_replica(const proto::ServerStatus* server, uint32_t shard) {
  if (server == nullptr) return nullptr;
  const auto replica = std::ranges::find(server->replicas(), shard, &proto::ReplicaStatus::shard);
  return replica == server->replicas().end() ? nullptr : &*replica;
}

LeaderView find_leader(const proto::ShardRecord& group, const StatusIndex& statuses) {
  LeaderView leader;
  for (const ServerId id : list_hosts(group)) {
    const proto::ReplicaStatus* replica = find_replica(statuses[id], group.id());
    if (replica == nullptr || !replica->is_serving()) continue;
    if (leader.replica == nullptr || replica->term() > leader.replica->term()) leader = {statuses[id], replica};
  }
  if (leader.server == nullptr) return leader;
  const auto report = std::ranges::find(leader.server->reports(), group.id(), &proto::ShardReport::shard);
  if (report != leader.server->reports().end()) leader.report = &*report;
  return leader;
}

bool has_committed_members(const proto::ShardRecord& group, const LeaderView& leader) {
  if (leader.replica == nullptr || leader.server->map_version() < group.placement_version()) return false;
  google::protobuf::RepeatedField<uint32_t> members = leader.replica->voters();
  members.MergeFrom(leader.replica->excluded_learners());
  return leader.replica->is_configuration_committed() &&
         std::ranges::is_permutation(members, list_voters(group), {}, {}, &ServerId::value);
}

bool has_reached_placement(const proto::ShardRecord& group, const LeaderView& leader) {
  return has_committed_members(group, leader) && leader.replica->learners().empty() &&
         !leader.replica->lacks_placement() && leader.replica->incomplete_blob_holders().empty();
}

bool is_replica_obsolete(const proto::ShardRecord& group, const proto::ReplicaStatus& replica) {
  return !group.is_moving() && std::max(replica.commit_index(), replica.applied_index()) <= group.settled_index();
}

bool has_finished_layout_work(const proto::ClusterMap& map, const LeaderView& leader) {
  return leader.report != nullptr && !leader.report->has_layout_work() &&
         leader.report->state().adopted_epoch() >= static_cast<uint32_t>(map.tables_size());
}

bool has_finished_precopy(const proto::ClusterMap& map, const LeaderView& leader) {
  return leader.report != nullptr && leader.report->finished_precopy_version() == map.precopy_version();
}

}  // namespace hlfs
