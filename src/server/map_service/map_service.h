// What the leader of the map group runs: it polls the servers, commits new versions of the map and broadcasts them.
#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "map_service/map_distributor.h"
#include "map_service/map_progress.h"
#include "map_service/snapshot_coordinator.h"
#include "replication/replica_host.h"

namespace hlfs {

// Installs the map that a replica of the map group has applied, if there is one.
void install_replicated_map(const KeyValueReader& rows, MapCache& maps);
// Returns the last map in the log or the rows of such a replica, committed or not; version 0 if there is none.
proto::ClusterMap read_logged_map(const KeyValueReader& rows, const RowOverlay& unapplied_writes);

// The references must outlive the service.
class MapService : public LeaderService {
 public:
  MapService(Runtime& runtime, Leadership& leadership, RpcEndpoint& rpc, MapCache& maps, MapDistributor& distributor,
             const ClusterOptions& options);

  void handle_change(proto::ChangeClusterRequest request, IncomingCall call);
  void handle_get_snapshot_catalog(IncomingCall call) { tasks_.spawn(send_snapshot_catalog(std::move(call))); }

 private:
  struct ServerState {
    std::optional<proto::ServerStatus> status;
    std::optional<Instant> first_failure_time;
    std::optional<Instant> first_blocked_time;  // See is_bootstrap_blocked().
    Duration downtime_correction{};             // See Observations.
    bool is_being_polled = false;
  };

  Task<> supervise_servers();
  void start_polls();
  void start_precopy_polls(const proto::ClusterMap& map);
  void start_poll(ServerId id);
  Task<> poll_server(ServerId id);
  Task<> bootstrap_shards(ServerId id, uint64_t incarnation);
  bool has_block_timed_out(uint32_t id) const;
  Observations get_observations();

  Task<> commit_change(proto::ChangeClusterRequest request, IncomingCall call);
  Task<> send_snapshot_catalog(IncomingCall call);
  // Commits and broadcasts the result of `change`, unless it equals the current map.
  Task<Status> update_map(std::function<Status(proto::ClusterMap&)> change);

  Runtime& runtime_;
  Leadership& leadership_;
  RpcEndpoint& rpc_;
  MapCache& maps_;
  MapDistributor& distributor_;
  const ClusterOptions& options_;
  std::deque<ServerState> servers_;  // Indexed by id.
  uint32_t next_idle_server_ = 0;
  Instant next_idle_poll_time_;
  ServerId last_precopy_server_;
  Instant next_precopy_poll_time_;
  Instant last_observation_time_;
  size_t running_poll_count_ = 0;
  Notifier polls_finished_;
  Notifier map_changed_;
  Semaphore update_mutex_{1};
  std::optional<SnapshotCoordinator> snapshots_;  // Needs the replicated map.
  TaskScope tasks_;
};

}  // namespace hlfs
