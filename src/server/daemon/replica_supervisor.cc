#include "daemon/replica_supervisor.h"

#include <spdlog/spdlog.h>

#include "cluster_map/data_location.h"
#include "cluster_map/map_queries.h"
#include "cluster_map/status_queries.h"
#include "common/event_counter.h"

namespace hlfs {
namespace {

constexpr Duration kMaximumStoreDelay = 1s;
// A server that knows no leader may have an old or foreign disk, so a serving cluster gets an empty server first.
constexpr Duration kUnconfirmedAdoptionDelay = 2s;

bool is_hosted_by(const proto::ShardRecord& group, ServerId id) {
  return has_voter(group, id) || contains_id(group.leaving_members(), id);
}

// Recognizes the first server of a cluster that has grown without a witness.
bool was_sole_server(const proto::ClusterMap& map, ServerId id) {
  return id == 0 && !map.tables().empty() && map.tables(0).run_owners_size() == 1;
}

}  // namespace

ReplicaSupervisor::ReplicaSupervisor(Runtime& runtime, ServerIdentity& identity, ReplicaHost& host, MapCache& maps,
                                     MapDistributor& distributor, const ClusterOptions& options,
                                     std::optional<proto::DataLocation> location)
    : runtime_(runtime),
      identity_(identity),
      host_(host),
      maps_(maps),
      distributor_(distributor),
      options_(options),
      id_(*identity.get_server_id()),
      location_(std::move(location)) {
  tasks_.spawn(follow_map());
  tasks_.spawn(repair_peers());
}

bool ReplicaSupervisor::permit_bootstrap(ShardId shard) {
  // The caller repeats its request, which also repeats a start that has failed.
  permitted_bootstraps_.insert(shard);
  std::ignore = apply_stored_map();
  const std::optional<proto::ReplicaStatus> replica = host_.get_status(shard);
  return replica && replica->last_index() > 0;
}

Task<> ReplicaSupervisor::follow_map() {
  while (maps_.get_map()->version() < get_witnessed_version()) {
    count_event<"server.outdated_map_detected_by_witness">();
    spdlog::warn("cluster map {} is older than version {} of the witness file; waiting for another server",
                 maps_.get_map()->version(), get_witnessed_version());
    co_await maps_.wait_for_change();
  }
  Backoff backoff(runtime_, 100ms, 5s);
  for (;;) {
    co_await wait_until_store_is_due();
    const Status status = co_await store_and_apply_map();
    if (!status) {
      spdlog::warn("cannot apply cluster map {}: {}", maps_.get_map()->version(), describe_error(status.error()));
      co_await backoff.wait();
    } else if (maps_.get_map()->version() == stored_map_->version()) {
      co_await maps_.wait_for_change();
    }
  }
}

// Whether the stored map has the current record of every group of which this server has or needs a replica.
bool ReplicaSupervisor::are_own_groups_stored() const {
  const auto serialize_own_groups = [this](const proto::ClusterMap& map) {
    std::string records;
    for (const proto::ShardRecord* group : list_groups(map)) {
      if (is_hosted_by(*group, id_) || host_.get_status(ShardId{group->id()})) group->AppendToString(&records);
    }
    return records;
  };
  return serialize_own_groups(*maps_.get_map()) == serialize_own_groups(*stored_map_);
}

// Every server receives a map at the same instant, and replacing a file costs several syncs and a discard. Servers that
// share a device would stall all of its log writes for 10-18 ms (journal/rebalance-pacing.md).
Task<> ReplicaSupervisor::wait_until_store_is_due() {
  if (maps_.get_map()->version() == stored_map_->version() || stored_map_->tables().empty()) co_return;
  const Instant due_time = runtime_.get_time() + runtime_.generate_delay(kMaximumStoreDelay);
  while (runtime_.get_time() < due_time && are_own_groups_stored()) {
    co_await maps_.wait_for_change(due_time - runtime_.get_time());
  }
}

// Replicas are created and deleted only by a stored map, so that a restart never deletes one that a newer map created.
Task<Status> ReplicaSupervisor::store_and_apply_map() {
  const ClusterMapHandle map = maps_.get_map();
  // This does not wait for the disk, because a leader that the map proves obsolete must not act on that map.
  set_placements(*map);
  Status status;
  if (map->version() > stored_map_->version()) status = co_await identity_.store_map(map);
  update_witness();
  HLFS_CO_TRY(apply_stored_map());
  // This follows the map: peers without the creation id can learn it only from a map.
  if (status) status = co_await identity_.store_creation_id();
  co_return status;
}

// A start without a new disk is refused only once the map records that disk, so no shard uses it earlier. The record
// may need this server's replica of the map group.
bool ReplicaSupervisor::awaits_map_record(const proto::ShardRecord& group) const {
  if (group.id() == kMapShard) return false;
  // Until a map of disk format 1 has an id, nothing keeps another cluster's replicas out of the shards.
  if (maps_.get_map()->creation_id() == 0) return true;
  return location_ && is_mount_point_unrecorded(id_, *location_, *maps_.get_map());
}

proto::ReplicaStatus ReplicaSupervisor::get_replica_status(ShardId shard) const {
  proto::ReplicaStatus status = *host_.get_status(shard);
  const ClusterMapHandle map = maps_.get_map();
  if (shard != kMapShard && std::cmp_greater_equal(status.shard(), map->shards_size())) return status;
  const proto::ShardRecord& group =
      shard == kMapShard ? map->map_group() : map->shards(static_cast<int>(status.shard()));
  status.set_lacks_placement(group.placement_version() > placement_map_version_);
  return status;
}

void ReplicaSupervisor::set_placements(const proto::ClusterMap& map) {
  placement_map_version_ = map.version();
  for (const proto::ShardRecord* group : list_groups(map)) {
    if (!awaits_map_record(*group)) host_.set_placement(ShardId{group->id()}, get_placement(*group));
  }
}

Status ReplicaSupervisor::apply_stored_map() {
  if (stored_map_->version() < get_witnessed_version()) return {};
  Status first_failure;
  for (const proto::ShardRecord* group : list_groups(*stored_map_)) {
    if (awaits_map_record(*group)) continue;
    if (Status status = apply_group(*group); first_failure) first_failure = std::move(status);
  }
  return first_failure;
}

Status ReplicaSupervisor::apply_group(const proto::ShardRecord& group) {
  const ShardId shard{group.id()};
  if (is_hosted_by(group, id_)) {
    const bool may_bootstrap = group.needs_bootstrap() && permitted_bootstraps_.contains(shard);
    return host_.start_replica(shard, get_placement(group),
                               may_bootstrap ? StartMode::kBootstrap : StartMode::kRecover);
  }
  const std::optional<proto::ReplicaStatus> replica = host_.get_status(shard);
  if (!replica) return {};
  host_.set_placement(shard, get_placement(group));
  if (group.keeps_older_copies() || !is_replica_obsolete(group, *replica)) return {};
  // The members' copies may predate the move, so that a restore needs this one.
  if (identity_.is_restored() || host_.is_suspended()) {
    has_postponed_removal_ = true;
    return {};
  }
  if (!replica->is_closed() || !replica->is_removing_blobs()) count_event<"server.replica_removed">();
  return host_.remove_replica(shard);
}

GroupPlacement ReplicaSupervisor::get_placement(const proto::ShardRecord& group) const {
  const bool is_alone = group.members_size() == 1 && group.members(0) == id_;
  std::vector<ServerId> failed_members;
  std::map<ServerId, std::string> failure_domains;
  for (const ServerId id : list_hosts(group)) {
    const proto::ServerRecord* server = find_server(*maps_.get_map(), id);
    if (server == nullptr) continue;
    if (server->is_failed()) failed_members.push_back(id);
    failure_domains[id] = server->failure_domain();
  }
  return {.members = list_voters(group),
          .metadata_members = std::vector<ServerId>(group.metadata_members().begin(), group.metadata_members().end()),
          .version = group.placement_version(),
          .settled_version = group.settled_version(),
          .sole_voter_may_grow = is_alone || group.placement_version() <= get_witnessed_version(),
          .is_frozen = group.keeps_older_copies(),
          .may_repeat_shard_id = !maps_.get_map()->abandoned_history_ids().empty(),
          .failed_members = std::move(failed_members),
          .failure_domains = std::move(failure_domains)};
}

bool ReplicaSupervisor::is_sole_voter() const {
  return std::ranges::any_of(host_.list_replicas(), [this](ShardId shard) {
    const proto::ReplicaStatus replica = *host_.get_status(shard);
    return replica.voters_size() == 1 && replica.voters(0) == id_;
  });
}

Status ReplicaSupervisor::check_growth() {
  const Status status = is_sole_voter() ? identity_.check_witness_writable() : Status();
  if (status) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "server {} must record outside its data directory that it is no longer the only server: {}. "
                    "Restart it with a writable --witness-directory",
                    id_, describe_error(status.error()));
}

