#include "simulation/campaign/availability_run.h"

#include <spdlog/spdlog.h>

#include <numeric>

#include "common/event_counter.h"
#include "history/workload/operations.h"
#include "simulation/simulated_cluster.h"

namespace hlfs {
namespace {

constexpr uint64_t kFileBytes = 2000;
constexpr size_t kFilesPerServer = 4;
constexpr size_t kDomainCount = 3;
constexpr Duration kDocumentedExclusionDelay = 10s;
// Exceeds the detection of a hung disk, and an election.
constexpr Duration kOperationTimeout = 20s;
constexpr Duration kSlowJobLatency = 10min;

enum class Scenario : uint8_t { kTwoFailures, kRestartBesideTwoFailures, kShutdown, kDomainFailure };
// Each counts as one failure.
enum class Impairment : uint8_t { kDown, kLagging, kEmpty, kFull, kHung };

SimulatedClusterOptions make_options(uint64_t seed, Scenario scenario) {
  SimulatedClusterOptions options{.seed = seed};
  options.server_count = scenario == Scenario::kDomainFailure ? 3 * kDomainCount : 5 + seed % 3;
  options.server.shard.inline_write_bytes = 1;
  options.server.cluster.replacement_timeout = ClusterOptions().replacement_timeout;
  options.server.replication.bulk_timeout = ReplicationOptions().bulk_timeout;
  options.client.operation_timeout = kOperationTimeout;
  return options;
}

class AvailabilityRun {
 public:
  explicit AvailabilityRun(uint64_t seed)
      : scenario_(static_cast<Scenario>(seed % 4)), cluster_(make_options(seed, scenario_)) {
    indexes_.resize(cluster_.get_server_count());
    std::iota(indexes_.begin(), indexes_.end(), 0);
    for (size_t count = indexes_.size(); count > 0; --count)
      std::swap(indexes_[count - 1], indexes_[simulator_.generate_random() % count]);
  }

  SeedResult run_phases() {
    const Instant start_time = simulator_.get_time();
    Status status = inject_faults();
    if (status) status = create_files();
    if (status) status = cluster_.run_task(cluster_.get_admin().wait_until_serving(kOperationTimeout));
    if (!status) status.error().message += fmt::format("\n{}\n{}", fmt::join(faults_, "; "), cluster_.describe_state());
    cluster_.get_server(indexes_[0]).crash();  // Ends its slow jobs.
    if (status) status = cluster_.check_final_state();
    return {std::move(status), simulator_.get_trace_hash(), simulator_.get_event_count(),
            simulator_.get_time() - start_time, cluster_.get_history()};
  }

 private:
  Status inject_faults() {
    if (scenario_ == Scenario::kDomainFailure) HLFS_TRY(assign_domains());
    HLFS_TRY(cluster_.run_task(cluster_.get_admin().wait_until_healthy(5min)));
    HLFS_TRY(create_files());
    switch (scenario_) {
      case Scenario::kTwoFailures:
      case Scenario::kRestartBesideTwoFailures:
        return fail_two_servers();
      case Scenario::kShutdown:
        return shut_down_cluster();
      case Scenario::kDomainFailure:
        return fail_domain();
    }
    return {};
  }

  // The root is wide, so the files spread over the shards.
  Status create_files() {
    for (size_t count = 0; count < kFilesPerServer * indexes_.size(); ++count) HLFS_TRY(create_file(client_));
    return {};
  }

  Status create_file(SimulatedClient& client) {
    ++file_count_;
    const history::Operation operation =
        history::make_create({kRootId, std::to_string(file_count_)}, kFileBytes, file_count_);
    HLFS_TRY(cluster_.execute(client, operation));
    return {};
  }

  void record_fault(std::string_view name, size_t index) {
    faults_.push_back(fmt::format("{} server{}", name, index));
    spdlog::info("simulation: {}", faults_.back());
  }

  // Returns at a random instant of the move, unless five servers would not remain.
  Status start_move(const std::vector<size_t>& removed_indexes) {
    if (indexes_.size() < 5 + removed_indexes.size()) return {};
    const Duration latency = simulator_.generate_duration(0s, 1s);
    for (const size_t index : indexes_)
      cluster_.get_server(index).get_drive().get_options().background_latency = latency;
    std::vector<ServerId> ids;
    for (const size_t index : removed_indexes) record_fault("remove", ids.emplace_back(index));
    HLFS_TRY(cluster_.run_task(cluster_.get_admin().remove_servers(ids)));
    simulator_.run_for(simulator_.generate_duration(0s, 2s));
    return {};
  }

