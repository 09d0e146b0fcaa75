#include "cluster_map/map_changes.h"

#include <algorithm>
#include <functional>
#include <utility>
#include <vector>

#include "cluster_map/map_queries.h"
#include "cluster_map/placement.h"
#include "common/check.h"
#include "layout/layout_table.h"

namespace hlfs {
namespace {

constexpr auto kInvalid = ErrorCode::kInvalidArgument;
constexpr uint64_t kMaximumWeight = uint64_t{1} << 32;
constexpr size_t kMaximumNameBytes = 300;
constexpr uint64_t kMinimumDescriptorCount = 256;
// The replicas of one shard per server start with about 25, and clients may take half of the limit.
constexpr uint64_t kDescriptorsPerShard = 64;
// Half of the limit for the whole map, which is one log entry. A table has less than 1 MiB.
constexpr size_t kMaximumTableBytes = 4 << 20;
// Other changes leave space for the tables of failed servers, and of joins that a blocked rebalance may need.
constexpr size_t kMaximumOperatorTableBytes = 3 << 20;
constexpr size_t kScarceTableBytes = 256 << 10;

size_t count_table_bytes(const proto::ClusterMap& map) {
  size_t byte_count = 0;
  for (const proto::LayoutTable& table : map.tables()) byte_count += table.ByteSizeLong();
  return byte_count;
}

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
  if (const proto::ServerRecord* member = find_server_by_address(map, server.address())) {
    if (member->membership() != proto::MEMBERSHIP_REMOVING) return {};
    return make_error(
        ErrorCode::kBusy,
        "{} is server {}, which is being removed; after `hlfs rebalance wait`, empty its data directory and join it",
        server.address(), member->id());
  }
  HLFS_TRY(validate_server(server));
  server.set_id(map.servers_size());
  server.set_membership(proto::MEMBERSHIP_JOINING);
  server.set_is_failed(false);
  *map.add_servers() = std::move(server);
  return {};
}

// A server whose limit is too low would refuse its next start, or exit.
Status check_descriptor_limit(const proto::ServerRecord& server, const StatusIndex& statuses, uint32_t shard_count) {
  const proto::ServerStatus* status = server.id() < statuses.size() ? statuses[server.id()] : nullptr;
  const bool is_reported = status != nullptr && status->has_descriptor_limit();
  if (is_removed(server) || (!is_reported && !server.has_descriptor_limit())) return {};
  const uint64_t limit = is_reported ? status->descriptor_limit() : server.descriptor_limit();
  if (const Status result = check_descriptor_count(limit, shard_count); !result)
    return make_error(kInvalid, "server {}: {}", server.id(), result.error().message);
  return {};
}

Status check_descriptor_limits(const proto::ClusterMap& map, const StatusIndex& statuses) {
  // The usable servers share the replicas of the other servers' shards.
  const size_t server_count = std::max<size_t>(count_usable_servers(map), 1);
  const size_t hosted_count =
      (std::ranges::count_if(map.shards(), std::not_fn(is_abandoned)) + server_count - 1) / server_count;
  for (const proto::ServerRecord& server : map.servers()) {
    HLFS_TRY(check_descriptor_limit(server, statuses, is_usable(server) ? hosted_count : get_shards_per_server(map)));
  }
  return {};
}

// Indexed by server id.
std::vector<size_t> count_replicas(const proto::ClusterMap& map) {
  std::vector<size_t> replica_counts(map.servers_size());
  for (const proto::ShardRecord& shard : map.shards()) {
    for (const uint32_t id : list_voters(shard)) ++replica_counts.at(id);
  }
  return replica_counts;
}

// Returns the highest replica count of each server in `map` and in the plans that follow it without a check, once the
// servers `returning_ids` have ended their maintenance.
std::vector<size_t> predict_replica_counts(proto::ClusterMap map, const std::vector<int>& returning_ids = {}) {
  for (const int id : returning_ids) map.mutable_servers(id)->set_is_in_maintenance(false);
  std::vector<size_t> counts = count_replicas(map);
  const auto plan_and_count = [&] {
    place_replicas(map, {});
    const auto get_maximum = [](size_t left, size_t right) { return std::max(left, right); };
    std::ranges::transform(counts, count_replicas(map), counts.begin(), get_maximum);
  };
  // Moves wait for space, or for a status that reports it. Only some of them set lacks_space: the planner also keeps a
  // member, or selects one in another member's domain.
  plan_and_count();
  if (std::ranges::none_of(map.servers(), &proto::ServerRecord::is_failed)) return counts;
  // Moves for balance wait until no failed server is a leaving member.
  map.mutable_map_group()->clear_leaving_members();
  for (proto::ShardRecord& shard : *map.mutable_shards()) shard.clear_leaving_members();
  plan_and_count();
  return counts;
}

// Failure domains and weights can give a server far more than an equal share of the replicas.
Status check_added_replicas(const proto::ClusterMap& map, const StatusIndex& statuses,
                            const std::vector<size_t>& previous_counts) {
  const auto check_count = [&](int id, size_t replica_count) {
    if (replica_count <= previous_counts[id]) return Status();
    return check_descriptor_limit(map.servers(id), statuses, replica_count / kReplicaCount);
  };
  const std::vector<size_t> counts = statuses.empty() ? count_replicas(map) : predict_replica_counts(map);
  std::vector<int> maintenance_ids;
  for (int id = 0; id < map.servers_size(); ++id) {
    HLFS_TRY(check_count(id, counts[id]));
    if (map.servers(id).is_in_maintenance()) maintenance_ids.push_back(id);
  }
  if (maintenance_ids.empty()) return {};
  const std::vector<size_t> later_counts = predict_replica_counts(map, maintenance_ids);
  for (int id = 0; id < map.servers_size(); ++id) HLFS_TRY(check_count(id, later_counts[id]));
  // The first server to end its maintenance can get the postponed replicas of all. This bound spares most plans.
  size_t postponed_count = 0;
  for (const int id : maintenance_ids) postponed_count += later_counts[id] - std::min(later_counts[id], counts[id]);
  for (const int id : maintenance_ids) {
    if (check_count(id, counts[id] + postponed_count)) continue;
    HLFS_TRY(check_count(id, predict_replica_counts(map, {id})[id]));
  }
  return {};
}

// With a multiple, names move only to the new shards.
Status set_shards_per_server(proto::ClusterMap& map, uint32_t shard_count) {
  HLFS_TRY(check_shards_per_server(shard_count));
  if (shard_count % get_shards_per_server(map) != 0) {
    return make_error(kInvalid, "{} shards per server is not a multiple of the present {}", shard_count,
                      get_shards_per_server(map));
  }
  map.set_shards_per_server(shard_count);
  return {};
}

Status set_voter_count(proto::ClusterMap& map, uint32_t voter_count) {
  HLFS_TRY(check_voter_count(voter_count));
  map.set_voter_count(voter_count);
  return {};
}

Status add_missing_shards(proto::ClusterMap& map) {
  const std::vector<std::vector<ShardId>> shards = list_shards_by_server(map);
  for (const proto::ServerRecord& server : map.servers()) {
    if (server.membership() == proto::MEMBERSHIP_REMOVING || is_removed(server)) continue;
    for (size_t ordinal = shards[server.id()].size(); ordinal < get_shards_per_server(map); ++ordinal) {
      const uint32_t id = map.shards_size();
      if (id >= kMapShard) {
        return make_error(kInvalid, "{} servers with {} shards each exceed the limit of {} shards", map.servers_size(),
                          get_shards_per_server(map), kMapShard);
      }
      proto::ShardRecord& shard = *map.add_shards();
      shard.set_id(id);
      shard.set_server(server.id());
      shard.set_needs_bootstrap(true);
    }
  }
  return {};
}

Status add_servers(proto::ClusterMap& map, const proto::ServerList& servers) {
  for (const proto::ServerRecord& server : servers.servers()) HLFS_TRY(add_server(map, server));
  return add_missing_shards(map);
}

bool are_shards_created(const proto::ClusterMap& map, const std::vector<ShardId>& shards) {
  return std::ranges::none_of(shards, [&](ShardId shard) { return map.shards(shard).needs_bootstrap(); });
}

// Whether the removal of `server` only undoes a join to a cluster that never had servers for all replicas.
bool cancels_first_growth(const proto::ClusterMap& map, const proto::ServerRecord& server) {
  const auto has_joined = [&](const std::vector<ShardId>& shards) {
    return !shards.empty() && are_shards_created(map, shards);
  };
  return server.membership() == proto::MEMBERSHIP_JOINING &&
         std::cmp_less(std::ranges::count_if(list_shards_by_server(map), has_joined), kReplicaCount);
}

Status remove_server(proto::ClusterMap& map, uint32_t id) {
  HLFS_TRY_ASSIGN(proto::ServerRecord * server, get_server(map, id));
  if (is_removed(*server)) return {};
  if (is_usable(*server) && count_usable_servers(map) <= kReplicaCount && !cancels_first_growth(map, *server)) {
    return make_error(kInvalid, "removing server {} would leave fewer than {} servers for the replicas; add one first",
                      id, kReplicaCount);
  }
  server->set_membership(proto::MEMBERSHIP_REMOVING);
  server->set_is_in_maintenance(false);
  return {};
}

Status mark_server_lost(proto::ClusterMap& map, uint32_t id) {
  HLFS_TRY_ASSIGN(proto::ServerRecord * server, get_server(map, id));
  server->set_is_failed(true);
  server->set_is_in_maintenance(false);
  if (count_usable_servers(map) == 0) return make_error(kInvalid, "server {} is the last usable server", id);
  return {};
}

Status change_server(proto::ClusterMap& map, const proto::ServerChange& change, const StatusIndex& statuses) {
  HLFS_TRY_ASSIGN(proto::ServerRecord * server, get_server(map, change.server_id()));
  if (is_removed(*server)) return make_error(kInvalid, "server {} was removed", server->id());
  if (change.has_failure_domain()) server->set_failure_domain(change.failure_domain());
  if (change.has_weight()) server->set_is_weight_fixed(change.weight() != 0);
  if (change.weight() != 0) {
    server->set_weight(change.weight());
  } else if (change.has_weight() && server->id() < statuses.size() && statuses[server->id()] != nullptr) {
    server->set_weight(convert_capacity_to_weight(statuses[server->id()]->capacity_bytes()));
  }
  return validate_server(*server);
}

Status change_maintenance(proto::ClusterMap& map, const proto::MaintenanceChange& change) {
  for (const uint32_t id : change.servers()) {
    HLFS_TRY_ASSIGN(proto::ServerRecord * server, get_server(map, id));
    if (change.is_in_maintenance() && !is_usable(*server)) {
      return make_error(kInvalid, "server {} has failed or was removed, so its replacement has begun", id);
    }
    server->set_is_in_maintenance(change.is_in_maintenance());
  }
  return {};
}

Status set_awaits_rebuild(proto::ClusterMap& map, uint32_t shard, bool awaits_rebuild) {
  if (shard >= static_cast<uint32_t>(map.shards_size()))
    return make_error(ErrorCode::kNotFound, "there is no shard {}", shard);
  proto::ShardRecord& record = *map.mutable_shards(static_cast<int>(shard));
  if (awaits_rebuild && !record.awaits_rebuild()) {
    map.set_recovery_count(map.recovery_count() + 1);
    // The remaining logs may end within the last move, and no restart ends by a configuration of that time.
    for (proto::ShardRecord* group : {&record, map.mutable_map_group()}) group->set_placement_version(map.version());
  }
  record.set_awaits_rebuild(awaits_rebuild);
  if (!awaits_rebuild) record.clear_keeps_older_copies();
  return {};
}

// The tables in between count as dropped.
void raise_epoch(proto::ClusterMap& map, uint32_t epoch) {
  if (map.tables().empty() || std::cmp_greater_equal(map.tables_size(), epoch)) return;
  if (map.has_planned_table()) publish_planned_table(map);
  proto::LayoutTable table = *map.tables().rbegin();
  while (std::cmp_less(map.tables_size(), epoch)) map.add_tables();
  table.set_epoch(epoch);
  *map.mutable_tables()->rbegin() = std::move(table);
}

}  // namespace

