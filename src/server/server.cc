#include "server/server.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/map_changes.h"
#include "cluster/map_queries.h"
#include "cluster/map_service.h"
#include "cluster/methods.h"
#include "common/event_counter.h"
#include "fsck/inspection_service.h"
#include "routing/methods.h"
#include "routing/router.h"
#include "server/data_directory.h"
#include "server/replica_supervisor.h"
#include "server/shard_service.h"

namespace hlfs {
namespace {

// A group elects its leader before the first layout table exists. This starts the file system once there is one.
class ShardLeader : public LeaderService {
 public:
  ShardLeader(Leadership& leadership, RpcEndpoint& rpc, Router& router, const ShardOptions& options,
              RequestStatistics& statistics) {
    task_.spawn(start_service(leadership, rpc, router, options, statistics));
  }

  ShardService* find_service() { return service_ ? &*service_ : nullptr; }

 private:
  Task<> start_service(Leadership& leadership, RpcEndpoint& rpc, Router& router, const ShardOptions& options,
                       RequestStatistics& statistics) {
    while (router.get_maps().get_map()->tables().empty()) co_await router.get_maps().wait_for_change();
    service_.emplace(leadership, rpc, router, options, statistics);
  }

  std::optional<ShardService> service_;
  TaskScope task_;
};

Task<> reply_when_finished(Task<Status> task, IncomingCall call) {
  const Status status = co_await task;
  if (status) {
    call.send_reply(proto::EmptyReply());
  } else {
    call.send_error(status.error());
  }
}

}  // namespace

class Server::Implementation {
 public:
  Implementation(Runtime& runtime, Network& network, Disk& disk, ServerOptions options)
      : runtime_(runtime),
        disk_(disk),
        options_(std::move(options)),
        incarnation_(runtime.generate_random()),
        capacity_bytes_(disk.get_space().capacity_bytes),
        rpc_(runtime, network),
        maps_(runtime, rpc_, {}),
        router_(runtime, rpc_, maps_),
        distributor_(rpc_, maps_, options_.cluster) {
    register_handlers();
    tasks_.spawn(start_and_report());
  }

  proto::ServerStatus get_status(bool includes_reports) {
    proto::ServerStatus status;
    const DiskSpace space = disk_.get_space();
    status.set_incarnation(incarnation_);
    status.set_advertised_address(options_.advertised_address);
    status.set_capacity_bytes(capacity_bytes_);
    status.set_available_bytes(space.free_bytes - std::min(space.free_bytes, space.get_reserved_bytes()));
    status.set_is_full(!space.has_space_for(kMaximumBlobBytes));
    status.set_map_version(maps_.get_map()->version());
    if (id_) status.set_server_id(*id_);
    if (!host_) return status;
    for (const ShardId shard : host_->list_replicas()) {
      *status.add_replicas() = *host_->get_status(shard);
      if (!includes_reports) continue;
      if (const Result<ShardService*> service = find_shard(shard)) *status.add_reports() = (*service)->get_report();
    }
    return status;
  }

  proto::ServerMetrics get_metrics() {
    proto::ServerMetrics metrics;
    *metrics.mutable_status() = get_status(true);
    statistics_.add_to_metrics(metrics);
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
    HLFS_CO_TRY_ASSIGN(const std::optional<ServerId> id, co_await read_identity(disk_, options_));
    if (id) {
      HLFS_CO_TRY_ASSIGN(proto::ClusterMap map, co_await read_stored_map(disk_));
      maps_.install_map(std::move(map));
    }
    HLFS_CO_TRY(rpc_.listen(options_.listen_address));
    if (id) co_return co_await open_replicas(*id);
    spdlog::info("listening on {} with an empty data directory; waiting to join", options_.listen_address);
    co_return Status();
  }

  Task<Status> open_replicas(ServerId id) {
    id_ = id;
    const ClusterMapHandle stored_map = maps_.get_map();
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
    HLFS_CO_TRY_ASSIGN(host_, co_await ReplicaHost::open(runtime_, rpc_, disk_, id, options_.replication, handlers));
    inspection_.emplace(runtime_, rpc_, *host_);
    supervisor_.emplace(runtime_, disk_, *host_, maps_, distributor_, options_.cluster, id, stored_map);
    spdlog::info("server {} is listening on {}", id, options_.listen_address);
    co_return Status();
  }