  Status start_optional_move() {
    if (simulator_.generate_boolean(0.5)) return {};
    return start_move({simulator_.generate_random() % indexes_.size()});
  }

  void stop_server(size_t index) {
    SimulatedServer& server = cluster_.get_server(index);
    const int64_t kind = simulator_.generate_integer(0, 2);
    record_fault(std::array{"stop", "crash", "power off"}[kind], index);
    if (kind == 0) return server.request_stop();
    server.crash(kind == 1 ? CrashMode::kProcessExit : CrashMode::kPowerLoss);
  }

  Status impair_server(size_t index) {
    const auto impairment = static_cast<Impairment>(simulator_.generate_integer(0, 4));
    record_fault(std::array{"fail", "delay", "empty", "fill", "hang"}[static_cast<int>(impairment)], index);
    SimulatedServer& server = cluster_.get_server(index);
    DriveOptions& drive = server.get_drive().get_options();
    switch (impairment) {
      case Impairment::kDown:
        stop_server(index);
        break;
      case Impairment::kLagging:
      case Impairment::kEmpty:
        server.crash(CrashMode::kPowerLoss);
        HLFS_TRY(create_files());
        if (impairment == Impairment::kEmpty) server.get_drive().wipe();
        server.start();
        drive.background_latency = kSlowJobLatency;
        simulator_.run_for(simulator_.generate_duration(0s, 1s));
        drive.job_latency = kSlowJobLatency;
        break;
      case Impairment::kFull:
        drive.capacity_bytes = server.get_drive().get_used_bytes();
        break;
      case Impairment::kHung:
        drive.is_hung = true;
        break;
    }
    return {};
  }

  Status fail_two_servers() {
    HLFS_TRY(start_optional_move());
    HLFS_TRY(impair_server(indexes_[0]));
    stop_server(indexes_[1]);
    if (scenario_ == Scenario::kTwoFailures) return {};
    simulator_.run_for(kDocumentedExclusionDelay);
    count_event<"campaign.restarted_beside_two_failures">();
    stop_server(indexes_[2]);
    simulator_.run_for(simulator_.generate_duration(0s, 3s));
    cluster_.get_server(indexes_[2]).start();
    return {};
  }

  // A client writes meanwhile. One server stays down, which is often the last one.
  Status shut_down_cluster() {
    HLFS_TRY(start_optional_move());
    SimulatedClient& client = cluster_.add_client({.operation_timeout = 100ms});
    const Duration maximum_gap = simulator_.generate_boolean(0.5) ? 500ms : 12s;
    for (const size_t index : indexes_) {
      stop_server(index);
      simulator_.run_for(simulator_.generate_duration(0s, maximum_gap));
      if (const Status status = create_file(client)) count_event<"campaign.written_during_shutdown">();
    }
    simulator_.run_for(3s);
    client.crash();
    const size_t lost_index =
        simulator_.generate_boolean(0.5) ? indexes_.back() : simulator_.generate_random() % indexes_.size();
    record_fault("start all but", lost_index);
    for (const size_t index : indexes_) {
      cluster_.get_server(index).get_drive().get_options() = cluster_.get_options().drive;
      if (index != lost_index) cluster_.get_server(index).start();
    }
    return {};
  }

  Status assign_domains() {
    for (size_t index = 0; index < indexes_.size(); ++index) {
      proto::ChangeClusterRequest request;
      request.mutable_server_change()->set_server_id(index);
      request.mutable_server_change()->set_failure_domain(fmt::format("rack{}", index % kDomainCount));
      HLFS_TRY(cluster_.run_task(cluster_.get_admin().change_cluster(request)));
    }
    return cluster_.run_task(cluster_.get_admin().wait_for_rebalance(5min));
  }

  // One server of each domain is leaving.
  Status fail_domain() {
    HLFS_TRY(start_move({0, 1, 2}));
    count_event<"campaign.domain_failed">();
    for (const size_t index : indexes_) {
      if (index % kDomainCount == indexes_[0] % kDomainCount) stop_server(index);
    }
    return {};
  }

  const Scenario scenario_;
  SimulatedCluster cluster_;
  Simulator& simulator_ = cluster_.get_simulator();
  SimulatedClient& client_ = cluster_.add_client();
  std::vector<size_t> indexes_;  // Of all servers, in the order of their faults.
  std::vector<std::string> faults_;
  uint64_t file_count_ = 0;
};

}  // namespace

SeedResult run_availability_seed(uint64_t seed) { return AvailabilityRun(seed).run_phases(); }

}  // namespace hlfs
