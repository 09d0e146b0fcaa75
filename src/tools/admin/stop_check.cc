#include "admin/stop_check.h"

#include <fmt/format.h>

#include <algorithm>
#include <string>

#include "cluster_map/map_queries.h"

namespace hlfs {
namespace {

constexpr size_t kListedGroupCount = 10;

// Returns an empty string if the group continues to serve.
std::string describe_outage(const proto::ShardRecord& group, const StatusIndex& statuses,
                            const std::vector<uint32_t>& stopped_servers) {
  const auto is_stopped = [&](uint32_t id) { return contains_id(stopped_servers, id); };
  if (std::ranges::none_of(list_hosts(group), is_stopped)) return "";
  if (is_abandoned(group)) return {};
  if (group.needs_bootstrap()) return "is being created";
  const LeaderView leader = find_leader(group, statuses);
  if (leader.replica == nullptr) return "has no leader";
  if (!leader.replica->is_configuration_committed()) return "is changing its voters";
  const auto remains_current = [&](uint32_t voter) {
    if (is_stopped(voter) || voter >= statuses.size()) return false;
    const proto::ReplicaStatus* replica = find_replica(statuses[voter], group.id());
    return is_caught_up(leader, replica, voter) && replica->blocked_reason().empty() && !may_lack_blobs(*replica) &&
           !statuses[voter]->is_full() && !statuses[voter]->has_no_blob_disk() &&
           statuses[voter]->awaited_map_version() == 0;
  };
  const auto describe_minority = [](int64_t count, const std::vector<uint32_t>& ids, std::string_view role) {
    return fmt::format("would have {} of its {} {} (servers {}) up and caught up, with free space", count, ids.size(),
                       role, fmt::join(ids, ", "));
  };
  std::vector<uint32_t> ids(leader.replica->voters().begin(), leader.replica->voters().end());
  if (const int64_t count = std::ranges::count_if(ids, remains_current); 2 * count <= std::ssize(ids))
    return describe_minority(count, ids, "voters");
  std::erase_if(ids, [&](uint32_t id) { return contains_id(leader.replica->metadata_members(), id); });
  std::vector<uint32_t> impaired_ids = ids;
  std::erase_if(impaired_ids, remains_current);
  const CopyCount count = count_available_copies(group, leader, statuses, impaired_ids);
  return count.has_majority() ? "" : describe_minority(count.verified_count, ids, "blob holders");
}

}  // namespace

Status check_stop(const ClusterSnapshot& snapshot, const std::vector<uint32_t>& stopped_servers) {
  for (const uint32_t id : stopped_servers) {
    if (find_server(*snapshot.map, id) == nullptr) return make_error(ErrorCode::kNotFound, "there is no server {}", id);
  }
  const StatusIndex statuses = index_statuses(snapshot);
  std::string causes;
  size_t group_count = 0;
  for (const proto::ShardRecord* group : list_groups(*snapshot.map)) {
    const std::string outage = describe_outage(*group, statuses, stopped_servers);
    if (outage.empty() || ++group_count > kListedGroupCount) continue;
    causes += fmt::format("\n  {} {}", get_group_name(*group), outage);
  }
  if (group_count == 0) return {};
  return make_error(ErrorCode::kBusy, "stopping server {} is not safe for {} of the groups:{}",
                    fmt::join(stopped_servers, ", "), group_count, causes);
}

}  // namespace hlfs