  void report_failure(const Error& error) {
    if (options_.on_failure) std::exchange(options_.on_failure, {})(error);
  }

  std::unique_ptr<LeaderService> create_service(ShardId shard, Leadership& leadership) {
    if (shard != kMapShard)
      return std::make_unique<ShardLeader>(leadership, rpc_, router_, options_.shard, statistics_);
    return std::make_unique<MapService>(runtime_, leadership, rpc_, maps_, distributor_, options_.cluster);
  }

  Result<LeaderService*> find_service(ShardId shard) {
    if (!host_) return make_error(ErrorCode::kNotLeader);
    return host_->find_service(shard);
  }

  Result<ShardService*> find_shard(ShardId shard) {
    if (shard >= kMapShard) return make_error(ErrorCode::kInvalidArgument, "{} is not the id of a shard", shard);
    HLFS_TRY_ASSIGN(LeaderService * leader, find_service(shard));
    ShardService* service = static_cast<ShardLeader*>(leader)->find_service();
    if (service == nullptr) return make_error(ErrorCode::kOverloaded, "the cluster has no layout table yet");
    return service;
  }

  void register_handlers() {
    rpc_.register_handler(kShardMethod, std::bind_front(&Implementation::handle_shard_request, this));
    rpc_.register_handler(kGetMapMethod, std::bind_front(&Implementation::handle_get_map, this));
    rpc_.register_handler(kChangeClusterMethod, std::bind_front(&Implementation::handle_change, this));
    rpc_.register_handler(kForceRecoveryMethod, std::bind_front(&Implementation::handle_force_recovery, this));
    rpc_.register_handler(kGetServerStatusMethod, [this](const auto& request, IncomingCall call) {
      call.send_reply(get_status(request.includes_reports()));
    });
    rpc_.register_handler(kGetMetricsMethod,
                          [this](const auto& /*request*/, IncomingCall call) { call.send_reply(get_metrics()); });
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

  void handle_shard_request(proto::ShardRequest request, IncomingCall call) {
    if (is_metadata_mutation(request, call, options_.shard)) disk_.count_metadata_mutation();
    // Only a sole server serves without confirmation by a peer, and a newer map may prove that its disk is old.
    const proto::ClusterMap& map = *maps_.get_map();
    if (request.map_version() > map.version() && std::ranges::count_if(map.servers(), std::not_fn(is_removed)) == 1) {
      count_event<"server.outdated_sole_server_refused">();
      return call.send_error({ErrorCode::kNotLeader, "the server's cluster map is outdated"});
    }
    const Result<ShardService*> service = find_shard(ShardId{request.shard()});
    if (service) return (*service)->handle_request(std::move(request), std::move(call));
    statistics_.record_error(service.error().code);
    call.send_error(service.error());
  }

  void handle_get_map(const proto::GetMapRequest& request, IncomingCall call) {
    const proto::ClusterMap& map = *maps_.get_map();
    if (map.version() == 0) return call.send_error({ErrorCode::kUnreachable, "the server has not joined a cluster"});
    proto::GetMapReply reply;
    if (map.version() > request.known_version()) *reply.mutable_map() = map;
    call.send_reply(reply);
  }

  void handle_change(proto::ChangeClusterRequest request, IncomingCall call) {
    const Result<LeaderService*> service = find_service(kMapShard);
    if (!service) return call.send_error(service.error());
    static_cast<MapService*>(*service)->handle_change(std::move(request), std::move(call));
  }

  // Returns whether the replica of `shard` waited for none but `lost_servers`, and now no longer does.
  bool force_recovery(ShardId shard, const google::protobuf::RepeatedField<uint32_t>& lost_servers) {
    const std::optional<proto::ReplicaStatus> replica = host_->get_status(shard);
    const auto is_lost = [&](uint32_t id) { return contains_id(lost_servers, id); };
    return replica && !replica->unanswered_voters().empty() &&
           std::ranges::all_of(replica->unanswered_voters(), is_lost) && host_->force_recovery(shard);
  }

  void handle_force_recovery(const proto::ForceRecoveryRequest& request, IncomingCall call) {
    proto::ForceRecoveryReply reply;
    for (const ShardId shard : host_ ? host_->list_replicas() : std::vector<ShardId>()) {
      if (force_recovery(shard, request.lost_servers())) reply.add_shards(shard);
    }
    call.send_reply(reply);
  }

  // Adopts `id` if the data directory has none.
  Task<Status> join_as(ServerId id) {
    const ScopeGuard lock = co_await join_mutex_.acquire();
    const ServerId own_id = id_.value_or(options_.expected_id.value_or(id));
    if (own_id != id) co_return make_error(ErrorCode::kExists, "this is server {}, not server {}", own_id, id);
    if (host_) co_return Status();
    if (id_) co_return make_error(ErrorCode::kIoError, "the server has failed to open its replicas");
    HLFS_CO_TRY(co_await write_identity(disk_, options_, id));
    count_event<"server.identity_adopted">();
    const Status status = co_await open_replicas(id);
    if (!status) report_failure(status.error());
    co_return status;
  }

  Task<Status> install_map(proto::InstallMapRequest request) {
    HLFS_CO_TRY(co_await join_as(ServerId{request.recipient()}));
    maps_.install_map(std::move(*request.mutable_map()));
    distributor_.broadcast_map(
        std::vector<ServerId>(request.further_recipients().begin(), request.further_recipients().end()));
    co_return Status();
  }

  Task<Status> bootstrap_groups(proto::BootstrapRequest request) {
    if (request.incarnation() != incarnation_) co_return make_error(ErrorCode::kConflict, "the server has restarted");
    HLFS_CO_TRY(co_await join_as(ServerId{request.recipient()}));
    for (const uint32_t id : request.shards()) {
      const ShardId shard{id};
      if (!supervisor_->permit_bootstrap(shard)) continue;
      // No table names the shard, so it has no acknowledged write that a forced recovery could lose.
      if (force_recovery(shard, request.lost_servers())) count_event<"server.bootstrap_without_failed_member">();
    }
    co_return Status();
  }

  Task<Status> bootstrap_map_group(proto::BootstrapRequest request) {
    HLFS_CO_TRY(check_initial_map(request.map()));
    if (maps_.get_map()->version() > 1) co_return Status();
    request.clear_shards();
    HLFS_CO_TRY(co_await bootstrap_groups(request));
    maps_.install_map(request.map());
    if (maps_.get_map()->SerializeAsString() != request.map().SerializeAsString()) {
      co_return make_error(ErrorCode::kConflict, "the server has another cluster map");
    }
    supervisor_->permit_bootstrap(kMapShard);
    co_return Status();
  }

  Runtime& runtime_;
  Disk& disk_;
  ServerOptions options_;
  uint64_t incarnation_;
  uint64_t capacity_bytes_;
  std::optional<ServerId> id_;
  Future<Status> start_status_;
  Semaphore join_mutex_{1};
  RequestStatistics statistics_;
  RpcEndpoint rpc_;
  MapCache maps_;
  Router router_;
  MapDistributor distributor_;
  std::unique_ptr<ReplicaHost> host_;
  std::optional<InspectionService> inspection_;
  std::optional<ReplicaSupervisor> supervisor_;
  TaskScope tasks_;
};

Server::Server(Runtime& runtime, Network& network, Disk& disk, ServerOptions options)
    : implementation_(std::make_unique<Implementation>(runtime, network, disk, std::move(options))) {}

Server::~Server() = default;

Task<Status> Server::wait_until_started() { return implementation_->start_status_.get_value(); }
std::optional<ServerId> Server::get_id() const { return implementation_->id_; }
ReplicaHost* Server::find_replica_host() { return implementation_->host_.get(); }
RpcEndpoint& Server::get_rpc() { return implementation_->rpc_; }
MapCache& Server::get_maps() { return implementation_->maps_; }
proto::ServerStatus Server::get_status(bool includes_reports) { return implementation_->get_status(includes_reports); }
proto::ServerMetrics Server::get_metrics() { return implementation_->get_metrics(); }

}  // namespace hlfs
