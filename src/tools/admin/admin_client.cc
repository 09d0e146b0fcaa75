#include "admin/admin_client.h"

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <map>

#include "admin/cluster_restore.h"
#include "admin/longest_log.h"
#include "admin/rebalance_completion.h"
#include "cluster_map/data_location.h"
#include "cluster_map/map_changes.h"
#include "cluster_map/map_queries.h"
#include "cluster_map/methods.h"
#include "routing/map_identity.h"

namespace hlfs {
namespace {

constexpr Duration kMapTimeout = 5s;
constexpr Duration kQueryTimeout = 2s;
// Above DiskSetOptions::probe_timeout, after which the server reports a hung disk.
constexpr Duration kProbeTimeout = 15s;
// For an empty server to get its id, open its replicas and probe their peers.
constexpr Duration kEmptyServerTimeout = 15s;

Backoff create_backoff(Runtime& runtime) { return {runtime, 10ms, 200ms}; }

proto::ServerList make_server_records(const std::vector<ServerSpecification>& servers,
                                      const std::vector<proto::ServerStatus>& statuses) {
  proto::ServerList records;
  for (size_t index = 0; index < servers.size(); ++index) {
    const ServerSpecification& server = servers[index];
    const proto::ServerStatus& status = statuses[index];
    const Address& address = status.advertised_address().empty() ? server.address : status.advertised_address();
    proto::ServerRecord& record = *records.add_servers();
    record.set_address(address);
    record.set_failure_domain(server.failure_domain.empty() ? address.substr(0, address.rfind(':'))
                                                            : server.failure_domain);
    record.set_is_weight_fixed(server.weight != 0);
    record.set_weight(server.weight != 0 ? server.weight : convert_capacity_to_weight(status.capacity_bytes()));
    if (status.has_descriptor_limit()) record.set_descriptor_limit(status.descriptor_limit());
    if (status.has_location()) *record.mutable_location() = status.location();
  }
  return records;
}

// Each server that `map` lacks must be able to store blobs under the id that it will get.
Status check_blob_directories(const proto::ClusterMap& map, const proto::ServerList& records,
                              const std::vector<proto::ServerStatus>& statuses) {
  uint32_t next_id = map.servers_size();
  for (int index = 0; index < records.servers_size(); ++index) {
    const Address& address = records.servers(index).address();
    if (find_server_by_address(map, address) != nullptr) continue;
    // A server without an id has written no identity, so an equal id is that of a server of an earlier cluster.
    const auto can_store_blobs = [&, id = next_id++](const proto::DiskStatus& disk) {
      return !disk.path().empty() && disk.failure().empty() &&
             (!disk.has_owner_server_id() || (statuses[index].has_server_id() && disk.owner_server_id() == id));
    };
    const auto& disks = statuses[index].disks();
    if (disks.size() <= 1 || std::ranges::any_of(disks, can_store_blobs)) continue;
    const std::string reason =
        disks[0].failure().empty()
            ? fmt::format("it belongs to server {}; empty it and restart the server", disks[0].owner_server_id())
            : disks[0].failure();
    return make_error(ErrorCode::kInvalidArgument, "{} has no available blob directory. {}: {}", address,
                      disks[0].path(), reason);
  }
  return {};
}

Status check_mounted_disks(const proto::ClusterMap& map, const std::vector<ServerSpecification>& servers,
                           proto::ServerList records) {
  for (int index = 0; index < records.servers_size(); ++index) {
    if (servers[index].allows_unmounted) records.mutable_servers(index)->clear_location();
  }
  return check_added_locations(map, records);
}

Status check_same_cluster(const proto::ClusterMap& map, const Address& address, const proto::ServerStatus& status) {
  if (may_be_same_history(get_map_identity(map), get_map_identity(status))) return {};
  if (has_abandoned(map, status.history_id())) {
    return make_error(ErrorCode::kExists, "{} has a data directory of a history that a restore has abandoned", address);
  }
  return make_error(ErrorCode::kExists, "{} has a data directory of another cluster", address);
}

// Whether a group waits for an operator because server `id` and others have lost their logs.
bool is_empty_voter(const ClusterSnapshot& snapshot, uint32_t id) {
  const StatusIndex statuses = index_statuses(snapshot);
  const auto needs_passive_leader = [&](const proto::ShardRecord* group) {
    return find_leader(*group, statuses).replica == nullptr &&
           contains_id(RemainingLogs(*group, statuses, {}).list_empty_voters_beside_passive_log(), id);
  };
  if (std::ranges::any_of(list_groups(*snapshot.map), needs_passive_leader)) return true;
  return std::ranges::any_of(snapshot.servers, [id](const Result<proto::ServerStatus>& status) {
    return status && std::ranges::any_of(status->replicas(), [id](const proto::ReplicaStatus& replica) {
             return contains_id(replica.empty_voters(), id);
           });
  });
}

bool is_server_starting(const ClusterSnapshot& snapshot, uint32_t id) {
  return id < snapshot.servers.size() && snapshot.servers[id] && snapshot.servers[id]->is_starting();
}

// A server that is up may have lost only some of its logs, or may have restarted with its disk during the command.
void add_intact_replicas(proto::ForceRecoveryRequest& request, const ClusterSnapshot& snapshot) {
  for (const uint32_t id : request.lost_servers()) {
    if (!snapshot.servers[id]) continue;
    for (const proto::ShardRecord* group : list_groups(*snapshot.map)) {
      const proto::ReplicaStatus* replica = find_replica(&*snapshot.servers[id], group->id());
      if (replica != nullptr ? !may_have_log(*replica) : !is_server_starting(snapshot, id)) continue;
      proto::ForceRecoveryRequest::Replica& intact_replica = *request.add_intact_replicas();
      intact_replica.set_server(id);
      intact_replica.set_shard(group->id());
    }
  }
}

// Makes `request` change nothing in the group.
void exempt_group(proto::ForceRecoveryRequest& request, uint32_t group) {
  for (const uint32_t id : request.lost_servers()) {
    proto::ForceRecoveryRequest::Replica& exempt_replica = *request.add_intact_replicas();
    exempt_replica.set_server(id);
    exempt_replica.set_shard(group);
  }
}

// A group waits until its longest log is a voter's. The groups in `unmarked_shards` must not elect a leader yet.
void add_promotions(proto::ForceRecoveryRequest& request, const ClusterSnapshot& snapshot,
                    const std::set<uint32_t>& unmarked_shards) {
  const StatusIndex statuses = index_statuses(snapshot);
  const std::vector<ServerId> lost_servers(request.lost_servers().begin(), request.lost_servers().end());
  for (const proto::ShardRecord* group : list_groups(*snapshot.map)) {
    if (unmarked_shards.contains(group->id()) || find_leader(*group, statuses).replica != nullptr) continue;
    const RemainingLogs logs(*group, statuses, lost_servers);
    const std::optional<ServerId> server = logs.find_server_to_promote();
    if (!server) continue;
    exempt_group(request, group->id());
    if (!logs.list_unknown_members().empty()) continue;
    proto::ForceRecoveryRequest::Promotion& promotion = *request.add_promotions();
    promotion.mutable_replica()->set_server(*server);
    promotion.mutable_replica()->set_shard(group->id());
    *promotion.mutable_last_written() = logs.get_longest_position();
  }
}

// A recovery that was interrupted before its repair leaves such a shard, whose emptied members have logs again.
bool hosts_shard_awaiting_rebuild(const proto::ClusterMap& map, ServerId id) {
  return std::ranges::any_of(map.shards(), [id](const proto::ShardRecord& shard) {
    return shard.awaits_rebuild() && contains_id(list_hosts(shard), id);
  });
}

Status check_lost_servers(const ClusterSnapshot& snapshot, const std::vector<ServerId>& ids) {
  for (const ServerId id : ids) {
    if (id >= snapshot.servers.size()) return make_error(ErrorCode::kNotFound, "there is no server {}", id);
    if (is_server_starting(snapshot, id)) {
      return make_error(ErrorCode::kInvalidArgument, "server {} is up and is still reading its data directory", id);
    }
    if (snapshot.servers[id] && std::ranges::any_of(snapshot.servers[id]->replicas(), may_have_log) &&
        !is_empty_voter(snapshot, id) && !hosts_shard_awaiting_rebuild(*snapshot.map, id)) {
      return make_error(ErrorCode::kInvalidArgument, "server {} is up, not lost", id);
    }
  }
  return {};
}

// Whether a group may yet report the server as an empty voter.
bool has_empty_replica(const ClusterSnapshot& snapshot, ServerId id) {
  return id < snapshot.servers.size() && snapshot.servers[id] &&
         std::ranges::count(snapshot.servers[id]->replicas(), 0U, &proto::ReplicaStatus::last_index) > 0;
}

// The leader of a group that waits for such a server reports that it serves until its lease ends.
bool is_server_recovering(const ClusterSnapshot& snapshot, uint32_t id) {
  if (!snapshot.servers[id]) return false;
  const auto& replicas = snapshot.servers[id]->replicas();
  return replicas.empty() || std::ranges::count(replicas, proto::REPLICA_RECOVERING, &proto::ReplicaStatus::role) > 0;
}

// Such a leader too reports that it serves until its lease ends.
bool has_leader_without_majority(const ClusterSnapshot& snapshot, const std::vector<ServerId>& lost_servers) {
  const StatusIndex statuses = index_statuses(snapshot);
  const auto is_lost = [&lost_servers](uint32_t id) { return contains_id(lost_servers, id); };
  return std::ranges::any_of(list_groups(*snapshot.map), [&](const proto::ShardRecord* group) {
    const proto::ReplicaStatus* leader = find_leader(*group, statuses).replica;
    return leader != nullptr && 2 * std::ranges::count_if(leader->voters(), is_lost) >= leader->voters_size();
  });
}

// Fails if no recovery without `lost_servers` revives a group.
Status check_surviving_majorities(const ClusterSnapshot& snapshot, const std::vector<ServerId>& lost_servers) {
  const StatusIndex statuses = index_statuses(snapshot);
  for (const proto::ShardRecord* group : list_groups(*snapshot.map)) {
    if (group->needs_bootstrap()) continue;
    const RemainingLogs logs(*group, statuses, lost_servers);
    const std::string name = group->id() == kMapShard ? "the map group" : fmt::format("shard {}", group->id());
    if (logs.is_every_member_empty()) {
      return make_error(ErrorCode::kNotFound,
                        "no member of {} has its rows. Start one with its data directory, or continue without them: "
                        "hlfs cluster restore --accept-data-loss",
                        name);
    }
    if (logs.lacks_majority()) {
      return make_error(ErrorCode::kUnreachable,
                        "{} has no majority without servers {}. Start them, with empty data directories if their disks "
                        "are lost, and then repeat this command",
                        name, fmt::join(lost_servers, ", "));
    }
    if (!logs.find_server_to_promote() || logs.list_unknown_members().empty()) continue;
    return make_error(ErrorCode::kUnreachable,
                      "servers {} may have the longest remaining log of {}. Start them, or name them as lost too",
                      fmt::join(logs.list_unknown_members(), ", "), name);
  }
  return {};
}

std::string describe_joining_servers(const proto::ClusterMap& map, const std::vector<ServerId>& ids) {
  for (const ServerId id : ids) {
    if (map.servers(id).membership() == proto::MEMBERSHIP_JOINING) return fmt::format("server {} is joining", id);
  }
  return "";
}

Failure make_timeout_error(const ClusterStatus& status) {
  std::string message = "timed out";
  for (const Problem& problem : status.problems) {
    message += fmt::format("\n  {}: {}\n    {}", problem.code, problem.cause, problem.remedy);
  }
  return make_error(ErrorCode::kTimeout, "{}", message);
}

}  // namespace

AdminClient::AdminClient(Runtime& runtime, Network& network, std::vector<Address> seed_addresses)
    : runtime_(runtime),
      rpc_(runtime, network),
      seed_addresses_(std::move(seed_addresses)),
      maps_(runtime, rpc_, seed_addresses_),
      router_(runtime, rpc_, maps_) {}

Task<Status> AdminClient::load_map() { return maps_.wait_for_map(kMapTimeout); }

Task<Status> AdminClient::fetch_map_version(Address address, uint64_t version) {
  // The first attempt may share a request to another server that is in progress.
  for (int attempt = 0; attempt < 2 && maps_.get_map()->version() < version; ++attempt) {
    const Status status = co_await maps_.refresh_map(address);
    if (attempt > 0) co_return status;
  }
  co_return Status();
}

Task<Result<proto::ServerStatus>> AdminClient::query_server(Address address, bool includes_reports) {
  proto::GetServerStatusRequest request;
  request.set_includes_reports(includes_reports);
  co_await rpc_.get_network().wait_for_resolution(address);
  co_return co_await rpc_.call(address, kGetServerStatusMethod, request, {.timeout = kQueryTimeout});
}

Task<Result<proto::ServerStatus>> AdminClient::query_member(proto::ServerRecord server, bool probes_disks) {
  if (is_removed(server)) co_return make_error(ErrorCode::kNotFound, "the server was removed");
  HLFS_CO_TRY_ASSIGN(proto::ServerStatus status, co_await query_server(server.address(), true));
  if (has_abandoned(status, rpc_.get_history_id())) std::ignore = co_await maps_.refresh_map(server.address());
  HLFS_CO_TRY(check_same_cluster(*maps_.get_map(), server.address(), status));
  if (status.has_server_id() && status.server_id() != server.id()) {
    // The map may be that of a removed server, and this machine may have joined again since.
    std::ignore = co_await fetch_map_version(server.address(), status.map_version());
    co_return make_error(ErrorCode::kNotFound, "{} has the data directory of server {}", server.address(),
                         status.server_id());
  }
  if (!probes_disks || status.disks_size() <= 1) co_return status;
  // A second request, so that only a server that has answered gets the longer timeout.
  proto::GetServerStatusRequest request;
  request.set_includes_reports(true);
  request.set_probes_disks(true);
  co_return co_await rpc_.call(server.address(), kGetServerStatusMethod, request, {.timeout = kProbeTimeout});
}

Task<std::map<Address, proto::ServerStatus>> AdminClient::query_other_seeds(const proto::ClusterMap& map) {
  std::vector<Address> addresses;
  std::vector<Task<Result<proto::ServerStatus>>> queries;
  for (const Address& address : seed_addresses_) {
    if (find_server_by_address(map, address) != nullptr) continue;
    addresses.push_back(address);
    queries.push_back(query_server(address, false));
  }
  const auto replies = co_await wait_for_all(std::move(queries));
  std::map<Address, proto::ServerStatus> statuses;
  for (size_t index = 0; index < replies.size(); ++index) {
    if (replies[index]) statuses.emplace(addresses[index], *replies[index]);
  }
  co_return statuses;
}

// The map of a removed server may name no current member.
Task<> AdminClient::fetch_map_from_other_seeds() {
  for (const auto& [address, status] : co_await query_other_seeds(*maps_.get_map())) {
    std::ignore = co_await fetch_map_version(address, status.map_version());
  }
}

Task<Status> AdminClient::check_repeated_join(const ServerSpecification& server, const proto::ServerRecord& record,
                                              uint64_t incarnation) {
  const ClusterMapHandle map = maps_.get_map();
  const proto::ServerRecord* member = find_server_by_address(*map, record.address());
  if (member == nullptr || member->membership() == proto::MEMBERSHIP_REMOVING) co_return Status();
  if ((server.weight != 0 && server.weight != member->weight()) ||
      (!server.failure_domain.empty() && !boost::iequals(server.failure_domain, member->failure_domain()))) {
    co_return make_error(ErrorCode::kExists,
                         "{} is server {} already, with domain={} and weight={}; see `hlfs server set`",
                         record.address(), member->id(), member->failure_domain(), member->weight());
  }
  if (server.address == record.address()) co_return Status();
  const Result<proto::ServerStatus> status = co_await query_server(record.address(), false);
  if (!status || status->incarnation() == incarnation) co_return Status();
  co_return make_error(ErrorCode::kExists, "{} advertises {}, which is server {}", server.address, record.address(),
                       member->id());
}

Task<Result<proto::ServerStatus>> AdminClient::wait_for_server(Address address, Instant deadline) {
  for (Backoff backoff = create_backoff(runtime_);; co_await backoff.wait()) {
    Result<proto::ServerStatus> status = co_await query_server(address, false);
    if (status) co_return status;
    if (has_error(status, ErrorCode::kUnauthenticated) || runtime_.get_time() >= deadline) {
      co_return make_error(status.error().code, "no server of this cluster answers at {}: {}", address,
                           describe_error(status.error()));
    }
  }
}

Task<Result<AdminClient::ServerStatuses>> AdminClient::wait_for_servers(const std::vector<ServerSpecification>& servers,
                                                                        Instant deadline) {
  if (servers.empty()) co_return make_error(ErrorCode::kInvalidArgument, "no server address was given");
  std::vector<Task<Result<proto::ServerStatus>>> queries;
  queries.reserve(servers.size());
  for (const ServerSpecification& server : servers) queries.push_back(wait_for_server(server.address, deadline));
  ServerStatuses statuses;
  std::map<uint64_t, Address> addresses_by_incarnation;
  std::set<Address> advertised_addresses;
  for (Result<proto::ServerStatus>& status : co_await wait_for_all(std::move(queries))) {
    if (!status) co_return Failure(status.error());
    const Address& address = servers[statuses.size()].address;
    if (const auto [other, is_new] = addresses_by_incarnation.emplace(status->incarnation(), address); !is_new) {
      co_return make_error(ErrorCode::kInvalidArgument, "{} and {} are the same server", other->second, address);
    }
    if (!status->advertised_address().empty() && !advertised_addresses.insert(status->advertised_address()).second) {
      co_return make_error(ErrorCode::kInvalidArgument, "two servers advertise {}", status->advertised_address());
    }
    statuses.push_back(std::move(*status));
  }
  co_return statuses;
}

// Succeeds once a server has a committed map, which proves that the map group exists. Before that, it asks the members
// of the map group to create it, and fails with kConflict.
Task<Status> AdminClient::attempt_creation(const std::vector<ServerSpecification>& servers,
                                           std::optional<uint32_t> shards_per_server,
                                           std::optional<uint32_t> voter_count, Instant deadline) {
  HLFS_CO_TRY_ASSIGN(const ServerStatuses statuses, co_await wait_for_servers(servers, deadline));
  const proto::ServerList records = make_server_records(servers, statuses);
  proto::BootstrapRequest request;
  HLFS_CO_TRY_ASSIGN(*request.mutable_map(),
                     create_initial_map(records, shards_per_server.value_or(kDefaultShardsPerServer),
                                        voter_count.value_or(kDefaultVoterCount)));
  const auto newest = std::ranges::max_element(statuses, {}, &proto::ServerStatus::map_version);
  if (newest->map_version() == 0) {
    HLFS_CO_TRY(check_mounted_disks({}, servers, records));
    HLFS_CO_TRY(check_blob_directories({}, records, statuses));
    for (const auto& [address, status] : co_await query_other_seeds(request.map())) {
      if (std::ranges::none_of(status.replicas(), &proto::ReplicaStatus::has_leader)) continue;
      co_return make_error(ErrorCode::kExists,
                           "{} of the configuration file is in a running cluster; use `hlfs cluster join`", address);
    }
  } else {
    HLFS_CO_TRY(co_await maps_.refresh_map(servers[newest - statuses.begin()].address));
    if (maps_.get_map()->version() < newest->map_version()) co_return make_error(ErrorCode::kConflict);
    *request.mutable_map() = *maps_.get_map();
  }
  const proto::ClusterMap& map = request.map();
  for (int id = 0; id < records.servers_size(); ++id) {
    const Address& address = records.servers(id).address();
    if (map.version() > 1) HLFS_CO_TRY(check_same_cluster(map, address, statuses[id]));
    if (id < map.servers_size() && map.servers(id).address() == address) continue;
    co_return make_error(ErrorCode::kExists, "a cluster exists already, and {} is not its server {}", address, id);
  }
  HLFS_CO_TRY(require_shards_per_server(map, shards_per_server));
  HLFS_CO_TRY(require_voter_count(map, voter_count));
  if (map.version() > 1) co_return Status();
  if (map.servers_size() != records.servers_size()) {
    co_return make_error(ErrorCode::kExists, "a cluster of {} servers is being created", map.servers_size());
  }
  for (const uint32_t member : list_voters(map.map_group())) {
    request.set_recipient(member);
    request.set_incarnation(statuses[member].incarnation());
    HLFS_CO_TRY(co_await rpc_.call(servers[member].address, kBootstrapMapMethod, request));
  }
  co_return make_error(ErrorCode::kConflict, "the map group has not elected a leader");
}

Task<Status> AdminClient::create_cluster(std::vector<ServerSpecification> servers,
                                         std::optional<uint32_t> shards_per_server, Duration timeout,
                                         std::optional<uint32_t> voter_count) {
  const Instant deadline = runtime_.get_time() + timeout;
  for (Backoff backoff = create_backoff(runtime_);; co_await backoff.wait()) {
    const Status status = co_await attempt_creation(servers, shards_per_server, voter_count, deadline);
    if (status) break;
    const bool is_final = is_permanent(status.error().code) && status.error().code != ErrorCode::kIoError;
    if (is_final || runtime_.get_time() >= deadline) co_return status;
  }
  HLFS_CO_TRY(co_await wait_for_map_work(
      [](const proto::ClusterMap& map) { return map.tables().empty() ? "a shard has not elected a leader" : ""; },
      deadline));
  co_return co_await wait_until_serving(deadline - runtime_.get_time());
}

Task<Result<std::vector<ServerId>>> AdminClient::add_servers(std::vector<ServerSpecification> servers,
                                                             Duration timeout) {
  const Instant deadline = runtime_.get_time() + timeout;
  HLFS_CO_TRY_ASSIGN(const ServerStatuses statuses, co_await wait_for_servers(servers, deadline));
  HLFS_CO_TRY(co_await change_cluster({}, deadline - runtime_.get_time()));
  proto::ChangeClusterRequest request;
  *request.mutable_added() = make_server_records(servers, statuses);
  for (size_t index = 0; index < statuses.size(); ++index) {
    const Address& address = request.added().servers(index).address();
    HLFS_CO_TRY(check_same_cluster(*maps_.get_map(), address, statuses[index]));
    HLFS_CO_TRY(
        co_await check_repeated_join(servers[index], request.added().servers(index), statuses[index].incarnation()));
    const proto::ServerRecord* member = find_server_by_address(*maps_.get_map(), address);
    if (!statuses[index].has_server_id() || (member != nullptr && member->id() == statuses[index].server_id()))
      continue;
    co_return make_error(ErrorCode::kExists, "{} has the data directory of server {}; a new server needs an empty one",
                         address, statuses[index].server_id());
  }
  HLFS_CO_TRY(check_mounted_disks(*maps_.get_map(), servers, request.added()));
  HLFS_CO_TRY(check_blob_directories(*maps_.get_map(), request.added(), statuses));
  HLFS_CO_TRY(co_await change_cluster(request, deadline - runtime_.get_time()));
  std::vector<ServerId> ids;
  for (const proto::ServerRecord& server : request.added().servers()) {
    const proto::ServerRecord* member = find_server_by_address(*maps_.get_map(), server.address());
    if (member == nullptr) co_return make_error(ErrorCode::kNotFound, "{} was removed meanwhile", server.address());
    ids.emplace_back(member->id());
  }
  HLFS_CO_TRY(co_await wait_for_map_work(
      [&ids](const proto::ClusterMap& map) { return describe_joining_servers(map, ids); }, deadline));
  co_return ids;
}

Task<Status> AdminClient::remove_servers(std::vector<ServerId> servers, Duration timeout) {
  proto::ChangeClusterRequest request;
  request.mutable_removed_servers()->Assign(servers.begin(), servers.end());
  return change_cluster(std::move(request), timeout);
}

// Tries each server that may lead the map group once.
Task<Result<proto::ChangeClusterReply>> AdminClient::send_change(const proto::ChangeClusterRequest& request,
                                                                 Duration timeout) {
  const ClusterMapHandle map = maps_.get_map();
  Result<proto::ChangeClusterReply> reply;
  for (const ServerId host : list_hosts(map->map_group())) {
    auto result = co_await rpc_.call(map->servers(host).address(), kChangeClusterMethod, request, {.timeout = timeout});
    if (result || is_permanent(result.error().code)) co_return result;
    // A follower's refusal must not hide the server that may be executing the change.
    if (!reply && is_outcome_unknown(reply.error().code)) continue;
    reply = make_error(result.error().code, "server {}: {}", host, describe_error(result.error()));
  }
  co_return reply;
}

Task<Status> AdminClient::change_cluster(proto::ChangeClusterRequest request, Duration timeout) {
  const Instant deadline = runtime_.get_time() + timeout;
  HLFS_CO_TRY(co_await load_map());
  for (Backoff backoff = create_backoff(runtime_);; co_await backoff.wait()) {
    Result<proto::ChangeClusterReply> reply = co_await send_change(request, kQueryTimeout);
    if (reply) {
      maps_.install_map(std::move(*reply->mutable_map()));
      co_return Status();
    }
    if (is_permanent(reply.error().code)) co_return Failure(reply.error());
    if (runtime_.get_time() >= deadline) {
      co_return make_error(ErrorCode::kTimeout,
                           "the map group has not confirmed the change ({}), which may still take effect and can be "
                           "repeated; see `hlfs status`",
                           reply.error().message);
    }
    std::ignore = co_await maps_.refresh_map();
  }
}

Task<std::set<uint32_t>> AdminClient::mark_shards_for_rebuild(const ClusterSnapshot& snapshot,
                                                              std::vector<ServerId> lost_servers) {
  std::set<uint32_t> unmarked_shards;
  const auto is_down = [&](uint32_t id) { return !snapshot.servers[id]; };
  const auto has_map = [&](uint32_t id) {
    return is_down(id) || snapshot.servers[id]->map_version() >= snapshot.map->version();
  };
  const StatusIndex statuses = index_statuses(snapshot);
  proto::ChangeClusterRequest change;
  for (const proto::ShardRecord& shard : snapshot.map->shards()) {
    if (find_leader(shard, statuses).replica != nullptr || shard.needs_bootstrap()) continue;
    if (!RemainingLogs(shard, statuses, lost_servers).may_lose_writes()) continue;
    if (shard.awaits_rebuild() && std::ranges::all_of(list_hosts(shard), has_map)) continue;
    if (!shard.awaits_rebuild()) change.add_shards_to_rebuild(shard.id());
    unmarked_shards.insert(shard.id());
  }
  // This fails until the map group has recovered. The caller repeats it.
  if (!change.shards_to_rebuild().empty()) std::ignore = co_await send_change(change, kQueryTimeout);
  co_return unmarked_shards;
}

Task<Status> AdminClient::force_recovery(const ClusterSnapshot& snapshot, proto::ForceRecoveryRequest request,
                                         std::set<ShardId>& unblocked_groups) {
  add_intact_replicas(request, snapshot);
  const std::vector<ServerId> lost_servers(request.lost_servers().begin(), request.lost_servers().end());
  const std::set<uint32_t> unmarked_shards = co_await mark_shards_for_rebuild(snapshot, lost_servers);
  for (const uint32_t shard : unmarked_shards) exempt_group(request, shard);
  add_promotions(request, snapshot, unmarked_shards);
  std::vector<Task<Result<proto::ForceRecoveryReply>>> calls;
  for (const proto::ServerRecord& server : snapshot.map->servers()) {
    if (snapshot.servers[server.id()]) calls.push_back(rpc_.call(server.address(), kForceRecoveryMethod, request));
  }
  for (const Result<proto::ForceRecoveryReply>& reply : co_await wait_for_all(std::move(calls))) {
    if (has_error(reply, ErrorCode::kUnauthenticated)) co_return Failure(reply.error());
    if (!reply) continue;
    for (const uint32_t shard : reply->shards()) unblocked_groups.emplace(shard);
  }
  co_return Status();
}

Task<Result<ClusterSnapshot>> AdminClient::confirm_lost_servers(std::vector<ServerId> ids, Instant deadline) {
  HLFS_CO_TRY_ASSIGN(ClusterSnapshot snapshot, co_await wait_for_snapshot(deadline));
  const Instant refusal_time = std::min(deadline, runtime_.get_time() + kEmptyServerTimeout);
  for (Backoff backoff = create_backoff(runtime_); !check_lost_servers(snapshot, ids);) {
    for (const ServerId id : ids) {
      const bool may_be_empty = is_server_starting(snapshot, id) || has_empty_replica(snapshot, id);
      if (runtime_.get_time() < refusal_time && may_be_empty) continue;
      HLFS_CO_TRY(check_lost_servers(snapshot, {id}));
    }
    co_await backoff.wait();
    HLFS_CO_TRY_ASSIGN(ClusterSnapshot next_snapshot, co_await wait_for_snapshot(deadline));
    // One missing answer does not make a server lost that has answered before.
    for (const ServerId id : ids) {
      if (!next_snapshot.servers[id]) next_snapshot.servers[id] = snapshot.servers[id];
    }
    snapshot = std::move(next_snapshot);
  }
  co_return snapshot;
}

Task<Result<std::vector<ShardId>>> AdminClient::recover_without(std::vector<ServerId> lost_servers, Duration timeout) {
  const Instant deadline = runtime_.get_time() + timeout;
  const std::vector<ServerId> named_servers = lost_servers;
  proto::ForceRecoveryRequest request;
  request.mutable_lost_servers()->Assign(lost_servers.begin(), lost_servers.end());
  const Instant empty_server_deadline = runtime_.get_time() + std::min(timeout, kEmptyServerTimeout);
  std::set<ShardId> unblocked_groups;
  proto::ChangeClusterRequest change;
  for (Backoff backoff = create_backoff(runtime_);; co_await backoff.wait()) {
    HLFS_CO_TRY_ASSIGN(const ClusterSnapshot snapshot, co_await confirm_lost_servers(lost_servers, deadline));
    if (unblocked_groups.empty() && has_only_restored_logs(snapshot)) {
      co_return make_error(ErrorCode::kInvalidArgument,
                           "no server that answers has a current data directory; use `hlfs cluster restore`");
    }
    // A server that has lost only its disk is not replaced.
    std::erase_if(lost_servers, [&](ServerId id) { return snapshot.servers[id].has_value(); });
    const bool has_map_leader = find_leader(snapshot.map->map_group(), index_statuses(snapshot)).replica != nullptr;
    // An old disk need not look old, so any recovery can lose data versions. The map without a leader can be old too.
    if (has_map_leader && change.minimum_recovery_count() == 0)
      change.set_minimum_recovery_count(snapshot.map->recovery_count() + 1);
    if (snapshot.map->recovery_count() < change.minimum_recovery_count())
      std::ignore = co_await send_change(change, kQueryTimeout);
    HLFS_CO_TRY(co_await force_recovery(snapshot, request, unblocked_groups));
    const ClusterStatus status = summarize_cluster(snapshot);
    const auto is_recovering = [&snapshot](uint32_t id) { return is_server_recovering(snapshot, id); };
    const bool awaits_server =
        runtime_.get_time() < empty_server_deadline && std::ranges::any_of(request.lost_servers(), is_recovering);
    if (status.has_leaders && has_map_leader && !awaits_server &&
        !has_leader_without_majority(snapshot, lost_servers)) {
      break;
    }
    if (runtime_.get_time() >= empty_server_deadline) HLFS_CO_TRY(check_surviving_majorities(snapshot, named_servers));
    if (runtime_.get_time() >= deadline) co_return make_timeout_error(status);
  }
  change.mutable_lost_servers()->Assign(lost_servers.begin(), lost_servers.end());
  HLFS_CO_TRY(co_await change_cluster(change, deadline - runtime_.get_time()));
  co_return std::vector(unblocked_groups.begin(), unblocked_groups.end());
}

Task<Result<ClusterSnapshot>> AdminClient::collect_snapshot(bool probes_disks) {
  HLFS_CO_TRY(co_await load_map());
  ClusterSnapshot snapshot;
  // A newer map may name further servers, which the next iteration asks.
  while (snapshot.map != maps_.get_map()) {
    if (snapshot.map && snapshot.map->history_id() != maps_.get_map()->history_id()) snapshot.servers.clear();
    snapshot.map = maps_.get_map();
    std::vector<Task<Result<proto::ServerStatus>>> queries;
    for (int id = static_cast<int>(snapshot.servers.size()); id < snapshot.map->servers_size(); ++id) {
      queries.push_back(query_member(snapshot.map->servers(id), probes_disks));
    }
    std::ranges::move(co_await wait_for_all(std::move(queries)), std::back_inserter(snapshot.servers));
    const auto newest = std::ranges::max_element(
        snapshot.servers, {}, [](const auto& status) { return status ? status->map_version() + 1 : 0; });
    if (find_leader(snapshot.map->map_group(), index_statuses(snapshot)).replica == nullptr) {
      co_await fetch_map_from_other_seeds();
    }
    if (const ClusterMapHandle successor = maps_.get_successor_map()) {
      HLFS_CO_TRY(maps_.replace_map(*successor));
    }
    if (snapshot.map != maps_.get_map()) continue;
    if (!*newest) {
      co_return make_error(ErrorCode::kUnreachable, "no server answers: {}", describe_error(newest->error()));
    }
    const Address& address = snapshot.map->servers(newest - snapshot.servers.begin()).address();
    HLFS_CO_TRY(co_await fetch_map_version(address, (*newest)->map_version()));
  }
  co_return snapshot;
}

// Waits through an outage of all servers, but only of a cluster that has answered before.
Task<Result<ClusterSnapshot>> AdminClient::wait_for_snapshot(Instant deadline) {
  HLFS_CO_TRY(co_await load_map());
  for (Backoff backoff = create_backoff(runtime_);; co_await backoff.wait()) {
    Result<ClusterSnapshot> snapshot = co_await collect_snapshot();
    if (snapshot || runtime_.get_time() >= deadline) co_return snapshot;
  }
}

Task<Result<ClusterStatus>> AdminClient::get_status(bool probes_disks) {
  HLFS_CO_TRY_ASSIGN(const ClusterSnapshot snapshot, co_await collect_snapshot(probes_disks));
  co_return summarize_cluster(snapshot);
}

Task<Result<RebalanceStatus>> AdminClient::get_rebalance_status(Duration sampling_interval) {
  HLFS_CO_TRY_ASSIGN(const ClusterSnapshot first_snapshot, co_await collect_snapshot());
  const Instant first_time = runtime_.get_time();
  const RebalanceStatus first = summarize_rebalance(first_snapshot);
  if (first.state == "running") co_await sleep_for(runtime_, sampling_interval);
  HLFS_CO_TRY_ASSIGN(const ClusterSnapshot second_snapshot, co_await collect_snapshot());
  RebalanceStatus second = summarize_rebalance(second_snapshot);
  // Within one pass, work can move from a shard that answers late to one that has answered. Only two idle passes with
  // no transfer in between prove completion.
  if (second.state == "idle" && (first.state != "idle" || first.moved_file_count != second.moved_file_count)) {
    co_return co_await get_rebalance_status(sampling_interval);
  }
  estimate_rates(second, first, runtime_.get_time() - first_time);
  co_return second;
}

Task<Status> AdminClient::wait_for_status(bool ClusterStatus::* condition, Duration timeout, bool probes_disks) {
  const Instant deadline = runtime_.get_time() + timeout;
  for (Backoff backoff = create_backoff(runtime_);; co_await backoff.wait()) {
    const Result<ClusterStatus> status = co_await get_status(probes_disks);
    if (status && (*status).*condition) co_return Status();
    const bool has_expired = runtime_.get_time() >= deadline;
    if (status && has_expired) co_return make_timeout_error(*status);
    if (has_expired || has_error(status, ErrorCode::kUnauthenticated)) co_return Failure(status.error());
  }
}

Task<Status> AdminClient::wait_until_serving(Duration timeout) {
  return wait_for_status(&ClusterStatus::has_leaders, timeout);
}

Task<Status> AdminClient::wait_until_healthy(Duration timeout) {
  return wait_for_status(&ClusterStatus::is_healthy, timeout, /*probes_disks=*/true);
}

Task<Status> AdminClient::wait_for_map_work(std::function<std::string(const proto::ClusterMap&)> describe_work,
                                            Instant deadline) {
  for (Backoff backoff = create_backoff(runtime_);; co_await backoff.wait()) {
    const std::string work = describe_work(*maps_.get_map());
    if (work.empty()) co_return Status();
    if (runtime_.get_time() >= deadline) co_return make_error(ErrorCode::kTimeout, "timed out while {}", work);
    maps_.start_refresh(std::nullopt);
  }
}

Task<Status> AdminClient::wait_for_rebalance(Duration timeout) {
  const Instant deadline = runtime_.get_time() + timeout;
  // This finds the newest map. The map leader notices a changed capacity or a returned server only at its next poll.
  for (Backoff backoff = create_backoff(runtime_);; co_await backoff.wait()) {
    HLFS_CO_TRY_ASSIGN(const ClusterSnapshot snapshot, co_await wait_for_snapshot(deadline));
    const auto server = std::ranges::find_if(snapshot.map->servers(), [&](const proto::ServerRecord& record) {
      const Result<proto::ServerStatus>& status = snapshot.servers[record.id()];
      if (!status) return false;
      if (record.is_failed()) return !status->has_no_blob_disk();
      return is_usable(record) && is_weight_outdated(record, *status);
    });
    if (server == snapshot.map->servers().end()) break;
    if (runtime_.get_time() >= deadline) {
      if (server->is_failed()) {
        co_return make_error(ErrorCode::kTimeout, "server {} answers, but is still marked as failed", server->id());
      }
      co_return make_error(ErrorCode::kTimeout, "the weight of server {} has not followed its capacity", server->id());
    }
  }
  // A join adds its table only when it ends, so the files are checked again after any work of the map.
  LayoutEpoch finished_epoch;
  do {
    finished_epoch = maps_.get_newest_epoch();
    HLFS_CO_TRY(co_await hlfs::wait_for_rebalance(router_, deadline));
    HLFS_CO_TRY(co_await wait_for_map_work(describe_map_work, deadline));
  } while (finished_epoch != maps_.get_newest_epoch());
  co_return Status();
}

}  // namespace hlfs
