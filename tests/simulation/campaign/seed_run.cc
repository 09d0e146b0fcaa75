#include "simulation/campaign/seed_run.h"

#include <spdlog/spdlog.h>

#include "admin/cluster_restore.h"
#include "common/event_counter.h"
#include "history/workload/operations.h"
#include "simulation/campaign/availability_run.h"
#include "simulation/campaign/delegated_file.h"
#include "simulation/campaign/fault_injector.h"
#include "simulation/campaign/leased_directories.h"
#include "simulation/campaign/locked_counter.h"
#include "simulation/campaign/snapshot_workload.h"

namespace hlfs {
namespace {

// Coprime with the divisors that select snapshots, restores and the delegated file.
constexpr uint64_t kSeedsPerMoveRun = 5;
constexpr uint64_t kSeedsPerPrecopyRun = 4 * kSeedsPerMoveRun;

class SeedRun {
 public:
  explicit SeedRun(RunConfiguration configuration)
      : configuration_(std::move(configuration)),
        cluster_(configuration_.cluster),
        simulator_(cluster_.get_simulator()) {}

  SeedResult run_phases() {
    spdlog::info("simulation: {}", describe_configuration(configuration_));
    const Instant start_time = simulator_.get_time();
    Status status = run_load_and_faults();
    if (status) {
      status = cluster_.check_final_state();
    } else if (Status history_status = cluster_.check_history(); !history_status) {
      status = std::move(history_status);
    }
    if (Status deletion_status = deletion_checker_->get_status(); !deletion_status) status = std::move(deletion_status);
    deletion_checker_.reset();
    if (status) status = check_errors();
    if (status && has_snapshots()) status = snapshots_.check_snapshots();
    if (status && configuration_.cluster.seed % 8 == 0) status = restore_during_growth();
    if (status && has_snapshots()) status = snapshots_.delete_snapshots();
    if (has_error(status, ErrorCode::kTimeout)) status.error().message += "\n" + cluster_.describe_state();
    return {std::move(status), simulator_.get_trace_hash(), simulator_.get_event_count(),
            simulator_.get_time() - start_time, cluster_.get_history()};
  }

 private:
  bool has_snapshots() const { return configuration_.cluster.seed % 3 == 1; }

  Status run_load_and_faults() {
    SimulatedClient& client = cluster_.add_client();
    HLFS_TRY(create_archive(client));
    BackgroundLoad load(cluster_, kRootId, configuration_.workers_per_client);
    load.populate_tree(client, configuration_.initial_action_count);
    for (size_t index = 0; index < configuration_.client_count; ++index) load.start_client();
    if (configuration_.has_locked_counter) HLFS_TRY(start_workload(counter_, "locks", load));
    if (configuration_.has_delegated_file) HLFS_TRY(start_workload(delegated_file_, "delegations", load));
    if (has_leased_directories()) HLFS_TRY(start_workload(leased_directories_, "leases", load));

    FaultInjector injector(cluster_, load, *deletion_checker_, configuration_);
    cluster_.set_step_hook([&](ProtocolStep step) { return handle_step(step, load, injector); });
    if (has_snapshots()) snapshots_.start_operator();
    simulator_.run_for(configuration_.duration);
    load.request_stop();
    counter_.request_stop();
    delegated_file_.request_stop();
    leased_directories_.request_stop();
    const Status heal_status = injector.heal_faults();
    has_injected_disk_faults_ = injector.has_injected_disk_faults();
    time_step_outages_ = injector.get_time_step_outages();
    HLFS_TRY(heal_status ? load.stop() : heal_status);
    if (has_snapshots()) HLFS_TRY(snapshots_.stop_operator());
    if (configuration_.has_locked_counter) HLFS_TRY(check_workload(counter_));
    if (has_leased_directories()) HLFS_TRY(check_workload(leased_directories_));
    return configuration_.has_delegated_file ? check_workload(delegated_file_) : Status();
  }