void publish_planned_table(proto::ClusterMap& map) {
  map.add_tables()->Swap(map.mutable_planned_table());
  map.clear_planned_table();
  HLFS_CHECK(std::cmp_equal(map.tables().rbegin()->epoch(), map.tables_size()), "{} tables", map.tables_size());
}

void update_layout_table(proto::ClusterMap& map) {
  const std::vector<std::vector<ShardId>> shards = list_shards_by_server(map);
  const auto& previous = map.tables().empty() ? proto::LayoutTable::default_instance() : *map.tables().rbegin();
  ServerWeights weights;
  uint32_t shard_count = get_shards_per_server(map);
  for (const proto::ServerRecord& server : map.servers()) {
    if (server.membership() != proto::MEMBERSHIP_ACTIVE) continue;
    if (is_usable(server)) weights[ServerId{server.id()}] = server.weight();
    // Further shards enter one table together. A failed server needs them too, because it may return.
    if (!are_shards_created(map, shards[server.id()])) shard_count = get_shards_per_server(previous);
  }
  std::vector<uint32_t> table_shards(shards.size() * shard_count, kMapShard);
  std::vector<uint64_t> shard_weights(map.shards_size());
  for (const auto& [server, weight] : weights) {
    for (uint32_t ordinal = 0; ordinal < shard_count; ++ordinal) {
      const ShardId shard = shards[server].at(ordinal);
      HLFS_CHECK(!map.shards(shard).needs_bootstrap(), "shard {} of server {} does not exist yet", shard, server);
      table_shards[server * shard_count + ordinal] = shard;
      shard_weights[shard] = weight;
    }
  }
  if (weights.empty() || std::ranges::equal(map.shards(), shard_weights, {}, &proto::ShardRecord::table_weight)) return;
  if (count_table_bytes(map) > kMaximumTableBytes) return;
  for (proto::ShardRecord& shard : *map.mutable_shards()) {
    shard.set_table_weight(shard_weights[shard.id()]);
    if (shard.table_weight() != 0) shard.set_is_drained(false);
  }
  // A table that is derived from the planned one assigns most precopied files to the same servers.
  proto::LayoutTable table = create_next_table(map.has_planned_table() ? map.planned_table() : previous, weights);
  if (map.has_planned_table()) publish_planned_table(map);
  table.set_shards_per_server(shard_count);
  table.mutable_shards()->Assign(table_shards.begin(), table_shards.end());
  *map.add_tables() = std::move(table);
}

