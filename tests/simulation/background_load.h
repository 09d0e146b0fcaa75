// Clients that run a RandomWorkload on a SimulatedCluster.
#pragma once

#include <vector>

#include "simulation/simulated_cluster.h"

namespace hlfs {

// The workers run in bursts, all at the same time, so that few operations give many races.
class BackgroundLoad {
 public:
  BackgroundLoad(SimulatedCluster& cluster, FileId base_directory_id, size_t workers_per_client);
  ~BackgroundLoad();

  // Creates directories, files and links. Runs the simulator.
  void populate_tree(SimulatedClient& client, size_t action_count);
  void start_client();
  // Directs the next operations at `file_id`, and starts a burst unless there just was one.
  void focus_on_file(FileId file_id);
  // Starts no further operation.
  void request_stop() { is_stopping_ = true; }
  // Also runs the simulator until the running operations have finished. Fails with kTimeout.
  Status stop();

  const std::vector<SimulatedClient*>& get_clients() const { return clients_; }
  // The operations that have ended without a known outcome.
  size_t count_unknown_outcomes() const;

 private:
  Task<> run_client(SimulatedClient& client);
  Task<> run_worker(SimulatedClient& client);
  Task<> run_bursts();

  SimulatedCluster& cluster_;
  Simulator& simulator_;
  size_t workers_per_client_;
  history::RandomWorkload workload_;
  std::vector<SimulatedClient*> clients_;
  Notifier burst_started_;
  Instant last_focus_time_;
  bool is_stopping_ = false;
  TaskScope tasks_;
};

}  // namespace hlfs
