#include "daemon/server.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>
#include <utility>

#include "cluster_map/data_location.h"
#include "cluster_map/map_changes.h"
#include "cluster_map/map_queries.h"
#include "cluster_map/methods.h"
#include "common/event_counter.h"
#include "daemon/inspection_service.h"
#include "daemon/latency_monitor.h"
#include "daemon/log_reset.h"
#include "daemon/precopy_balancer.h"
#include "daemon/replica_supervisor.h"
#include "daemon/shard_dispatcher.h"
#include "daemon/upgrade_check.h"
#include "identity/history_service.h"
#include "map_service/map_service.h"
#include "map_service/precopy_plan.h"
#include "namespace/extent_reader.h"
#include "routing/methods.h"

namespace hlfs {
namespace {

constexpr size_t kClientChannelCount = 8192;
constexpr Duration kAddressCheckInterval = 1s;

Task<> reply_when_finished(Task<Status> task, IncomingCall call) {
  const Status status = co_await task;
  if (status) {
    call.send_reply(proto::EmptyReply());
  } else {
    call.send_error(status.error());
  }
}

Task<> serve_extents(ReplicaHost& host, proto::ReadExtentsRequest request, IncomingCall call) {
  const BlobReader read_blob = std::bind_front(&ReplicaHost::read_blob, &host, ShardId{request.shard()});
  Result<GatheredPayload> payload = co_await read_extents(std::move(request), read_blob);
  if (!payload) co_return call.send_error(payload.error());
  call.send_reply(proto::ReadExtentsReply(), std::move(payload->head), std::move(payload->tail));
}

}  // namespace

class Server::Implementation {
 public:
  Implementation(Runtime& runtime, Network& network, DiskSet& disks, Witness& witness, ServerOptions options)
      : runtime_(runtime),
        disks_(disks),
        options_(std::move(options)),
        identity_(disks.get_primary(), witness,
                  {options_.cluster_id, options_.listen_address, options_.advertised_address, options_.expected_id}),
        incarnation_(runtime.generate_random()),
        rpc_(runtime, network, {.flow = options_.flow}),
        maps_(runtime, rpc_, {}),
        partitions_(runtime, options_.partitions),
        clock_synchronizer_(runtime, rpc_, maps_),
        distributor_(rpc_, maps_, options_.cluster) {
    for (ShardId shard; shard < partitions_.get_partition_count(); ++shard.value) {
      dispatchers_.emplace_back(
          partitions_, shard, maps_,
          ServiceContext{rpc_, options_.shard, client_channels_, limits_, clock_synchronizer_, is_log_reset_pending_});
    }
    register_handlers();
    tasks_.spawn(start_and_report());
  }

  proto::ServerStatus get_status(bool includes_reports) {
    proto::ServerStatus status;
    const BlobSpace space = disks_.get_blob_space();
    status.set_incarnation(incarnation_);
    status.set_advertised_address(options_.advertised_address);
    status.set_capacity_bytes(disks_.get_nominal_capacity_bytes());
    status.set_available_bytes(space.available_bytes);
    status.set_inode_count(space.inode_count);
    status.set_available_inode_count(space.available_inode_count);
    for (proto::DiskStatus& disk : disks_.list_statuses()) *status.add_disks() = std::move(disk);
    status.set_has_no_blob_disk(disks_.count_receiving_disks() == 0);
    if (options_.get_descriptor_limit) status.set_descriptor_limit(options_.get_descriptor_limit());
    status.set_is_descriptor_limit_reached(rpc_.get_network().is_descriptor_limit_reached());
    status.set_is_full(disks_.is_full(kMaximumBlobBytes));
    status.set_map_version(maps_.get_map()->version());
    status.set_history_id(rpc_.get_history_id());
    *status.mutable_abandoned_history_ids() = maps_.get_map()->abandoned_history_ids();
    status.set_creation_version(maps_.get_map()->creation_version());
    if (options_.location) *status.mutable_location() = *options_.location;
    if (id_) status.set_server_id(*id_);
    status.set_is_starting(id_ && !supervisor_);
    status.set_awaited_map_version(identity_.get_awaited_version(*maps_.get_map()));
    if (!supervisor_) return status;
    status.set_is_restored(identity_.is_restored());
    status.set_is_suspended(host_->is_suspended());
    if (const SlownessDetector& detector = latency_monitor_->get_detector(); detector.is_persistently_slow()) {
      *status.mutable_slowness() = detector.get_report();
    }
    for (const ShardId shard : host_->list_replicas()) {
      *status.add_replicas() = supervisor_->get_replica_status(shard);
      if (!includes_reports) continue;
      if (const auto service = find_shard_service(*host_, shard)) *status.add_reports() = (*service)->get_report();
    }
    return status;
  }