bool is_table_space_scarce(const proto::ClusterMap& map) { return count_table_bytes(map) > kScarceTableBytes; }

// The shards' reports are not simultaneous, so a directory that moves meanwhile can still have an older epoch. Its
// update and its grants need only the newest table. The first table shows whether the cluster began with one server.
bool drop_unused_tables(proto::ClusterMap& map, int oldest_used_epoch) {
  bool has_changed = false;
  for (int index = 1; index < oldest_used_epoch - 2; ++index) {
    has_changed |= !map.tables(index).run_owners().empty();
    map.mutable_tables(index)->Clear();
  }
  return has_changed;
}

uint64_t convert_capacity_to_weight(uint64_t capacity_bytes) {
  return std::clamp<uint64_t>(capacity_bytes >> 30, 1, kMaximumWeight);
}

bool is_weight_outdated(const proto::ServerRecord& server, const proto::ServerStatus& status) {
  const uint64_t weight = convert_capacity_to_weight(status.capacity_bytes());
  return !server.is_weight_fixed() &&
         10 * (std::max(weight, server.weight()) - std::min(weight, server.weight())) > server.weight();
}

Status check_shards_per_server(uint32_t shard_count) {
  if (shard_count >= 1 && shard_count <= kMaximumShardsPerServer) return {};
  return make_error(kInvalid, "{} shards per server is not between 1 and {}", shard_count, kMaximumShardsPerServer);
}

