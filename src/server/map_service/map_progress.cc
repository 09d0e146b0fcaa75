#include "map_service/map_progress.h"

#include <algorithm>
#include <set>
#include <string_view>
#include <utility>

#include "cluster_map/map_changes.h"
#include "cluster_map/map_queries.h"
#include "cluster_map/placement.h"
#include "common/event_counter.h"
#include "map_service/precopy_plan.h"

namespace hlfs {
namespace {

// The number of map versions in which a server's downtime reaches the replacement timeout.
constexpr int kDowntimeStepCount = 16;
// ServerRecord.is_nearly_full is set below the first share of available space, and cleared at the second.
constexpr uint64_t kNearlyFullPercent = 10;
constexpr uint64_t kRelievedPercent = 15;

// Each function returns whether it has changed an input of plan_layout_and_replicas().

// Returns the status of a server that answers and has the committed map, or null.
const proto::ServerStatus* find_current_status(const proto::ClusterMap& map, const Observations& observations,
                                               uint32_t id) {
  const proto::ServerStatus* status = observations.statuses[id];
  return status != nullptr && status->map_version() + 1 == map.version() ? status : nullptr;
}

// All new shards enter one table together, so that no file moves twice. Only a shard with an unresponsive member is
// left out, and none is left out of the first table.
bool record_created_shards(proto::ClusterMap& map, const Observations& observations, const ClusterOptions& options) {
  const auto is_unresponsive = [&](uint32_t id) { return observations.downtimes[id] >= options.removal_timeout; };
  std::vector<proto::ShardRecord*> created_shards;
  for (proto::ShardRecord& shard : *map.mutable_shards()) {
    if (!shard.needs_bootstrap() || is_abandoned(shard)) continue;
    const LeaderView leader = find_leader(shard, observations.statuses);
    // A follower that still recovers would wait for the leader forever if that were lost now.
    const auto is_ready = [&](const proto::FollowerStatus& follower) {
      return follower.is_caught_up() || is_unresponsive(follower.server()) ||
             (observations.blocked_servers.contains(follower.server()) && !is_usable(map.servers(follower.server())));
    };
    if (has_committed_members(shard, leader) && std::ranges::all_of(leader.replica->followers(), is_ready)) {
      created_shards.push_back(&shard);
    } else if (map.tables().empty() || std::ranges::none_of(list_voters(shard), is_unresponsive)) {
      return false;
    }
  }
  for (proto::ShardRecord* shard : created_shards) shard->set_needs_bootstrap(false);
  if (!created_shards.empty()) activate_joined_servers(map);
  return !created_shards.empty();
}

bool record_drained_shards(proto::ClusterMap& map, const Observations& observations) {
  bool has_changed = false;
  for (proto::ShardRecord& shard : *map.mutable_shards()) {
    if (!is_draining(shard)) continue;
    const LeaderView leader = find_leader(shard, observations.statuses);
    if (!has_finished_layout_work(map, leader) || leader.report->state().file_count() != 0) continue;
    // The replicas of a drained shard move without a check of the space.
    if (leader.report->state().precopied_bytes() != 0) continue;
    count_event<"cluster.shard_drained">();
    shard.set_is_drained(true);
    has_changed = true;
  }
  return has_changed;
}

bool record_finished_layout_work(proto::ClusterMap& map, const Observations& observations) {
  int oldest_used_epoch = map.tables_size();
  if (!holds_for_all_shards(map, observations.statuses, has_finished_layout_work)) {
    // Changes can follow each other so closely that the shards are never idle together.
    if (!is_table_space_scarce(map)) return false;
    for (const proto::ShardRecord& shard : map.shards()) {
      if (shard.needs_bootstrap()) continue;
      const proto::ShardReport* report = find_leader(shard, observations.statuses).report;
      if (report == nullptr) return false;
      oldest_used_epoch = std::min(oldest_used_epoch, static_cast<int>(report->oldest_used_epoch()));
    }
  }
  return drop_unused_tables(map, oldest_used_epoch);
}

Duration get_replacement_timeout(const proto::ClusterMap& map, const ClusterOptions& options) {
  return map.replacement_timeout_ms() == 0 ? options.replacement_timeout
                                           : std::chrono::milliseconds(map.replacement_timeout_ms());
}

// Returns the downtime that counts against the replacement timeout.
Duration get_counted_downtime(const Observations& observations, uint32_t id) {
  const auto correction = observations.downtime_corrections.find(id);
  return observations.downtimes[id] + (correction == observations.downtime_corrections.end() ? 0s : correction->second);
}

void record_downtimes(proto::ClusterMap& map, const Observations& observations, const ClusterOptions& options) {
  const Duration step =
      std::max<Duration>(get_replacement_timeout(map, options) / kDowntimeStepCount, 2 * options.poll_interval);
  for (proto::ServerRecord& server : *map.mutable_servers()) {
    const bool was_polled = observations.statuses[server.id()] != nullptr || observations.downtimes[server.id()] > 0s;
    if (!is_usable(server) || server.is_in_maintenance()) {
      server.clear_downtime_ms();
    } else if (was_polled) {
      server.set_downtime_ms(get_counted_downtime(observations, server.id()) / step * step / 1ms);
    }
  }
}

bool record_failed_servers(proto::ClusterMap& map, const Observations& observations, const ClusterOptions& options) {
  const Duration replacement_timeout = get_replacement_timeout(map, options);
  const bool may_replace = !is_replacement_suspended(map, observations);
  bool has_changed = false;
  for (proto::ServerRecord& server : *map.mutable_servers()) {
    if (is_removed(server) || server.is_failed() || server.is_in_maintenance()) continue;
    const Duration downtime =
        is_usable(server) ? get_counted_downtime(observations, server.id()) : observations.downtimes[server.id()];
    if (is_usable(server) ? !may_replace || downtime < replacement_timeout : downtime < options.removal_timeout)
      continue;
    count_event<"cluster.server_failed">();
    server.set_is_failed(true);
    has_changed = true;
  }
  return has_changed;
}

bool record_returned_servers(proto::ClusterMap& map, const Observations& observations) {
  bool has_changed = false;
  for (proto::ServerRecord& server : *map.mutable_servers()) {
    const proto::ServerStatus* status = find_current_status(map, observations, server.id());
    if (!server.is_failed() || status == nullptr || status->has_no_blob_disk()) continue;
    count_event<"cluster.failed_server_returned">();
    server.set_is_failed(false);
    has_changed = true;
  }
  return has_changed;
}

bool record_capacities(proto::ClusterMap& map, const Observations& observations) {
  bool has_changed = false;
  for (proto::ServerRecord& server : *map.mutable_servers()) {
    const proto::ServerStatus* status = find_current_status(map, observations, server.id());
    if (status == nullptr || !is_weight_outdated(server, *status)) continue;
    count_event<"cluster.capacity_changed">();
    server.set_weight(convert_capacity_to_weight(status->capacity_bytes()));
    has_changed = true;
  }
  return has_changed;
}

// A server accepts the current map only if its disk is mounted (cluster_map/data_location.h).
void record_locations(proto::ClusterMap& map, const Observations& observations) {
  for (proto::ServerRecord& server : *map.mutable_servers()) {
    const proto::ServerStatus* status = find_current_status(map, observations, server.id());
    if (status != nullptr && status->has_location()) *server.mutable_location() = status->location();
  }
}

// A change of the shard count needs the limits of the servers that are down too.
void record_descriptor_limits(proto::ClusterMap& map, const Observations& observations) {
  for (proto::ServerRecord& server : *map.mutable_servers()) {
    const proto::ServerStatus* status = observations.statuses[server.id()];
    if (status != nullptr && status->has_descriptor_limit()) server.set_descriptor_limit(status->descriptor_limit());
  }
}

bool are_files_moving(const proto::ClusterMap& map, const Observations& observations) {
  return map.tables_size() > 1 && std::ranges::any_of(map.shards(), [&](const proto::ShardRecord& shard) {
           const proto::ShardReport* report = find_leader(shard, observations.statuses).report;
           if (report == nullptr) return false;
           return (report->has_outdated_directories() && !report->has_only_postponed_handoffs()) ||
                  report->state().layout_misplaced_count() > 0 ||
                  std::cmp_less(report->state().adopted_epoch(), map.tables_size());
         });
}

// Only while moves may still free its space, so that no handoff waits for a server forever.
void record_nearly_full_servers(proto::ClusterMap& map, const Observations& observations) {
  const bool may_get_space = are_files_moving(map, observations);
  for (proto::ServerRecord& server : *map.mutable_servers()) {
    const proto::ServerStatus* status = observations.statuses[server.id()];
    if (!may_get_space) server.clear_is_nearly_full();
    if (!may_get_space || status == nullptr) continue;
    const uint64_t limit_bytes =
        status->capacity_bytes() / 100 * (server.is_nearly_full() ? kRelievedPercent : kNearlyFullPercent);
    server.set_is_nearly_full(status->is_full() || status->available_bytes() < limit_bytes);
  }
}

bool record_finished_moves(proto::ClusterMap& map, const Observations& observations) {
  bool has_changed = false;
  for (proto::ShardRecord* group : list_mutable_groups(map)) {
    if (!group->is_moving()) continue;
    const LeaderView leader = find_leader(*group, observations.statuses);
    if (!has_reached_placement(*group, leader) || leader.server->map_version() + 1 != map.version()) continue;
    count_event<"cluster.replica_move_finished">();
    group->set_is_moving(false);
    group->clear_leaving_members();
    group->set_settled_version(group->placement_version());
    group->set_settled_index(std::max(group->settled_index(), leader.replica->last_index()));
    has_changed = true;
  }
  return has_changed;
}

// The report of a deposed leader can end a move too early. A former member then has entries beyond settled_index and
// keeps its replica, so the move is repeated.
void reopen_unfinished_moves(proto::ClusterMap& map, const Observations& observations) {
  for (const proto::ServerRecord& server : map.servers()) {
    const proto::ServerStatus* status = find_current_status(map, observations, server.id());
    if (status == nullptr) continue;
    for (const proto::ReplicaStatus& replica : status->replicas()) {
      if (replica.shard() != kMapShard && std::cmp_greater_equal(replica.shard(), map.shards_size())) continue;
      proto::ShardRecord& group =
          replica.shard() == kMapShard ? *map.mutable_map_group() : *map.mutable_shards(replica.shard());
      if (group.is_moving() || has_voter(group, server.id()) || is_replica_obsolete(group, replica)) continue;
      group.set_is_moving(true);
      group.add_leaving_members(server.id());
    }
  }
}

// An earlier version could plan such a placement, which no server applies.
bool has_duplicate_member(const proto::ShardRecord& group) {
  return std::ranges::any_of(group.members(), [&](uint32_t id) { return std::ranges::count(group.members(), id) > 1; });
}

// The planner accepts two replicas in one domain while the servers of the other domains lack space.
bool has_avoidable_domain_conflict(const proto::ClusterMap& map) {
  std::set<std::string_view> usable_domains;
  for (const proto::ServerRecord& server : map.servers()) {
    if (is_usable(server)) usable_domains.insert(server.failure_domain());
  }
  // The end of a move starts the planner anyway.
  if (usable_domains.size() < kReplicaCount || std::ranges::any_of(map.shards(), &proto::ShardRecord::is_moving)) {
    return false;
  }
  return std::ranges::any_of(map.shards(), [&map](const proto::ShardRecord& shard) {
    std::set<std::string_view> domains;
    for (const uint32_t id : shard.members()) domains.insert(map.servers(id).failure_domain());
    return shard.table_weight() != 0 && std::ssize(domains) < shard.members_size();
  });
}

// The operator may stop a removed server, so it first repairs the damaged copies that it finds on its successors. It
// begins with that once it has the map in which the move has finished.
bool is_removing_blobs(const proto::ClusterMap& map, const Observations& observations, uint32_t id,
                       bool has_finished_move) {
  const proto::ServerStatus* status = observations.statuses[id];
  if (status == nullptr) return false;
  const bool lacks_map = has_finished_move || find_current_status(map, observations, id) == nullptr;
  return std::ranges::any_of(status->replicas(), [lacks_map](const proto::ReplicaStatus& replica) {
    return replica.is_closed() ? replica.is_removing_blobs() : lacks_map;
  });
}

void record_removed_servers(proto::ClusterMap& map, const Observations& observations, bool has_finished_move) {
  for (proto::ServerRecord& server : *map.mutable_servers()) {
    if (server.membership() != proto::MEMBERSHIP_REMOVING) continue;
    const bool has_files = std::ranges::any_of(map.shards(), [&](const proto::ShardRecord& shard) {
      return get_shard_server(shard) == server.id() && !shard.is_drained();
    });
    if (has_files) continue;
    const bool has_replica = std::ranges::any_of(list_groups(map), [&](const proto::ShardRecord* group) {
      return has_voter(*group, server.id()) || contains_id(group->leaving_members(), server.id());
    });
    if (has_replica || is_removing_blobs(map, observations, server.id(), has_finished_move)) continue;
    count_event<"cluster.server_removed">();
    server.set_membership(proto::MEMBERSHIP_REMOVED);
  }
}

}  // namespace

bool is_bootstrap_blocked(const proto::ClusterMap& map, uint32_t id, const proto::ServerStatus& status) {
  // Without a leader, blocked_reason can also describe a wait for other servers.
  const auto is_blocked = [](const proto::ReplicaStatus& replica) {
    return replica.has_leader() && !replica.blocked_reason().empty();
  };
  // An active server may only be slow to open its new replicas. One that is being removed has left its other groups.
  const proto::Membership membership = map.servers(id).membership();
  const bool has_disk_fault = status.is_full() || std::ranges::any_of(status.replicas(), is_blocked);
  if (membership != proto::MEMBERSHIP_REMOVING && (membership != proto::MEMBERSHIP_ACTIVE || !has_disk_fault))
    return false;
  return std::ranges::any_of(map.shards(), [&](const proto::ShardRecord& shard) {
    if (!shard.needs_bootstrap() || !has_voter(shard, id)) return false;
    const proto::ReplicaStatus* replica = find_replica(&status, shard.id());
    return replica == nullptr || replica->is_closed() || is_blocked(*replica);
  });
}

bool is_replacement_suspended(const proto::ClusterMap& map, const Observations& observations) {
  const auto is_down = [&](const auto& server) {
    return is_usable(server) && observations.downtimes[server.id()] > 0s;
  };
  return !allows_replacement(map, std::ranges::count_if(map.servers(), is_down));
}

void advance_map(proto::ClusterMap& map, const Observations& observations, const ClusterOptions& options) {
  map.mutable_map_group()->set_needs_bootstrap(false);
  const bool has_finished_move = record_finished_moves(map, observations);
  bool needs_planning = has_finished_move;
  needs_planning |= record_drained_shards(map, observations);
  needs_planning |= record_finished_layout_work(map, observations);
  if (record_created_shards(map, observations, options)) {
    needs_planning = true;
    if (!map.tables().empty()) plan_precopy(map, observations.statuses, options);
  }
  advance_precopy(map, observations.statuses);
  if (map.tables().empty() && !needs_planning) return;
  needs_planning |= record_returned_servers(map, observations);
  needs_planning |= record_failed_servers(map, observations, options);
  needs_planning |= replace_uncreatable_shards(map, observations.blocked_servers);
  needs_planning |= record_capacities(map, observations);
  needs_planning |= unify_failure_domains(map);
  needs_planning |= std::ranges::any_of(map.shards(), &proto::ShardRecord::lacks_space);
  needs_planning |= std::ranges::any_of(map.shards(), has_duplicate_member);
  needs_planning |= has_avoidable_domain_conflict(map);
  for (const proto::ShardRecord& shard : map.shards()) {
    for (const uint32_t id : shard.members()) needs_planning |= is_full_destination(shard, id, observations.statuses);
    const uint32_t owner = get_shard_server(shard);
    needs_planning |= !is_abandoned(shard) && is_usable(map.servers(owner)) && !contains_id(shard.members(), owner);
  }
  if (needs_planning) plan_layout_and_replicas(map, observations.statuses, observations.blocked_servers);
  record_locations(map, observations);
  record_descriptor_limits(map, observations);
  record_nearly_full_servers(map, observations);
  record_downtimes(map, observations, options);
  reopen_unfinished_moves(map, observations);
  record_removed_servers(map, observations, has_finished_move);
}

}  // namespace hlfs