  proto::ServerMetrics get_metrics() {
    proto::ServerMetrics metrics;
    *metrics.mutable_status() = get_status(true);
    RequestStatistics statistics;
    for (const ShardDispatcher& dispatcher : dispatchers_) statistics.add_counts(dispatcher.get_statistics());
    statistics.add_to_metrics(metrics);
    for (const auto& [name, count] : get_event_counts()) {
      proto::NamedCount& event = *metrics.add_events();
      event.set_name(name);
      event.set_count(count);
    }
    return metrics;
  }

 private:
  friend class Server;

  Task<> start_and_report() {
    const Status status = co_await start();
    start_status_.set_value(status);
    if (!status) report_failure(status.error());
  }

  Task<Status> start() {
    const ScopeGuard lock = co_await join_mutex_.acquire();
    HLFS_CO_TRY(co_await identity_.load_files());
    const std::optional<ServerId> id = identity_.get_server_id();
    HLFS_CO_TRY(check_descriptor_limit(id, *identity_.get_stored_map()));
    // Its error comes first, because it names a file of another program.
    HLFS_CO_TRY(co_await disks_.open_blob_disks({options_.cluster_id, id, identity_.get_creation_id()}));
    HLFS_CO_TRY(co_await identity_.check_replica_owner());
    // A map starts requests that fetch newer ones, so nothing may suspend until open_replicas has set its filter.
    maps_.install_map(*identity_.get_stored_map());
    if (rpc_.get_history_id() == 0) rpc_.set_history_id(identity_.get_history_id());
    HLFS_CO_TRY(rpc_.listen(options_.listen_address));
    if (id) co_return co_await open_replicas(*id);
    spdlog::info("listening on {} with an empty data directory; waiting to join", options_.listen_address);
    co_return Status();
  }

  Task<Status> open_replicas(ServerId id) {
    id_ = id;
    maps_.set_map_filter([this, id](const proto::ClusterMap& map) { return require_mounted_disk(id, map); });
    ReplicaHostHandlers handlers;
    handlers.create_service = std::bind_front(&Implementation::create_service, this);
    handlers.resolve_address = [this](ServerId server) -> std::optional<Address> {
      const proto::ServerRecord* record = find_server(*maps_.get_map(), server);
      if (record == nullptr) return std::nullopt;
      return record->address();
    };
    handlers.on_fatal_error = [this](const Error& error) { report_failure(error); };
    handlers.on_rows_changed = [this](ShardId shard) {
      const KeyValueReader* rows = shard == kMapShard && host_ ? host_->find_rows(shard) : nullptr;
      if (rows != nullptr) install_replicated_map(*rows, maps_);
    };
    HLFS_CO_TRY_ASSIGN(host_,
                       co_await ReplicaHost::open(partitions_, rpc_, disks_, id, options_.replication, handlers));
    is_log_reset_pending_ = host_->was_log_reset();
    latency_monitor_.emplace(runtime_, rpc_, maps_, *host_, id);
    inspection_.emplace(runtime_, rpc_, *host_);
    const auto start_supervisor = [this] {
      supervisor_.emplace(runtime_, identity_, *host_, maps_, distributor_, options_.cluster, options_.location);
    };
    history_.emplace(
        runtime_, identity_, maps_, *host_,
        HistoryService::Handlers{[this] { supervisor_.reset(); }, start_supervisor, handlers.on_fatal_error});
    upgrade_check_.emplace(runtime_, rpc_, maps_, *host_, id);
    HLFS_CO_TRY(co_await history_->start(upgrade_check_->is_required()));
    if (upgrade_check_->is_required()) tasks_.spawn(start_replicas_after_upgrade_check());
    if (is_log_reset_pending_) tasks_.spawn(start_shards_after_log_reset());
    tasks_.spawn(update_link_role(id));
    tasks_.spawn(balance_precopy(runtime_, maps_, *host_, id, options_.cluster));
    tasks_.spawn(pass_creation_id_to_disks());
    if (options_.advertised_address.empty()) tasks_.spawn(verify_own_address(id));
    spdlog::info("server {} is listening on {}", id, options_.listen_address);
    co_return Status();
  }