uint32_t count_shard_equivalents(const proto::ClusterMap& map, std::optional<ServerId> id) {
  const size_t equal_share = get_shards_per_server(map) * list_voters(map.map_group()).size();
  const auto is_hosted = [id](const proto::ShardRecord& shard) { return id && has_voter(shard, *id); };
  const size_t replica_count = std::min<size_t>(std::ranges::count_if(map.shards(), is_hosted), equal_share);
  return std::max<uint32_t>(get_shards_per_server(map), replica_count / kReplicaCount);
}

uint64_t compute_replica_limit(uint64_t descriptor_limit) {
  return descriptor_limit * kReplicaCount * 3 / (2 * kDescriptorsPerShard);
}

Status check_descriptor_count(uint64_t descriptor_limit, uint32_t shard_count) {
  const uint64_t required_count = std::max(kMinimumDescriptorCount, kDescriptorsPerShard * shard_count);
  if (descriptor_limit >= required_count) return {};
  return make_error(
      kInvalid, "the server's limit of open files is {}, but it needs at least {}; raise LimitNOFILE or `ulimit -Hn`",
      descriptor_limit, required_count);
}

Status require_shards_per_server(const proto::ClusterMap& map, std::optional<uint32_t> shard_count) {
  if (!shard_count || shard_count == get_shards_per_server(map)) return {};
  return make_error(ErrorCode::kExists, "the cluster has {} shards per server, not {}; see `hlfs cluster set`",
                    get_shards_per_server(map), *shard_count);
}

