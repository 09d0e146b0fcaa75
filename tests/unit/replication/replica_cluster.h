// Simulated servers that run only a ReplicaHost, and a stand-in for the cluster map.
#pragma once

#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "checked_service.h"
#include "replication/replica_host.h"
#include "simulator/simulated_drive_set.h"
#include "simulator/simulator.h"

namespace hlfs {

struct ReplicaClusterOptions {
  uint64_t seed = 1;
  uint32_t server_count = 3;
  uint32_t group_count = 1;
  uint32_t group_size = 3;            // Group N starts on servers N, N + 1, ...
  bool has_metadata_members = false;  // The members after the third.
  bool runs_random_operations = false;
  ReplicationOptions replication = make_simulation_replication_options();
  std::vector<DriveOptions> blob_drives;  // Of each server.
};

class ReplicaCluster {
 public:
  struct Server {
    ServerId id;
    SimulatedProcess& process;
    SimulatedDriveSet drives;
    SimulatedDrive& drive = drives.get_primary();
    uint64_t map_version = 0;
    bool is_stopping = false;
    std::optional<Error> fatal_error;  // Of the last process, which has exited.
    DiskSet* disks = nullptr;
    std::unique_ptr<RpcEndpoint> rpc;
    std::unique_ptr<PartitionScheduler> partitions;
    std::unique_ptr<ReplicaHost> host;
    TaskScope tasks;

    bool is_running() const { return disks != nullptr; }
  };

  explicit ReplicaCluster(const ReplicaClusterOptions& options);
  ~ReplicaCluster();

  Simulator& get_simulator() { return simulator_; }
  SimulatedNetwork& get_network() { return simulator_.get_network(); }
  Server& get_server(uint32_t id) { return *servers_.at(id); }
  GroupHistory& get_history(uint32_t shard = 0) { return groups_.at(shard).history; }
  const std::vector<ServerId>& get_placement(uint32_t shard) const { return groups_.at(shard).placement.members; }
  // Whether the server is in the placement, or has not been removed from the group yet.
  bool is_member(uint32_t server, uint32_t shard) const { return groups_.at(shard).members.contains(ServerId{server}); }
  std::optional<proto::ReplicaStatus> get_status(uint32_t server, uint32_t shard = 0);
  // Returns the server whose service has a lease.
  std::optional<uint32_t> find_leader(uint32_t shard = 0);
  CheckedService* find_service(uint32_t server, uint32_t shard = 0);
  std::string describe_group(uint32_t shard = 0);
  size_t count_blob_files(uint32_t server, uint32_t shard = 0);

  void start_server(uint32_t id);
  void crash_server(uint32_t id, CrashMode mode = CrashMode::kProcessExit);
  // Makes the server exit as on SIGTERM, in the background. start_server() kills a process that is still stopping.
  void stop_server(uint32_t id);
  void move_group(uint32_t shard, const std::vector<uint32_t>& members);
  void set_random_operations(bool is_enabled) { options_.runs_random_operations = is_enabled; }

  // Waits until every group is on its placement under its preferred leader, with equal rows on all replicas, and with
  // a good file for each blob row on the blob holders, and no other file. Returns what is still wrong after `timeout`,
  // or nothing.
  std::string wait_for_convergence(Duration timeout = 60s);

 private:
  struct Group {
    GroupPlacement placement;
    std::set<ServerId> members;
    GroupHistory history;
  };

  Task<> run_server(Server& server);
  Task<> prepare_stop_and_exit(Server& server);
  Task<> exit_server(uint32_t id, uint32_t incarnation);
  ReplicaHostHandlers make_handlers(Server& server);
  void apply_map(Server& server);
  void record_completed_move(uint32_t shard);
  std::string find_difference(uint32_t shard);
  std::string find_blob_difference(uint32_t server, uint32_t shard);

  ReplicaClusterOptions options_;
  Simulator simulator_;
  uint64_t map_version_ = 1;
  std::vector<Group> groups_;
  std::vector<std::unique_ptr<Server>> servers_;
  TaskScope tasks_;
};

}  // namespace hlfs