  Task<> start_replicas_after_upgrade_check() {
    co_await upgrade_check_->wait_for_confirmation();
    co_await history_->confirm_map();
  }

  Task<> start_shards_after_log_reset() {
    co_await finish_log_reset(runtime_, rpc_, disks_.get_primary(), identity_, maps_, *host_);
    is_log_reset_pending_ = false;
  }

  Task<> update_link_role(ServerId id) {
    for (;; co_await maps_.wait_for_change()) rpc_.set_link_role(select_link_role(*maps_.get_map(), id));
  }

  Task<> pass_creation_id_to_disks() {
    while (maps_.get_map()->creation_id() == 0) co_await maps_.wait_for_change();
    disks_.set_creation_id(maps_.get_map()->creation_id());
  }

  // With a wildcard, only a request tells whether the address of the data directory is that of this process.
  Task<> verify_own_address(ServerId id) {
    while (identity_.get_address(*maps_.get_map()).empty()) co_await maps_.wait_for_change();
    const Address address = identity_.get_address(*maps_.get_map());
    if (address == options_.listen_address) co_return;
    for (Backoff backoff(runtime_, 100ms, kAddressCheckInterval);; co_await backoff.wait()) {
      const auto status = co_await rpc_.call(address, kGetServerStatusMethod, {});
      if (status && status->incarnation() == incarnation_) co_return;
      if (status) break;
    }
    // If two disks were exchanged, the other server needs this one's answer too.
    co_await sleep_for(runtime_, 3 * kAddressCheckInterval);
    report_failure(
        {ErrorCode::kInvalidArgument,
         fmt::format("the data directory belongs to server {} at {}, where another process listens", id, address)});
  }

  Status require_mounted_disk(ServerId id, const proto::ClusterMap& next_map) {
    if (!options_.location) return {};
    Status status = check_member_location(id, *options_.location, *maps_.get_map(), next_map);
    if (!status) report_failure(status.error());
    return status;
  }

  void report_failure(const Error& error) {
    if (options_.on_failure) std::exchange(options_.on_failure, {})(error);
  }

  std::unique_ptr<LeaderService> create_service(ShardId shard, Leadership& leadership) {
    if (shard != kMapShard) return get_dispatcher(shard).create_service(leadership);
    return std::make_unique<MapService>(runtime_, leadership, rpc_, maps_, distributor_, options_.cluster);
  }

  Result<LeaderService*> find_service(ShardId shard) {
    if (!host_) return make_error(ErrorCode::kNotLeader);
    return host_->find_service(shard);
  }

  ShardDispatcher& get_dispatcher(ShardId shard) { return dispatchers_[partitions_.get_partition_index(shard)]; }

  void register_handlers() {
    rpc_.register_handler(kShardMethod, std::bind_front(&Implementation::handle_shard_request, this));
    rpc_.register_handler(kAttestTermsMethod, std::bind_front(&Implementation::handle_attest_terms, this));
    rpc_.register_handler(kReadExtentsMethod, [this](proto::ReadExtentsRequest request, IncomingCall call) {
      if (!host_) return call.send_error({ErrorCode::kNotFound, "the server has no replicas"});
      tasks_.spawn(serve_extents(*host_, std::move(request), std::move(call)));
    });
    rpc_.register_handler(kGetMapMethod, std::bind_front(&Implementation::handle_get_map, this));
    rpc_.register_handler(kChangeClusterMethod, std::bind_front(&Implementation::handle_change, this));
    rpc_.register_handler(kGetSnapshotCatalogMethod, [this](const auto& /*request*/, IncomingCall call) {
      const Result<LeaderService*> service = find_service(kMapShard);
      if (!service) return call.send_error(service.error());
      static_cast<MapService*>(*service)->handle_get_snapshot_catalog(std::move(call));
    });
    rpc_.register_handler(kForceRecoveryMethod, std::bind_front(&Implementation::handle_force_recovery, this));
    rpc_.register_handler(kGetServerStatusMethod, [this](const auto& request, IncomingCall call) {
      if (!request.probes_disks()) return call.send_reply(get_status(request.includes_reports()));
      tasks_.spawn(reply_after_probes(request.includes_reports(), std::move(call)));
    });
    rpc_.register_handler(kGetMetricsMethod,
                          [this](const auto& /*request*/, IncomingCall call) { call.send_reply(get_metrics()); });
    rpc_.register_handler(kRestoreMethod, [this](proto::RestoreRequest request, IncomingCall call) {
      tasks_.spawn(handle_restore(std::move(request), std::move(call)));
    });
    rpc_.register_handler(kAnnounceHistoryMethod, [this](proto::ClusterMap map, IncomingCall call) {
      if (id_ && has_abandoned(map, rpc_.get_history_id())) maps_.install_map(std::move(map));
      call.send_reply(proto::EmptyReply());
    });
    register_coroutine(kInstallMapMethod, &Implementation::install_map);
    register_coroutine(kBootstrapShardsMethod, &Implementation::bootstrap_groups);
    register_coroutine(kBootstrapMapMethod, &Implementation::bootstrap_map_group);
  }