Status check_voter_count(uint32_t voter_count) {
  if (voter_count == kReplicaCount || voter_count == kDefaultVoterCount) return {};
  return make_error(kInvalid, "the number of voters must be {} or {}, not {}", kReplicaCount, kDefaultVoterCount,
                    voter_count);
}

Status require_voter_count(const proto::ClusterMap& map, std::optional<uint32_t> voter_count) {
  if (!voter_count || voter_count == get_voter_count(map)) return {};
  return make_error(ErrorCode::kExists, "the cluster has {} voters per shard, not {}; see `hlfs cluster set`",
                    get_voter_count(map), *voter_count);
}

Result<proto::ClusterMap> create_initial_map(const proto::ServerList& servers, uint32_t shards_per_server,
                                             uint32_t voter_count) {
  if (servers.servers().empty()) return make_error(kInvalid, "a cluster needs at least one server");
  proto::ClusterMap map;
  map.set_version(1);
  map.mutable_map_group()->set_id(kMapShard);
  map.mutable_map_group()->set_needs_bootstrap(true);
  HLFS_TRY(set_shards_per_server(map, shards_per_server));
  HLFS_TRY(set_voter_count(map, voter_count));
  HLFS_TRY(add_servers(map, servers));
  place_replicas(map, {});
  HLFS_TRY(check_added_replicas(map, {}, std::vector<size_t>(map.servers_size())));
  return map;
}

Status check_initial_map(const proto::ClusterMap& map) {
  proto::ServerList servers;
  *servers.mutable_servers() = map.servers();
  HLFS_TRY_ASSIGN(const proto::ClusterMap expected_map,
                  create_initial_map(servers, get_shards_per_server(map), map.voter_count()));
  if (map.SerializeAsString() != expected_map.SerializeAsString()) {
    return make_error(kInvalid, "the initial map differs from the one that this server computes; use one hlfs version");
  }
  return {};
}

