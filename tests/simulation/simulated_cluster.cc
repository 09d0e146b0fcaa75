#include "simulation/simulated_cluster.h"

#include <spdlog/spdlog.h>

#include <set>

#include "cluster_map/map_queries.h"
#include "cluster_map/status_queries.h"
#include "fsck/fsck.h"
#include "fsck/rebuild.h"
#include "history/checker.h"
#include "runtime/parallel_phase.h"
#include "simulation/simulation_log.h"

namespace hlfs {
namespace {

constexpr Duration kConvergenceTimeout = 5min;

void require_success(const Status& status, std::string_view action) {
  HLFS_CHECK(status.has_value(), "{}: {}", action, describe_error(status.error()));
}

Status add_context(Status status, std::string_view context) {
  if (status) return status;
  return make_error(status.error().code, "{}: {}", context, describe_error(status.error()));
}

bool is_restoring_blobs(const proto::ClusterMap& map, SimulatedServer& server) {
  if (!server.is_running()) return false;
  const proto::ServerStatus status = server.find_server()->get_status(/*includes_reports=*/false);
  // A server that was down during its removal keeps replicas that no leader contacts.
  const proto::ServerRecord* record = status.has_server_id() ? find_server(map, status.server_id()) : nullptr;
  if (record != nullptr && is_removed(*record)) return false;
  const auto is_unavailable = [](const proto::DiskStatus& disk) { return !disk.failure().empty(); };
  return status.disks_size() > 1 && (std::ranges::any_of(status.disks(), is_unavailable) ||
                                     std::ranges::any_of(status.replicas(), may_lack_blobs));
}

}  // namespace

ServerOptions make_simulation_server_options() {
  return {.cluster_id = 1,
          .shard = {.directory_lease_duration = 500ms,
                    .handle_timeout = 3s,
                    .listing_timeout = 20s,
                    .move_delay = 200ms,
                    .retention_interval = 1s,
                    .inline_write_bytes = 64,
                    .listing_page_size = 16,
                    .batch_row_count = 16,
                    .row_cache_bytes = 16 << 10},
          .replication = make_simulation_replication_options()};
}

SimulatedCluster::SimulatedCluster(SimulatedClusterOptions options)
    : options_(std::move(options)),
      simulator_(options_.seed, options_.network),
      log_attachment_(attach_simulation_log(simulator_)),
      recorder_(simulator_),
      admin_process_(simulator_.add_process("admin", {.role = Role::kAdministrator})) {
  std::vector<ServerSpecification> servers = start_servers(options_.server_count);
  admin_ = std::make_unique<AdminClient>(admin_process_, admin_process_.get_network(), get_addresses());
  require_success(run_task(admin_->create_cluster(std::move(servers), options_.shards_per_server)), "create_cluster");
}

SimulatedProcess& SimulatedCluster::add_process(std::string name, Role role) {
  ProcessOptions options = simulator_.generate_process_options(role);
  options.clock_drift_ppm = options.clock_drift_ppm * options_.maximum_clock_drift_ppm / kMaximumClockDriftPpm;
  return simulator_.add_process(std::move(name), options);
}

std::vector<ServerSpecification> SimulatedCluster::start_servers(size_t count) {
  std::vector<ServerSpecification> specifications;
  while (specifications.size() < count) {
    const size_t index = servers_.size();
    SimulatedProcess& process = add_process(fmt::format("server{}", index), Role::kServer);
    ServerOptions options = options_.server;
    options.shard.creates_wide_directories = options_.creates_wide_directories;
    options.shard.asserts_scan_limits = true;
    options.shard.step_hook = [this, index](std::string_view step, ShardId shard, FileId file_id) {
      return run_step_hook({step, shard, file_id, index});
    };
    options.cluster.snapshot_hook = [this](uint64_t snapshot_id) {
      snapshot_instants_[snapshot_id] = recorder_.reserve_instant();
      if (options_.server.cluster.snapshot_hook) options_.server.cluster.snapshot_hook(snapshot_id);
    };
    servers_.emplace_back(process, std::move(options), options_.drive, options_.blob_drives);
    specifications.push_back({.address = process.get_address(), .weight = 1});
  }
  return specifications;
}

std::vector<Address> SimulatedCluster::get_addresses() {
  std::vector<Address> addresses;
  addresses.reserve(servers_.size());
  for (SimulatedServer& server : servers_) addresses.push_back(server.get_process().get_address());
  return addresses;
}

Task<> SimulatedCluster::run_step_hook(ProtocolStep step) {
  spdlog::debug("simulation: shard {} reaches {} for file {}", step.shard, step.name, step.file_id);
  if (!step_hook_) co_return;
  std::optional<Task<>> task = call_step_hook(step_hook_, step);
  // The hook uses the simulator, also when the end of a term cancels it.
  const ScopeGuard destroy_task([&task] {
    const SharedStateLock lock;
    task.reset();
  });
  co_await *task;
}

Task<> SimulatedCluster::call_step_hook(StepHook hook, ProtocolStep step) {
  co_await leave_parallel_phase();
  co_await hook(step);
  SimulatedProcess& process = servers_[step.server_index].get_process();
  if (process.is_paused()) co_await sleep_for(process, 0s);
}

Task<Status> SimulatedCluster::add_servers(size_t count) {
  const auto servers = start_servers(count);
  const Instant deadline = simulator_.get_time() + kConvergenceTimeout;
  while (true) {
    const auto result = co_await admin_->add_servers(servers, kConvergenceTimeout);
    if (result) co_return Status();
    // A join is refused while a fault interrupts every blob disk of a new server.
    const bool lacks_blob_disk = result.error().message.find("no available blob directory") != std::string::npos;
    if (!lacks_blob_disk || simulator_.get_time() >= deadline) co_return Failure(result.error());
    co_await sleep_for(simulator_, 1s);
  }
}

void SimulatedCluster::destroy_server(size_t index) {
  servers_.at(index).crash(CrashMode::kPowerLoss);
  destroyed_indexes_.push_back(index);
}

void SimulatedCluster::corrupt_files(size_t index, std::string_view substring, size_t count) {
  SimulatedDriveSet& drives = servers_.at(index).get_drives();
  const bool uses_blob_drives = drives.get_blob_drive_count() > 0 && substring == "blob";
  for (; count > 0; --count) {
    SimulatedDrive& drive =
        uses_blob_drives ? drives.get_blob_drive(count % drives.get_blob_drive_count()) : drives.get_primary();
    has_corrupted_files_ |= drive.corrupt_random_file(substring);
  }
}

SimulatedClient& SimulatedCluster::start_client(ClientOptions options) {
  SimulatedProcess& process = add_process(fmt::format("client{}", clients_.size()), Role::kClient);
  return clients_.emplace_back(process, get_addresses(), std::move(options), recorder_);
}

SimulatedClient& SimulatedCluster::add_client(ClientOptions options) {
  SimulatedClient& client = start_client(std::move(options));
  require_success(run_task(client.get_client().connect()), "connect");
  return client;
}

void SimulatedCluster::heal_faults() {
  spdlog::info("simulation: all faults heal");
  step_hook_ = {};
  get_network().heal_all();
  get_network().get_options().long_delay_probability = 0;
  get_network().get_options().reset_probability = 0;
  for (size_t index = 0; index < servers_.size(); ++index) {
    SimulatedServer& server = servers_[index];
    server.get_drive().get_options() = options_.drive;
    for (size_t drive = 0; drive < options_.blob_drives.size(); ++drive) {
      server.get_drives().get_blob_drive(drive).get_options() = options_.blob_drives[drive];
    }
    if (server.get_process().is_paused()) server.get_process().resume();
    if (!is_destroyed(index)) server.start();
  }
  for (SimulatedClient& client : clients_) {
    if (client.get_process().is_paused()) client.get_process().resume();
  }
}

Result<ClusterMapHandle> SimulatedCluster::fetch_map() {
  return run_task(admin_->collect_snapshot()).map([](const ClusterSnapshot& snapshot) { return snapshot.map; });
}

Result<FsckReport> SimulatedCluster::run_fsck(bool verify_content) {
  HLFS_TRY_ASSIGN(const ClusterMapHandle map, fetch_map());
  const FsckOptions options{.verify_content = verify_content, .compare_replicas = true, .quiet_timeout = 1min};
  return run_task(check_file_system(admin_process_, admin_->get_rpc(), *map, options));
}

Task<Result<uint64_t>> SimulatedCluster::rebuild_rows() {
  return rebuild_derived_rows(*admin_, {}, [](const std::string& line) { spdlog::info("fsck: {}", line); });
}

Task<Status> SimulatedCluster::record_snapshot(std::string name, std::vector<std::string> unrecorded_names) {
  SimulatedClient& machine = start_client({.snapshot_name = name, .connect_timeout = 1min, .operation_timeout = 1min});
  const ScopeGuard exit([&machine] { machine.crash(); });
  Client& client = machine.get_client();
  HLFS_CO_TRY(co_await client.connect());
  history::Recorder recorder(simulator_);
  history::RecordingClient reader(client, recorder);
  const Status status = co_await history::read_tree(reader, kRootId, options_.workload);
  HLFS_CO_TRY(add_context(status, "reading snapshot " + name));
  history::History reads;
  std::set<uint64_t> unrecorded_ids;
  for (const history::Operation& read : recorder.get_history()) {
    const bool is_recorded =
        !unrecorded_ids.contains(read.file_id()) && !unrecorded_ids.contains(read.name().directory_id());
    if (is_recorded) reads.push_back(read);
    const bool is_unrecorded_root =
        read.name().directory_id() == kRootId && std::ranges::count(unrecorded_names, read.name().name()) > 0;
    if (read.outcome().has_file() && (!is_recorded || is_unrecorded_root))
      unrecorded_ids.insert(read.outcome().file().file_id());
  }
  recorder_.add_simultaneous_reads(snapshot_instants_.at(client.get_router().get_snapshot_id()), reads);
  co_return Status();
}

Status SimulatedCluster::wait_for_snapshot_cleanup() {
  const Instant deadline = simulator_.get_time() + kConvergenceTimeout;
  for (;; simulator_.run_for(1s)) {
    HLFS_TRY_ASSIGN(const ClusterSnapshot snapshot, run_task(admin_->collect_snapshot()));
    const auto is_clean = [](const proto::ClusterMap& /*map*/, const LeaderView& leader) {
      return leader.report != nullptr && leader.report->state().saved_row_bytes() == 0 &&
             leader.report->state().retained_blob_count() == 0;
    };
    if (holds_for_all_shards(*snapshot.map, index_statuses(snapshot), is_clean)) return check_convergence();
    if (simulator_.get_time() > deadline) return make_error(ErrorCode::kTimeout, "deleted snapshots still have rows");
  }
}

// Once the wait for the rebalance has ended, only cleanup may remain: orphans that expire, blobs that the scrub
// repairs, and followers that catch up. An abandoned operation, or a change of the map, may still add work.
Result<std::string> SimulatedCluster::describe_remaining_work() {
  HLFS_TRY_ASSIGN(const ClusterMapHandle map, fetch_map());
  HLFS_TRY(add_context(run_task(admin_->wait_for_rebalance(kConvergenceTimeout)), "the rebalance did not finish"));
  if (std::ranges::any_of(servers_, [&](SimulatedServer& server) { return is_restoring_blobs(*map, server); })) {
    return "a server lacks a blob disk or its blobs";
  }
  // Without verify_content a corrupt copy counts as present, so injected corruption excuses no violation here.
  const Result<FsckReport> presence_result = has_corrupted_files_ ? run_fsck(/*verify_content=*/false) : FsckReport();
  const Result<FsckReport> result = run_fsck();
  HLFS_TRY_ASSIGN(const ClusterMapHandle later_map, fetch_map());
  if (later_map->version() != map->version()) return "the map keeps changing";
  HLFS_TRY_ASSIGN(const FsckReport presence_report, presence_result);
  if (presence_report.get_violation_count() > 0) {
    return make_error(ErrorCode::kCorruption, "fsck without verify_content: {}", describe_report(presence_report));
  }
  HLFS_TRY_ASSIGN(const FsckReport report, result);
  const bool has_abandoned_operation = std::ranges::any_of(get_history(), [](const history::Operation& operation) {
    return history::get_effect(operation) == history::Effect::kMayWrite;
  });
  // A blob with one corrupt copy has no majority until a lagging replica has fetched it or the scrub has run.
  std::map<std::string, uint64_t> violation_counts = report.violation_counts;
  if (has_corrupted_files_) violation_counts.erase("blob_without_majority");
  if (!violation_counts.empty() || (report.misplaced_count > 0 && !has_abandoned_operation)) {
    return make_error(ErrorCode::kCorruption, "fsck: {}", describe_report(report));
  }
  if (report.is_clean() && report.get_pending_count() + report.retained_count == 0 &&
      report.uncompared_replica_count == 0)
    return "";
  return describe_report(report);
}

Status SimulatedCluster::check_convergence() {
  heal_faults();
  HLFS_TRY(add_context(run_task(admin_->wait_until_serving(kConvergenceTimeout)), "the cluster does not serve"));
  const Instant deadline = simulator_.get_time() + kConvergenceTimeout;
  for (Duration delay = options_.server.shard.handle_timeout;; delay += delay / 4) {
    HLFS_TRY_ASSIGN(const std::string remaining_work, describe_remaining_work());
    if (remaining_work.empty()) return {};
    if (simulator_.get_time() > deadline) return make_error(ErrorCode::kTimeout, "work remains: {}", remaining_work);
    simulator_.run_for(delay);
  }
}

Status SimulatedCluster::check_history() const {
  const history::CheckResult result = history::check_history(get_history());
  if (result.verdict == history::Verdict::kLinearizable) return {};
  return make_error(ErrorCode::kCorruption, "history: {}", result.counterexample);
}

std::string SimulatedCluster::describe_state() {
  const Result<ClusterSnapshot> snapshot = run_task(admin_->collect_snapshot());
  if (!snapshot) return describe_error(snapshot.error());
  std::string text;
  for (const Problem& problem : summarize_cluster(*snapshot).problems) {
    text += fmt::format("{}: {}\n", problem.code, problem.cause);
  }
  proto::ClusterMap map = *snapshot->map;
  map.clear_tables();
  text += fmt::format("map: {}\n", map.ShortDebugString());
  for (size_t index = 0; index < servers_.size(); ++index) {
    if (!servers_[index].is_running()) continue;
    const proto::ServerStatus status = servers_[index].find_server()->get_status(true);
    text += fmt::format("server{}: map_version={}\n", index, status.map_version());
    for (const auto& replica : status.replicas()) text += fmt::format("  {}\n", replica.ShortDebugString());
    for (const auto& report : status.reports()) text += fmt::format("  report: {}\n", report.ShortDebugString());
  }
  return text;
}

Status SimulatedCluster::check_final_state() {
  Status status = check_convergence();
  if (status) {
    status =
        add_context(run_task(history::read_tree(add_client({}).get_recording_client(), kRootId, options_.workload)),
                    "reading the tree");
  }
  HLFS_TRY(check_history());
  return status;
}

}  // namespace hlfs