  template <class M>
  void register_coroutine(const M& method, Task<Status> (Implementation::*handler)(typename M::Request)) {
    rpc_.register_handler(method, [this, handler](typename M::Request request, IncomingCall call) {
      tasks_.spawn(reply_when_finished((this->*handler)(std::move(request)), std::move(call)));
    });
  }

  Task<> reply_after_probes(bool includes_reports, IncomingCall call) {
    co_await disks_.probe_blob_disks();
    call.send_reply(get_status(includes_reports));
  }

  void handle_shard_request(proto::ShardRequest request, IncomingCall call) {
    if (is_metadata_mutation(request, call, options_.shard)) disks_.get_primary().count_metadata_mutation();
    if (request.has_lookup() || request.has_get_attributes() || request.has_ping()) {
      client_channels_.insert(request.client_id(), call.get_channel());
    }
    // Only a sole server serves without confirmation by a peer, and a newer map may prove that its disk is old.
    const proto::ClusterMap& map = *maps_.get_map();
    if (request.map_version() > map.version() && std::ranges::count_if(map.servers(), std::not_fn(is_removed)) == 1) {
      count_event<"server.outdated_sole_server_refused">();
      return call.send_error({ErrorCode::kNotLeader, "the server's cluster map is outdated"});
    }
    if (!host_) return call.send_error({ErrorCode::kNotLeader});
    const ShardId shard{request.shard()};
    partitions_.post_event(shard, [this, shard, request = std::move(request), call = std::move(call)]() mutable {
      get_dispatcher(shard).handle_request(*host_, std::move(request), std::move(call));
    });
  }

  void handle_attest_terms(const proto::AttestTermsRequest& request, IncomingCall call) {
    client_channels_.insert(request.client_id(), call.get_channel());
    proto::AttestTermsReply reply;
    for (const uint32_t shard : request.shards())
      reply.add_terms(host_ ? host_->attest_term(ShardId{shard}).value_or(0) : 0);
    maps_.get_slow_servers().add_announced_servers(*reply.mutable_slow_servers(), runtime_.get_time());
    call.send_reply(reply);
  }

  void handle_get_map(const proto::GetMapRequest& request, IncomingCall call) {
    const proto::ClusterMap& map = maps_.get_successor_map() ? *maps_.get_successor_map() : *maps_.get_map();
    if (map.version() == 0) return call.send_error({ErrorCode::kUnreachable, "the server has not joined a cluster"});
    proto::GetMapReply reply;
    if ((request.history_id() != 0 || request.known_version() > 0) && has_abandoned(map, request.history_id())) {
      *reply.mutable_update()->mutable_map() = map;
      return call.send_reply(reply);
    }
    const bool has_both_ids = request.history_id() != 0 && get_history_id(map) != 0;
    if (maps_.get_successor_map() || (has_both_ids && request.history_id() != get_history_id(map))) {
      return call.send_error({ErrorCode::kUnreachable, "the server belongs to another cluster or history"});
    }
    if (request.requires_leader() && (!host_ || !host_->knows_leader())) {
      return call.send_error({ErrorCode::kUnreachable, "no replica of the server has a leader"});
    }
    if (request.known_version() > 0 && get_history_id(map) == 0 && !(supervisor_ && supervisor_->may_spread_map())) {
      return call.send_reply(reply);
    }
    reply.set_is_older(map.version() < request.known_version());
    if (map.version() > request.known_version()) *reply.mutable_update() = maps_.make_update(request.known_version());
    call.send_reply(reply);
  }