Status apply_change(proto::ClusterMap& map, const proto::ChangeClusterRequest& request, const StatusIndex& statuses) {
  if (map.tables().empty()) return make_error(ErrorCode::kOverloaded, "the creation of the cluster has not finished");
  const bool needs_table = request.has_shards_per_server() || request.has_added() ||
                           !request.removed_servers().empty() || request.server_change().has_weight();
  const size_t byte_limit = request.has_added() ? kMaximumTableBytes : kMaximumOperatorTableBytes;
  if (needs_table && count_table_bytes(map) > byte_limit) {
    return make_error(ErrorCode::kBusy,
                      "the layout tables of unfinished rebalances have {} bytes, and the limit is {}; run `hlfs "
                      "rebalance wait` first",
                      count_table_bytes(map), byte_limit);
  }
  if (request.has_shards_per_server()) HLFS_TRY(set_shards_per_server(map, request.shards_per_server()));
  if (request.has_voter_count()) HLFS_TRY(set_voter_count(map, request.voter_count()));
  HLFS_TRY(add_servers(map, request.added()));
  const size_t usable_count = count_usable_servers(map);
  for (const uint32_t id : request.removed_servers()) HLFS_TRY(remove_server(map, id));
  if (request.has_shards_per_server() || count_usable_servers(map) < usable_count) {
    HLFS_TRY(check_descriptor_limits(map, statuses));
  }
  for (const uint32_t id : request.lost_servers()) HLFS_TRY(mark_server_lost(map, id));
  for (const uint32_t id : request.shards_to_rebuild()) HLFS_TRY(set_awaits_rebuild(map, id, true));
  for (const uint32_t id : request.rebuilt_shards()) HLFS_TRY(set_awaits_rebuild(map, id, false));
  raise_epoch(map, request.minimum_epoch());
  map.set_recovery_count(std::max(map.recovery_count(), request.minimum_recovery_count()));
  if (request.has_server_change()) HLFS_TRY(change_server(map, request.server_change(), statuses));
  HLFS_TRY(change_maintenance(map, request.maintenance_change()));
  if (request.has_is_paused()) map.mutable_rebalance()->set_is_paused(request.is_paused());
  if (request.has_bytes_per_second()) map.mutable_rebalance()->set_bytes_per_second(request.bytes_per_second());
  if (request.has_replacement_timeout_ms()) map.set_replacement_timeout_ms(request.replacement_timeout_ms());
  const std::vector<size_t> previous_counts = count_replicas(map);
  plan_layout_and_replicas(map, statuses);
  if (needs_table || request.has_server_change() || request.has_voter_count())
    HLFS_TRY(check_added_replicas(map, statuses, previous_counts));
  return {};
}

// A member may have stored the first entry, so other members need another shard id.
bool replace_uncreatable_shards(proto::ClusterMap& map, const std::set<uint32_t>& blocked_ids) {
  // The creation skips a blocked server that is being removed, whose replicas are rebuilt anyway.
  const auto is_blocked = [&](uint32_t id) { return blocked_ids.contains(id) && is_usable(map.servers(id)); };
  const bool has_other_hosts =
      count_usable_servers(map) - std::ranges::count_if(blocked_ids, is_blocked) >= kReplicaCount;
  const auto is_failed = [&map](int id) { return map.servers(id).is_failed(); };
  const auto has_majority = [&](const auto& ids) {
    return 2 * std::ranges::count_if(ids, is_failed) < std::ssize(ids);
  };
  uint32_t abandoned_count = 0;
  for (proto::ShardRecord& shard : *map.mutable_shards()) {
    if (!shard.needs_bootstrap() || is_abandoned(shard) || map.shards_size() + abandoned_count >= kMapShard) continue;
    const bool can_avoid_block =
        has_other_hosts && !is_blocked(get_shard_server(shard)) && std::ranges::any_of(list_voters(shard), is_blocked);
    if (has_majority(shard.members()) && has_majority(list_voters(shard)) && !can_avoid_block) continue;
    shard.clear_members();
    shard.clear_metadata_members();
    shard.set_is_drained(true);
    shard.set_lacks_space(false);
    shard.set_settled_index(UINT64_MAX);
    ++abandoned_count;
  }
  return abandoned_count > 0 && add_missing_shards(map);
}

void activate_joined_servers(proto::ClusterMap& map) {
  const std::vector<std::vector<ShardId>> shards = list_shards_by_server(map);
  for (proto::ServerRecord& server : *map.mutable_servers()) {
    if (server.membership() == proto::MEMBERSHIP_JOINING && are_shards_created(map, shards[server.id()])) {
      server.set_membership(proto::MEMBERSHIP_ACTIVE);
    }
  }
}

void plan_layout_and_replicas(proto::ClusterMap& map, const StatusIndex& statuses,
                              const std::set<uint32_t>& blocked_ids) {
  update_layout_table(map);
  place_replicas(map, statuses, blocked_ids);
}

}  // namespace hlfs