  // Returns all servers to one instant of a rebalance. No client acts after it, so the history must remain whole.
  Status restore_during_growth() {
    for (SimulatedClient& client : cluster_.get_clients()) client.crash();
    HLFS_TRY(cluster_.run_task(cluster_.add_servers(1)));
    simulator_.run_for(simulator_.generate_duration(0s, 200ms));
    std::map<SimulatedServer*, std::shared_ptr<const DriveImage>> images;
    std::vector<SimulatedServer*> servers;
    for (size_t index = 0; index < cluster_.get_server_count(); ++index) {
      if (cluster_.get_server(index).is_running()) servers.push_back(&cluster_.get_server(index));
    }
    for (SimulatedServer* server : servers) images[server] = server->get_drive().save_image();
    // Blob drives are not restored, so nothing may remove a blob from them.
    if (configuration_.cluster.blob_drives.empty()) simulator_.run_for(2s);
    for (SimulatedServer* server : servers) server->crash();
    for (SimulatedServer* server : servers) server->get_drive().restore_image(*images.at(server));
    cluster_.heal_faults();
    HLFS_TRY(cluster_.run_task(restore_cluster(simulator_, cluster_.get_admin(), {.accepts_data_loss = true})));
    HLFS_TRY(cluster_.run_task(cluster_.rebuild_rows()));
    if (has_snapshots()) HLFS_TRY(snapshots_.check_snapshots());
    return cluster_.check_final_state();
  }

  bool has_leased_directories() const { return configuration_.cluster.seed % 5 == 1; }

  Status check_workload(auto& workload) {
    HLFS_TRY(cluster_.run_task(cluster_.get_admin().wait_until_serving(5min)));
    return cluster_.run_task(workload.check_and_remove(cluster_.add_client({}).get_client()));
  }

  Status start_workload(auto& workload, const char* directory_name, BackgroundLoad& load) {
    SimulatedClient& client = cluster_.add_client();
    HLFS_TRY_ASSIGN(const auto directory,
                    cluster_.execute(client, history::make_create_directory({kRootId, directory_name})));
    HLFS_TRY(cluster_.run_task(workload.create_file(client.get_client(), history::get_file_id(directory))));
    for (SimulatedClient* worker : load.get_clients()) workload.start_worker(*worker);
    return {};
  }

  Status create_archive(SimulatedClient& client) {
    if (configuration_.archive_file_count == 0) return {};
    HLFS_TRY_ASSIGN(const auto directory,
                    cluster_.execute(client, history::make_create_directory({kRootId, "archive"})));
    for (size_t index = 0; index < configuration_.archive_file_count; ++index) {
      const EntryName name{history::get_file_id(directory), std::to_string(index)};
      HLFS_TRY(cluster_.execute(client, history::make_create(name, index, index)));
    }
    return {};
  }

  Task<> handle_step(ProtocolStep step, BackgroundLoad& load, FaultInjector& injector) {
    if (!step.name.starts_with("operation.") || simulator_.generate_boolean(0.1)) load.focus_on_file(step.file_id);
    if (simulator_.generate_boolean(configuration_.step_fault_probability)) {
      const size_t random_index = simulator_.generate_random() % cluster_.get_server_count();
      injector.schedule_fault(simulator_.generate_boolean(0.6) ? step.server_index : random_index);
    }
    if (configuration_.archive_file_count > 0 && step.name == "move.staged") return hold_move();
    if (!simulator_.generate_boolean(configuration_.step_delay_probability)) return skip_delay();
    return sleep_for(simulator_, simulator_.generate_duration(0s, configuration_.maximum_step_delay));
  }

  static Task<> skip_delay() { co_return; }

  // Keeps many files between their copy and their commit while the faults arrive.
  Task<> hold_move() {
    const size_t file_count = configuration_.archive_file_count + configuration_.initial_action_count;
    if (++held_move_count_ == file_count / 20 + 1) count_event<"campaign.five_percent_of_files_in_flight">();
    const ScopeGuard guard([this] { --held_move_count_; });
    co_await sleep_for(simulator_, simulator_.generate_duration(0s, 1s));
  }