  void handle_change(proto::ChangeClusterRequest request, IncomingCall call) {
    const Result<LeaderService*> service = find_service(kMapShard);
    if (!service) return call.send_error(service.error());
    if (request.has_added()) {
      if (const Status status = supervisor_->check_growth(); !status) return call.send_error(status.error());
    }
    static_cast<MapService*>(*service)->handle_change(std::move(request), std::move(call));
  }

  void handle_force_recovery(const proto::ForceRecoveryRequest& request, IncomingCall call) {
    for (const auto& promotion : request.promotions()) {
      if (!host_ || promotion.replica().server() != *id_) continue;
      host_->force_promotion(ShardId{promotion.replica().shard()}, promotion.last_written());
    }
    proto::ForceRecoveryReply reply;
    for (const ShardId shard : host_ ? host_->list_replicas() : std::vector<ShardId>()) {
      std::vector<ServerId> lost_servers(request.lost_servers().begin(), request.lost_servers().end());
      for (const auto& replica : request.intact_replicas()) {
        if (replica.shard() == shard) std::erase(lost_servers, ServerId{replica.server()});
      }
      if (host_->force_recovery(shard, lost_servers)) reply.add_shards(shard);
    }
    call.send_reply(reply);
  }

  Task<> handle_restore(proto::RestoreRequest request, IncomingCall call) {
    const ScopeGuard lock = co_await join_mutex_.acquire();
    const auto history_ids = identity_.list_known_histories(request.creation_id(), ServerId{request.recipient()});
    Result<proto::RestoreReply> reply;
    if (history_) reply = co_await history_->handle_restore(std::move(request));
    if (!reply) co_return call.send_error(reply.error());
    reply->mutable_history_ids()->Assign(history_ids.begin(), history_ids.end());
    call.send_reply(*reply);
  }

  // Fails if a data directory without an id must not take `id` from `map`.
  Status check_adoption(ServerId id, const proto::ClusterMap& map) {
    HLFS_TRY(maps_.check_cluster(map));
    HLFS_TRY(identity_.check_adoption(id, map));
    if (const Status status = check_descriptor_limit(id, map); !status) {
      report_failure(status.error());
      return status;
    }
    return require_mounted_disk(id, map);
  }

  // A database that cannot open a file ends the process.
  Status check_descriptor_limit(std::optional<ServerId> id, const proto::ClusterMap& map) const {
    if (!options_.get_descriptor_limit) return {};
    return check_descriptor_count(options_.get_descriptor_limit(), count_shard_equivalents(map, id));
  }

  // Adopts `id` if the data directory has none.
  Task<Status> join_as(ServerId id, uint64_t creation_id) {
    const ScopeGuard lock = co_await join_mutex_.acquire();
    const ServerId own_id = id_.value_or(options_.expected_id.value_or(id));
    if (own_id != id) co_return make_error(ErrorCode::kExists, "this is server {}, not server {}", own_id, id);
    if (host_) co_return Status();
    if (id_) co_return make_error(ErrorCode::kIoError, "the server has failed to open its replicas");
    HLFS_CO_TRY(co_await identity_.adopt_server_id(id));
    HLFS_CO_TRY(co_await disks_.open_blob_disks({options_.cluster_id, id, creation_id}));
    count_event<"server.identity_adopted">();
    const Status status = co_await open_replicas(id);
    if (!status) report_failure(status.error());
    co_return status;
  }

