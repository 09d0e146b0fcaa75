// An operator creates, reads and deletes snapshots during the load and the faults.
#pragma once

#include "simulation/simulated_cluster.h"

namespace hlfs {

class SnapshotWorkload {
 public:
  // See SimulatedCluster::record_snapshot for `unrecorded_names`.
  SnapshotWorkload(SimulatedCluster& cluster, std::vector<std::string> unrecorded_names)
      : cluster_(cluster), unrecorded_names_(std::move(unrecorded_names)) {}

  void start_operator() { tasks_.spawn(run_operator()); }
  // The remaining methods run the simulator. Call them once the faults have healed.
  Status stop_operator();
  // Adds the state of each snapshot to the history, and checks that.
  Status check_snapshots();
  // Requires that all their space returns.
  Status delete_snapshots();

 private:
  Task<> run_operator();
  Task<Status> execute_random_action();

  SimulatedCluster& cluster_;
  std::vector<std::string> unrecorded_names_;
  std::vector<std::string> names_;  // Of the snapshots that certainly exist.
  size_t next_index_ = 0;
  Status status_;
  bool is_stopping_ = false;
  TaskScope tasks_;
};

}  // namespace hlfs
