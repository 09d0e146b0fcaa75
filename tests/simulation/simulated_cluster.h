// A whole cluster on the simulator: the production servers, clients and administrator, with a recorded history.
//
//   SimulatedCluster cluster({.seed = 7});
//   SimulatedClient& client = cluster.add_client();
//   ASSERT_OK(cluster.execute(client, history::make_create({kRootId, "a"})));
//   ASSERT_OK(cluster.run_task(cluster.add_servers(1)));
//   cluster.get_server(0).crash(CrashMode::kPowerLoss);
//   EXPECT_OK(cluster.check_final_state());
#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <memory>
#include <string_view>
#include <vector>

#include "admin/admin_client.h"
#include "fsck/fsck_report.h"
#include "history/workload/random_workload.h"
#include "simulation/simulated_machines.h"

namespace hlfs {

// Returns options with limits and timeouts so small that a short simulation reaches every path.
ServerOptions make_simulation_server_options();

// The most by which NTP changes the rate of a clock.
inline constexpr int64_t kNtpClockDriftPpm = 500;

struct SimulatedClusterOptions {
  uint64_t seed = 1;
  size_t server_count = 4;
  uint32_t shards_per_server = 1;  // With 1, shard N is that of server N.
  ServerOptions server = make_simulation_server_options();
  ClientOptions client{.operation_timeout = 2min, .handle_renewal_interval = 500ms};
  DriveOptions drive;
  std::vector<DriveOptions> blob_drives;  // Of each server. Without any, the blobs are on `drive`.
  NetworkOptions network;
  history::WorkloadOptions workload;  // Tells the final check which parts of the files to read.
  // Replaces ShardOptions::creates_wide_directories. Tests have small directories, and need them to span shards.
  bool creates_wide_directories = true;
  int64_t maximum_clock_drift_ppm = kMaximumClockDriftPpm;  // Of each server and client, in either direction.
};

struct ProtocolStep {
  std::string_view name;  // See ShardOptions::step_hook.
  ShardId shard;
  FileId file_id;
  size_t server_index;
};

// The functions that return no Task and that wait run the simulator, so a coroutine must not call them.
class SimulatedCluster {
 public:
  using StepHook = std::function<Task<>(ProtocolStep)>;

  // Returns once the cluster serves. All servers have the same weight.
  explicit SimulatedCluster(SimulatedClusterOptions options = {});

  Simulator& get_simulator() { return simulator_; }
  SimulatedNetwork& get_network() { return simulator_.get_network(); }
  AdminClient& get_admin() { return *admin_; }
  const history::History& get_history() const { return recorder_.get_history(); }
  const SimulatedClusterOptions& get_options() const { return options_; }

  // The index of a server is its id, unless calls of add_servers have overlapped.
  SimulatedServer& get_server(size_t index) { return servers_.at(index); }
  size_t get_server_count() const { return servers_.size(); }
  // Starts `count` empty servers and joins them. Returns once a layout table includes them.
  Task<Status> add_servers(size_t count);
  // Stops a server for good: heal_faults() does not start it.
  void destroy_server(size_t index);
  bool is_destroyed(size_t index) const { return std::ranges::count(destroyed_indexes_, index) > 0; }
  // Damages `count` random files of one server whose paths contain `substring`.
  void corrupt_files(size_t index, std::string_view substring, size_t count);

  // Returns a connected client.
  SimulatedClient& add_client() { return add_client(options_.client); }
  SimulatedClient& add_client(ClientOptions options);
  // Returns a client that has yet to connect, without running the simulator.
  SimulatedClient& start_client() { return start_client(options_.client); }
  SimulatedClient& start_client(ClientOptions options);
  std::deque<SimulatedClient>& get_clients() { return clients_; }

  // The server that reaches a step awaits the hook. Its task ends when that server's leadership does.
  void set_step_hook(StepHook hook) { step_hook_ = std::move(hook); }

  template <class T>
  T run_task(Task<T> task) {
    return simulator_.run_task(std::move(task), 1h);
  }
  Result<history::Outcome> execute(SimulatedClient& client, history::Operation operation) {
    return run_task(client.get_recording_client().execute(std::move(operation)));
  }

  // Ends partitions, pauses, message faults, disk errors and capacity limits, removes the step hook, and starts the
  // servers that are down.
  void heal_faults();
  // Returns the newest map that any server has.
  Result<ClusterMapHandle> fetch_map();
  Result<FsckReport> run_fsck(bool verify_content = true);
  // Runs rebuild_derived_rows(), and returns the number of its changes.
  Task<Result<uint64_t>> rebuild_rows();
  // Reads a whole snapshot, and adds the reads to the history at its instant. Omits the trees of `unrecorded_names` in
  // the root, whose changes the history lacks.
  Task<Status> record_snapshot(std::string name, std::vector<std::string> unrecorded_names = {});
  // Requires that the shards come to keep nothing for snapshots, and then calls check_convergence().
  Status wait_for_snapshot_cleanup();
  // Heals, and requires that the rebalance and all cleanup finish, that fsck finds nothing, that every name can be
  // read, and that the history is linearizable. No client may be active or hold a file open.
  Status check_final_state();
  // Does the same, except for reading the tree and checking the history.
  Status check_convergence();
  Status check_history() const;
  // Returns the problems that the status names, and the state of every replica.
  std::string describe_state();

 private:
  SimulatedProcess& add_process(std::string name, Role role);
  std::vector<ServerSpecification> start_servers(size_t count);
  std::vector<Address> get_addresses();
  Task<> run_step_hook(ProtocolStep step);
  Task<> call_step_hook(StepHook hook, ProtocolStep step);
  Result<std::string> describe_remaining_work();

  SimulatedClusterOptions options_;
  Simulator simulator_;
  ScopeGuard log_attachment_;
  history::Recorder recorder_;
  StepHook step_hook_;
  std::map<uint64_t, int64_t> snapshot_instants_;  // By snapshot id.
  std::deque<SimulatedServer> servers_;
  std::vector<size_t> destroyed_indexes_;
  bool has_corrupted_files_ = false;
  std::deque<SimulatedClient> clients_;
  SimulatedProcess& admin_process_;
  std::unique_ptr<AdminClient> admin_;
};

}  // namespace hlfs