  // The cluster's time steps when all servers restart, which a client cannot tell from a pause of its own clocks.
  bool spans_time_step(const history::Operation& operation) {
    return std::ranges::any_of(time_step_outages_, [&](Timestamp outage_time) {
      const auto shows_earlier_restart = [&](const history::Operation& other) {
        return other.invoke_time() > outage_time && history::get_effect(other) == history::Effect::kWrites &&
               other.return_time() < operation.invoke_time();
      };
      return operation.return_time() > outage_time &&
             std::ranges::none_of(cluster_.get_history(), shows_earlier_restart);
    });
  }

  // A write is late after five renewal intervals without a contact, of which one may precede it. The client's other
  // calls for that file report its error too.
  bool has_fenced_late_write(const history::Operation& failed) {
    return std::ranges::any_of(cluster_.get_history(), [&](const history::Operation& operation) {
      return operation.client_id() == failed.client_id() && operation.file_id() == failed.file_id() &&
             history::find_error_code(operation.outcome()) == ErrorCode::kWriteFenced &&
             (Duration(operation.return_time() - operation.invoke_time()) >=
                  4 * configuration_.cluster.client.handle_renewal_interval ||
              spans_time_step(operation));
    });
  }

  // Damage to one disk must stay invisible to clients, and only a disk fault may stop a server.
  Status check_errors() {
    for (const history::Operation& operation : cluster_.get_history()) {
      const std::optional<ErrorCode> code = history::find_error_code(operation.outcome());
      const bool is_disk_error = code == ErrorCode::kNoSpace || code == ErrorCode::kIoError;
      const bool is_fenced_early = code == ErrorCode::kWriteFenced && !has_fenced_late_write(operation);
      if (code != ErrorCode::kCorruption && !is_fenced_early && (!is_disk_error || has_injected_disk_faults_)) continue;
      return make_error(*code, "unexpected error: {}", history::format_operation(operation));
    }
    for (size_t index = 0; index < cluster_.get_server_count() && !has_injected_disk_faults_; ++index) {
      const std::vector<Error>& failures = cluster_.get_server(index).get_failures();
      if (failures.empty()) continue;
      return make_error(failures[0].code, "server{} exited: {}", index, describe_error(failures[0]));
    }
    return {};
  }

  RunConfiguration configuration_;
  size_t held_move_count_ = 0;
  bool has_injected_disk_faults_ = false;
  std::vector<Timestamp> time_step_outages_;
  LockedCounter counter_;
  DelegatedFile delegated_file_;
  LeasedDirectories leased_directories_;
  SimulatedCluster cluster_;
  Simulator& simulator_;
  std::optional<DeletionChecker> deletion_checker_{std::in_place, cluster_};
  SnapshotWorkload snapshots_{cluster_, {"locks", "delegations", "leases"}};
};

// Returns the result of both runs. Requires that `first` has passed.
SeedResult combine_results(const SeedResult& first, SeedResult second, std::string_view second_subject) {
  if (!second.status) second.status.error().message.insert(0, fmt::format("in the run with {}: ", second_subject));
  second.trace_hash ^= first.trace_hash;
  second.event_count += first.event_count;
  second.simulated_time += first.simulated_time;
  return second;
}

}  // namespace

SeedResult run_seed(uint64_t seed) {
  SeedResult result = SeedRun(generate_configuration(seed)).run_phases();
  if (!result.status) return result;
  if (seed % kSeedsPerMoveRun == 0)
    return combine_results(result, SeedRun(generate_move_configuration(seed)).run_phases(), "slow moves");
  if (seed % kSeedsPerPrecopyRun == 2)
    return combine_results(result, SeedRun(generate_precopy_configuration(seed)).run_phases(), "a slow precopy");
  if (seed % kSeedsPerMoveRun == 3) return combine_results(result, run_availability_seed(seed), "lasting faults");
  return result;
}

}  // namespace hlfs