// The witness follows the stored map, so a crash between the two writes never makes a current disk look old.
void ReplicaSupervisor::update_witness() {
  const uint64_t version = stored_map_->version();
  if (stored_map_->servers_size() <= 1 || version <= get_witnessed_version()) return;
  const proto::ServerRecord* server = find_server(*stored_map_, id_);
  const bool was_removed = server != nullptr && is_removed(*server);
  if (!was_removed && !is_sole_voter() && (get_witnessed_version() > 0 || !was_sole_server(*stored_map_, id_))) return;
  if (const Status status = identity_.witness_stored_map(); status) {
    set_placements(*maps_.get_map());
  } else if (!std::exchange(has_logged_witness_error_, true)) {
    spdlog::error("cannot write the witness file: {}", describe_error(status.error()));
  }
}

// A peer with an empty or old disk answers no probe until it has the map, and the map group itself may be waiting for
// that answer. So the members of a group repair each other's maps, which costs nothing while they are responsive.
Task<> ReplicaSupervisor::repair_peers() {
  for (bool is_first_round = true;; is_first_round = false) {
    update_witness();
    if (std::exchange(has_postponed_removal_, false)) std::ignore = apply_stored_map();
    std::set<uint32_t> peers;
    for (const ShardId shard : host_.list_replicas()) {
      const proto::ReplicaStatus replica = *host_.get_status(shard);
      peers.insert(replica.unanswered_voters().begin(), replica.unanswered_voters().end());
      for (const proto::FollowerStatus& follower : replica.followers()) {
        if (!follower.is_responsive()) peers.insert(follower.server());
      }
      if (is_first_round || !replica.has_leader()) peers.insert(replica.voters().begin(), replica.voters().end());
    }
    peers.erase(id_);
    if (!may_spread_map()) peers.clear();
    for (const uint32_t peer : peers) {
      if (peers_in_repair_.emplace(peer).second) tasks_.spawn(synchronize_peer(ServerId{peer}));
    }
    co_await sleep_for(runtime_, options_.peer_repair_interval);
  }
}

Task<> ReplicaSupervisor::synchronize_peer(ServerId peer) {
  const Duration adoption_delay = host_.knows_leader() ? 0s : kUnconfirmedAdoptionDelay;
  std::ignore = co_await distributor_.synchronize_server(peer, false, adoption_delay);
  peers_in_repair_.erase(peer);
}

}  // namespace hlfs