  Task<Status> install_map(proto::InstallMapRequest request) {
    const uint64_t base_version = request.update().base_version();
    if (rpc_.get_history_id() != 0) HLFS_CO_TRY(maps_.check_cluster(request.update().map()));
    // An error also tells the sender that the server is still down. Once it has an id, the map's filter checks its
    // disk.
    if (!id_ && request.update().map().version() > maps_.get_map()->version()) {
      if (base_version != 0) co_return make_error(ErrorCode::kConflict, "the server has no cluster map");
      HLFS_CO_TRY(check_adoption(ServerId{request.recipient()}, request.update().map()));
    }
    HLFS_CO_TRY(co_await join_as(ServerId{request.recipient()}, request.update().map().creation_id()));
    HLFS_CO_TRY(maps_.install_update(std::move(*request.mutable_update())));
    distributor_.broadcast_map(
        std::vector<ServerId>(request.further_recipients().begin(), request.further_recipients().end()), base_version);
    co_return Status();
  }

  Task<Status> bootstrap_groups(proto::BootstrapRequest request) {
    if (request.incarnation() != incarnation_) co_return make_error(ErrorCode::kConflict, "the server has restarted");
    HLFS_CO_TRY(co_await join_as(ServerId{request.recipient()}, maps_.get_map()->creation_id()));
    if (!supervisor_) co_return make_error(ErrorCode::kBusy, "the server is changing its history");
    const std::vector<ServerId> lost_servers(request.lost_servers().begin(), request.lost_servers().end());
    for (const uint32_t id : request.shards()) {
      const ShardId shard{id};
      if (!supervisor_->permit_bootstrap(shard)) continue;
      const auto& records = maps_.get_map()->shards();
      if (std::cmp_greater_equal(id, records.size()) || !records[static_cast<int>(id)].needs_bootstrap()) continue;
      // No table names the shard, so it has no acknowledged write that a forced recovery could lose.
      if (host_->force_recovery(shard, lost_servers)) count_event<"server.bootstrap_without_failed_member">();
    }
    co_return Status();
  }

  Task<Status> bootstrap_map_group(proto::BootstrapRequest request) {
    HLFS_CO_TRY(check_initial_map(request.map()));
    if (maps_.get_map()->version() > 1) co_return Status();
    HLFS_CO_TRY(maps_.check_cluster(request.map()));
    HLFS_CO_TRY(check_descriptor_limit(ServerId{request.recipient()}, request.map()));
    request.clear_shards();
    HLFS_CO_TRY(co_await bootstrap_groups(request));
    maps_.install_map(request.map());
    if (maps_.get_map()->SerializeAsString() != request.map().SerializeAsString()) {
      co_return make_error(ErrorCode::kConflict, "the server has another cluster map");
    }
    if (supervisor_) supervisor_->permit_bootstrap(kMapShard);
    co_return Status();
  }

  Runtime& runtime_;
  DiskSet& disks_;
  ServerOptions options_;
  ServerIdentity identity_;
  uint64_t incarnation_;
  std::optional<ServerId> id_;
  bool is_log_reset_pending_ = false;
  Future<Status> start_status_;
  Semaphore join_mutex_{1};
  ClientChannels client_channels_{kClientChannelCount};
  ServerLimits limits_{runtime_};
  RpcEndpoint rpc_;
  MapCache maps_;
  PartitionScheduler partitions_;
  ClockSynchronizer clock_synchronizer_;
  std::deque<ShardDispatcher> dispatchers_;  // By partition.
  MapDistributor distributor_;
  std::unique_ptr<ReplicaHost> host_;
  std::optional<LatencyMonitor> latency_monitor_;
  std::optional<InspectionService> inspection_;
  std::optional<ReplicaSupervisor> supervisor_;
  std::optional<HistoryService> history_;
  std::optional<UpgradeCheck> upgrade_check_;
  TaskScope tasks_;
};

Server::Server(Runtime& runtime, Network& network, DiskSet& disks, Witness& witness, ServerOptions options)
    : implementation_(std::make_unique<Implementation>(runtime, network, disks, witness, std::move(options))) {}

Server::~Server() = default;

Task<Status> Server::wait_until_started() { return implementation_->start_status_.get_value(); }
std::optional<ServerId> Server::get_id() const { return implementation_->id_; }
ReplicaHost* Server::find_replica_host() { return implementation_->host_.get(); }
RpcEndpoint& Server::get_rpc() { return implementation_->rpc_; }
MapCache& Server::get_maps() { return implementation_->maps_; }
proto::ServerStatus Server::get_status(bool includes_reports) { return implementation_->get_status(includes_reports); }
proto::ServerMetrics Server::get_metrics() { return implementation_->get_metrics(); }

}  // namespace hlfs
