// Injects random faults of the fault model, and changes the membership of the cluster.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "simulation/background_load.h"
#include "simulation/campaign/run_configuration.h"
#include "simulation/deletion_checker.h"

namespace hlfs {

// Damages at most one server until the cluster is healthy again, or two at once if every group has five voters. That
// keeps within the fault model.
class FaultInjector {
 public:
  FaultInjector(SimulatedCluster& cluster, BackgroundLoad& load, DeletionChecker& deletion_checker,
                const RunConfiguration& configuration);

  // Injects a random fault at `server_index` from the event loop, so a step hook may call it.
  void schedule_fault(size_t server_index);
  // Stops injecting, heals the cluster, and waits for the administrator's requests. Runs the simulator.
  Status heal_faults();
  // Whether a disk has had a fault for which a server may exit.
  bool has_injected_disk_faults() const { return has_injected_disk_faults_; }
  // The history's times at which a crash has left no server running, after a step of a wall clock.
  const std::vector<Timestamp>& get_time_step_outages() const { return time_step_outages_; }

 private:
  static constexpr Duration kAdministratorTimeout = 5min;

  Status unblock_groups();
  Task<> inject_faults_periodically();
  Task<> inject_random_fault(size_t server_index);
  Task<> inject_fault(Fault fault, size_t server_index);
  Task<> wait_for_fault_duration();
  size_t select_server();
  SimulatedProcess& select_process();
  SimulatedClient& select_client();

  Task<> crash_servers(std::vector<size_t> indexes, CrashMode mode);
  Task<> pause_process(SimulatedProcess& process);
  Task<> starve_process(SimulatedProcess& process);
  Task<> pause_machine(SimulatedProcess& server);
  Task<> depose_leader(size_t server_index);
  Task<> pause_client_machine(SimulatedProcess& client);
  Task<> stop_and_restart_server(size_t index);
  Task<> isolate_process(SimulatedProcess& process);
  Task<> partition_process(SimulatedProcess& process, bool is_one_way);
  Task<> delay_messages();
  Task<> degrade_drive(Fault fault, SimulatedDrive& drive);
  bool may_damage_drive(Fault fault, size_t server_index);
  Task<> damage_drive(Fault fault, size_t server_index);
  SimulatedDrive& select_drive(SimulatedServer& server);
  Task<> interrupt_blob_drive(SimulatedServer& server);
  Task<> replace_blob_drive(size_t server_index);
  Task<> interrupt_promotion(size_t server_index);
  void crash_client();
  bool is_expected_refusal(const Status& status) const;
  Task<> change_membership(Fault fault, size_t server_index);
  Task<Status> send_membership_change(Fault fault, size_t server_index);
  size_t count_usable_servers();

  // replica_faults.cc
  // Returns the record of a random shard in the newest map, a moving one if there is any.
  proto::ShardRecord select_shard();
  ClusterSnapshot read_snapshot();
  Task<> restart_leaving_members();
  Task<> fill_blob_holders();
  Task<> crash_substitute();
  Task<> shut_down_slowly();
  Task<> empty_two_servers(size_t server_index);

  SimulatedCluster& cluster_;
  Simulator& simulator_;
  BackgroundLoad& load_;
  DeletionChecker& deletion_checker_;
  const RunConfiguration& configuration_;
  const uint64_t initial_server_failure_count_;
  std::map<size_t, std::shared_ptr<const DriveImage>> old_images_;
  std::optional<size_t> lost_server_;
  std::vector<size_t> removed_servers_;
  size_t crashed_client_count_ = 0;
  std::optional<size_t> damaged_server_;
  bool has_two_damaged_servers_ = false;
  bool is_shutting_down_ = false;
  size_t damage_count_ = 0;
  size_t running_replacement_count_ = 0;  // Of blob disks.
  Semaphore blob_drive_mutex_{1};
  bool has_latent_damage_ = false;  // The status does not show a corrupt block that nothing has read yet.
  bool has_injected_disk_faults_ = false;
  bool has_stepped_clock_ = false;
  std::vector<Timestamp> time_step_outages_;
  bool has_stopped_clocks_ = false;
  bool is_interrupting_promotion_ = false;
  Status membership_status_;
  Semaphore membership_mutex_{1};
  TaskScope administrator_tasks_;
  TaskScope fault_tasks_;
};

}  // namespace hlfs
