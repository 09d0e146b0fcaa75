// Everything that a seed decides before its run starts.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "simulation/simulated_cluster.h"

namespace hlfs {

enum class Fault : uint8_t {
  kCrash,
  kPowerLoss,
  kClusterPowerLoss,
  kPause,
  kIsolation,
  kPartition,
  kOneWayPartition,
  kConnectionReset,
  kMessageDelay,
  kClockStep,
  kSlowDisk,
  kFullDisk,
  kDiskErrors,
  kCorruptBlob,
  kCorruptFile,
  kEmptyDisk,
  kOldDisk,
  kLostServer,
  kClientCrash,
  kClientPause,
  kClientIsolation,
  kServerAddition,
  kServerRemoval,
  kRebalancePause,
  kMachinePause,
  kCleanStop,
  kInterruptedPromotion,
  kBlobDiskOutage,
  kBlobDiskReplacement,
  kShardAddition,
  kVoterCountChange,
  kLeavingMemberRestart,
  kFullBlobHolders,
  kSubstituteCrash,
  kSlowShutdown,
  kTwoEmptyServers,
  kStarvation,
};

struct RunConfiguration {
  SimulatedClusterOptions cluster;
  size_t client_count = 0;
  size_t workers_per_client = 0;
  size_t initial_action_count = 0;
  size_t archive_file_count = 0;  // Files that the workload leaves alone, so that many moves run at once.
  size_t added_server_count = 0;
  Duration duration{};
  bool has_locked_counter = false;
  bool has_delegated_file = false;

  std::vector<Fault> faults;  // Each injection draws one of these.
  Duration maximum_fault_gap{};
  Duration maximum_fault_duration{};
  // For each protocol step that a server reaches.
  double step_fault_probability = 0;
  double step_delay_probability = 0;
  Duration maximum_step_delay{};
};

RunConfiguration generate_configuration(uint64_t seed);
// Returns the configuration of a seed's second run, in which five voters have blobs and their moves take seconds.
RunConfiguration generate_move_configuration(uint64_t seed);
// Returns that of a second run in which a growth precopies for seconds.
RunConfiguration generate_precopy_configuration(uint64_t seed);
std::string describe_configuration(const RunConfiguration& configuration);

}  // namespace hlfs
