#include "simulation/campaign/fault_injector.h"

#include <spdlog/spdlog.h>

#include <numeric>
#include <ranges>

#include "cluster_map/map_queries.h"
#include "common/event_counter.h"

namespace hlfs {
namespace {

constexpr size_t kMaximumServerCount = 10;
constexpr size_t kMaximumCrashedClientCount = 2;
constexpr Duration kStopDuration = 500ms;  // Typical. An earlier start kills the stopping server.
constexpr Duration kMaximumMachinePause = 4s;
constexpr Duration kStarvationDuration = 4s;
constexpr Duration kDiskDetectionDelay = 1s;  // Until the status shows that a blob disk was replaced.

uint64_t get_server_failure_count() { return get_event_counts().at("cluster.server_failed"); }

bool has_undecided_transaction(SimulatedServer& simulated_server, ShardId shard) {
  Server* server = simulated_server.find_server();
  return server != nullptr &&
         std::ranges::any_of(server->get_status(/*includes_reports=*/true).reports(), [shard](const auto& report) {
           return report.shard() == shard && report.intent_count() > 0;
         });
}

// Without both records of its cluster, a server refuses to start until the operator empties its data directory.
void empty_unidentifiable_directory(SimulatedServer& server) {
  if (!server.get_drive().was_corrupted("identity") || !server.get_drive().was_corrupted("cluster_map")) return;
  server.wipe_drive_after_failure("but no intact 'identity'");
}

}  // namespace

FaultInjector::FaultInjector(SimulatedCluster& cluster, BackgroundLoad& load, DeletionChecker& deletion_checker,
                             const RunConfiguration& configuration)
    : cluster_(cluster),
      simulator_(cluster.get_simulator()),
      load_(load),
      deletion_checker_(deletion_checker),
      configuration_(configuration),
      initial_server_failure_count_(get_server_failure_count()) {
  for (size_t index = 0; index < cluster.get_server_count(); ++index) {
    old_images_[index] = cluster.get_server(index).get_drive().save_image();
  }
  administrator_tasks_.spawn(change_membership(Fault::kServerAddition, 0));
  fault_tasks_.spawn(inject_faults_periodically());
}

void FaultInjector::schedule_fault(size_t server_index) { fault_tasks_.spawn(inject_random_fault(server_index)); }

Status FaultInjector::heal_faults() {
  fault_tasks_.cancel_all();
  cluster_.heal_faults();
  if (damaged_server_) empty_unidentifiable_directory(cluster_.get_server(*damaged_server_));
  if (!configuration_.cluster.blob_drives.empty()) simulator_.run_for(kDiskDetectionDelay);
  if (lost_server_) HLFS_TRY(unblock_groups());
  cluster_.run_task(administrator_tasks_.wait_until_empty());
  // Until both are rebuilt, fsck rightly reports the blobs that have one copy.
  if (has_two_damaged_servers_)
    HLFS_TRY(cluster_.run_task(cluster_.get_admin().wait_until_healthy(kAdministratorTimeout)));
  return membership_status_;
}

// A replica that restarted while the lost server was a voter waits for it, until the operator lifts that.
Status FaultInjector::unblock_groups() {
  AdminClient& admin = cluster_.get_admin();
  simulator_.run_for(5s);
  HLFS_TRY_ASSIGN(const ClusterStatus status, cluster_.run_task(admin.get_status()));
  if (std::ranges::count(status.problems, "SHARD_BLOCKED", &Problem::code) == 0) return {};
  count_event<"campaign.recovery_forced">();
  HLFS_TRY(cluster_.run_task(admin.recover_without({ServerId(*lost_server_)}, kAdministratorTimeout)));
  // `hlfs cluster recover` continues with this step.
  HLFS_TRY_ASSIGN(const ClusterMapHandle map, cluster_.fetch_map());
  if (std::ranges::any_of(map->shards(), &proto::ShardRecord::awaits_rebuild))
    HLFS_TRY(cluster_.run_task(cluster_.rebuild_rows()));
  return {};
}

Task<> FaultInjector::inject_faults_periodically() {
  while (true) {
    co_await sleep_for(simulator_, simulator_.generate_duration(0s, configuration_.maximum_fault_gap));
    const size_t index = select_server();
    old_images_[index] = cluster_.get_server(index).get_drive().save_image();
    schedule_fault(select_server());
  }
}

Task<> FaultInjector::inject_random_fault(size_t server_index) {
  const std::vector<Fault>& faults = configuration_.faults;
  co_await sleep_for(simulator_, simulator_.generate_boolean(0.5) ? 0s : simulator_.generate_duration(0s, 3ms));
  if (faults.empty() || server_index == lost_server_) co_return;
  const Fault fault = faults[simulator_.generate_integer(0, std::ssize(faults) - 1)];
  spdlog::info("simulation: fault {} with server{}", static_cast<int>(fault), server_index);
  co_await inject_fault(fault, server_index);
}

Task<> FaultInjector::inject_fault(Fault fault, size_t server_index) {
  SimulatedServer& server = cluster_.get_server(server_index);
  std::vector<size_t> indexes{server_index};
  switch (fault) {
    case Fault::kCrash:
      co_return co_await crash_servers(indexes, CrashMode::kProcessExit);
    case Fault::kCleanStop:
      co_return co_await stop_and_restart_server(server_index);
    case Fault::kClusterPowerLoss:
      indexes.resize(cluster_.get_server_count());
      std::iota(indexes.begin(), indexes.end(), 0);
      [[fallthrough]];
    case Fault::kPowerLoss:
      co_return co_await crash_servers(indexes, CrashMode::kPowerLoss);
    case Fault::kPause:
      co_return co_await pause_process(server.get_process());
    case Fault::kStarvation:
      co_return co_await starve_process(server.get_process());
    case Fault::kMachinePause:
      if (simulator_.generate_boolean(0.5)) co_return co_await depose_leader(server_index);
      co_return co_await pause_machine(server.get_process());
    case Fault::kIsolation:
      co_return co_await isolate_process(server.get_process());
    case Fault::kPartition:
    case Fault::kOneWayPartition:
      co_return co_await partition_process(server.get_process(), fault == Fault::kOneWayPartition);
    case Fault::kConnectionReset:
      co_return cluster_.get_network().reset_connections(server.get_process());
    case Fault::kMessageDelay:
      co_return co_await delay_messages();
    case Fault::kClockStep:
      has_stepped_clock_ = true;
      co_return select_process().step_wall_clock(simulator_.generate_duration(-1h, 1h));
    case Fault::kSlowDisk:
    case Fault::kFullDisk:
    case Fault::kDiskErrors:
      co_return co_await degrade_drive(fault, select_drive(server));
    case Fault::kCorruptBlob:
    case Fault::kCorruptFile:
    case Fault::kEmptyDisk:
    case Fault::kOldDisk:
    case Fault::kLostServer:
    case Fault::kBlobDiskReplacement:
      co_return co_await damage_drive(fault, server_index);
    case Fault::kBlobDiskOutage:
      co_return co_await interrupt_blob_drive(server);
    case Fault::kInterruptedPromotion:
      co_return co_await interrupt_promotion(server_index);
    case Fault::kLeavingMemberRestart:
      co_return co_await restart_leaving_members();
    case Fault::kFullBlobHolders:
      co_return co_await fill_blob_holders();
    case Fault::kSubstituteCrash:
      co_return co_await crash_substitute();
    case Fault::kSlowShutdown:
      co_return co_await shut_down_slowly();
    case Fault::kTwoEmptyServers:
      co_return co_await empty_two_servers(server_index);
    case Fault::kClientCrash:
      co_return crash_client();
    case Fault::kClientPause:
      if (simulator_.generate_boolean(0.5)) co_return co_await pause_client_machine(select_client().get_process());
      co_return co_await pause_process(select_client().get_process());
    case Fault::kClientIsolation:
      co_return co_await isolate_process(select_client().get_process());
    case Fault::kServerAddition:
    case Fault::kServerRemoval:
    case Fault::kRebalancePause:
    case Fault::kShardAddition:
    case Fault::kVoterCountChange:
      co_return administrator_tasks_.spawn(change_membership(fault, server_index));
  }
}

Task<> FaultInjector::wait_for_fault_duration() {
  return sleep_for(simulator_, simulator_.generate_duration(0s, configuration_.maximum_fault_duration));
}

size_t FaultInjector::select_server() { return simulator_.generate_random() % cluster_.get_server_count(); }

SimulatedClient& FaultInjector::select_client() {
  return *load_.get_clients()[simulator_.generate_random() % load_.get_clients().size()];
}

SimulatedProcess& FaultInjector::select_process() {
  if (simulator_.generate_boolean(0.25)) return select_client().get_process();
  return cluster_.get_server(select_server()).get_process();
}

Task<> FaultInjector::crash_servers(std::vector<size_t> indexes, CrashMode mode) {
  std::erase_if(indexes, [this](size_t index) { return !cluster_.get_server(index).is_running(); });
  for (const size_t index : indexes) cluster_.get_server(index).crash(mode);
  const auto is_running = [this](size_t index) { return cluster_.get_server(index).is_running(); };
  if (has_stepped_clock_ && std::ranges::none_of(std::views::iota(size_t{0}, cluster_.get_server_count()), is_running))
    time_step_outages_.push_back(simulator_.get_wall_time());
  co_await wait_for_fault_duration();
  for (const size_t index : indexes) {
    if (index != lost_server_) cluster_.get_server(index).start();
    co_await sleep_for(simulator_, simulator_.generate_duration(0s, 50ms));
  }
}

Task<> FaultInjector::pause_process(SimulatedProcess& process) {
  if (process.is_crashed() || process.is_paused()) co_return;
  process.pause();
  co_await wait_for_fault_duration();
  if (process.is_paused()) process.resume();
}

// Pauses `process` for half of the time, for long enough that it gives up its leaderships and is bypassed.
Task<> FaultInjector::starve_process(SimulatedProcess& process) {
  const Duration maximum_stall = simulator_.generate_duration(50ms, 500ms);
  for (const Instant end_time = simulator_.get_time() + kStarvationDuration; simulator_.get_time() < end_time;) {
    if (process.is_crashed() || process.is_paused()) co_return;
    process.pause();
    co_await sleep_for(simulator_, simulator_.generate_duration(0s, maximum_stall));
    if (process.is_paused()) process.resume();
    co_await sleep_for(simulator_, simulator_.generate_duration(0s, maximum_stall));
  }
}

// Stops the clocks of one machine at a time. Its links to the other servers fail one by one before the pause, and
// return in the same order, so that it can complete old requests before it learns of a successor.
Task<> FaultInjector::pause_machine(SimulatedProcess& server) {
  if (std::exchange(has_stopped_clocks_, true)) co_return;
  SimulatedNetwork& network = cluster_.get_network();
  std::vector<SimulatedProcess*> peers;
  const size_t link_count = simulator_.generate_boolean(0.75) ? cluster_.get_server_count() : 0;
  for (size_t offset = 0, first_index = select_server(); offset < link_count; ++offset) {
    SimulatedProcess& peer = cluster_.get_server((first_index + offset) % link_count).get_process();
    if (&peer == &server) continue;
    network.partition_one_way(server, *peers.emplace_back(&peer));
    co_await sleep_for(simulator_, simulator_.generate_duration(0s, peers.size() == 1 ? 300ms : 10ms));
  }
  for (const SimulatedProcess* peer : peers) network.partition_one_way(*peer, server);
  server.pause(PauseMode::kStoppedClocks);
  co_await sleep_for(simulator_, simulator_.generate_duration(0s, kMaximumMachinePause));
  if (server.is_paused()) server.resume();
  has_stopped_clocks_ = false;
  for (const SimulatedProcess* peer : peers) {
    network.heal(server, *peer);
    co_await sleep_for(simulator_, simulator_.generate_duration(0s, 300ms));
  }
}

// Stops the clocks of a shard's preferred leader while it waits for the servers without a replica of that shard. After
// an election it hears only from these, and answers clients that were paused too and so have not found its successor.
Task<> FaultInjector::depose_leader(size_t server_index) {
  Server* server = cluster_.get_server(server_index).find_server();
  if (server == nullptr || has_stopped_clocks_) co_return;
  const proto::ServerStatus status = server->get_status(/*includes_reports=*/false);
  const std::vector<std::vector<ShardId>> shards = list_shards_by_server(*server->get_maps().get_map());
  if (server_index >= shards.size()) co_return;
  const size_t shard_count = shards[server_index].size();
  const ShardId shard = shards[server_index][shard_count == 1 ? 0 : simulator_.generate_random() % shard_count];
  const proto::ReplicaStatus* replica = find_replica(&status, shard);
  if (replica == nullptr || !replica->is_serving()) co_return;
  has_stopped_clocks_ = true;
  SimulatedNetwork& network = cluster_.get_network();
  SimulatedProcess& leader = cluster_.get_server(server_index).get_process();
  std::vector<SimulatedProcess*> voters;
  std::vector<SimulatedProcess*> other_servers;
  for (size_t index = 0; index < cluster_.get_server_count(); ++index) {
    if (index == server_index) continue;
    const bool is_voter = std::ranges::count(replica->voters(), index) > 0;
    (is_voter ? voters : other_servers).push_back(&cluster_.get_server(index).get_process());
  }
  for (const SimulatedProcess* peer : other_servers) network.partition(leader, *peer);
  const Instant deadline = simulator_.get_time() + kMaximumMachinePause;
  while (simulator_.get_time() < deadline && !has_undecided_transaction(cluster_.get_server(server_index), shard)) {
    co_await sleep_for(simulator_, 10ms);
  }
  co_await sleep_for(simulator_, simulator_.generate_duration(10ms, 100ms));

  for (const SimulatedProcess* peer : voters) network.partition(leader, *peer);
  leader.pause(PauseMode::kStoppedClocks);
  std::vector<SimulatedProcess*> paused_processes{&leader};
  for (SimulatedClient* client : load_.get_clients()) {
    if (simulator_.generate_boolean(0.75)) paused_processes.emplace_back(&client->get_process())->pause();
  }
  co_await sleep_for(simulator_, simulator_.generate_duration(1500ms, kMaximumMachinePause));

  for (const SimulatedProcess* peer : other_servers) network.heal(leader, *peer);
  for (SimulatedProcess* process : paused_processes) {
    if (process->is_paused()) process->resume();
  }
  has_stopped_clocks_ = false;
  co_await sleep_for(simulator_, simulator_.generate_duration(100ms, 700ms));
  for (const SimulatedProcess* peer : voters) network.heal(leader, *peer);
}

Task<> FaultInjector::stop_and_restart_server(size_t index) {
  cluster_.get_server(index).request_stop();
  co_await sleep_for(simulator_, kStopDuration);
  co_await wait_for_fault_duration();
  if (index != lost_server_) cluster_.get_server(index).start();
}

// Half of the time the connections end during the pause, so that the recalls of the client's leases never arrive.
Task<> FaultInjector::pause_client_machine(SimulatedProcess& client) {
  if (client.is_crashed() || client.is_paused() || std::exchange(has_stopped_clocks_, true)) co_return;
  client.pause(PauseMode::kStoppedClocks);
  if (simulator_.generate_boolean(0.5)) cluster_.get_network().reset_connections(client);
  co_await sleep_for(simulator_, simulator_.generate_duration(0s, kMaximumMachinePause));
  if (client.is_paused()) client.resume();
  has_stopped_clocks_ = false;
}

Task<> FaultInjector::isolate_process(SimulatedProcess& process) {
  cluster_.get_network().isolate(process);
  co_await wait_for_fault_duration();
  cluster_.get_network().heal(process);
}

// Half of the time the peers are all other servers, so that clients still reach a deposed leader.
Task<> FaultInjector::partition_process(SimulatedProcess& process, bool is_one_way) {
  SimulatedNetwork& network = cluster_.get_network();
  std::vector<SimulatedProcess*> peers{&select_process(), &select_process()};
  if (simulator_.generate_boolean(0.5)) {
    peers.clear();
    for (size_t index = 0; index < cluster_.get_server_count(); ++index) {
      peers.push_back(&cluster_.get_server(index).get_process());
    }
  }
  std::erase(peers, &process);
  const bool is_outgoing = simulator_.generate_boolean(0.5);
  for (const SimulatedProcess* peer : peers) {
    spdlog::info("simulation: partition between {} and {}", process.get_name(), peer->get_name());
    if (!is_one_way || is_outgoing) network.partition_one_way(process, *peer);
    if (!is_one_way || !is_outgoing) network.partition_one_way(*peer, process);
  }
  co_await wait_for_fault_duration();
  for (const SimulatedProcess* peer : peers) network.heal(process, *peer);
}

Task<> FaultInjector::delay_messages() {
  NetworkOptions& options = cluster_.get_network().get_options();
  options.long_delay_probability = 0.01;
  options.maximum_long_delay = simulator_.generate_duration(10ms, 2s);
  options.reset_probability = simulator_.generate_boolean(0.5) ? 0.01 : 0;
  co_await wait_for_fault_duration();
  options.long_delay_probability = options.reset_probability = 0;
}

Task<> FaultInjector::degrade_drive(Fault fault, SimulatedDrive& drive) {
  DriveOptions& options = drive.get_options();
  if (fault == Fault::kSlowDisk) options.log_latency = options.job_latency = simulator_.generate_duration(10ms, 300ms);
  if (fault == Fault::kFullDisk)
    options.capacity_bytes = drive.get_used_bytes() + simulator_.generate_integer(0, 1 << 16);
  if (fault == Fault::kDiskErrors) options.error_probability = 0.02;
  has_injected_disk_faults_ = has_injected_disk_faults_ || fault != Fault::kSlowDisk;
  co_await wait_for_fault_duration();
  options = configuration_.cluster.drive;
}

SimulatedDrive& FaultInjector::select_drive(SimulatedServer& server) {
  SimulatedDriveSet& drives = server.get_drives();
  const size_t index = simulator_.generate_random() % (drives.get_blob_drive_count() + 1);
  return index == 0 ? drives.get_primary() : drives.get_blob_drive(index - 1);
}

// The disk returns with its content, so any number of disks may be out at once.
Task<> FaultInjector::interrupt_blob_drive(SimulatedServer& server) {
  SimulatedDriveSet& drives = server.get_drives();
  DriveOptions& options =
      drives.get_blob_drive(simulator_.generate_random() % drives.get_blob_drive_count()).get_options();
  const int64_t kind = simulator_.generate_integer(0, 2);
  if (kind == 0) options.is_hung = true;
  if (kind == 1) options.is_mounted = false;
  if (kind == 2) options.error_probability = 1;
  co_await wait_for_fault_duration();
  co_await wait_for_fault_duration();
  options = configuration_.cluster.drive;
}

// The disk becomes empty or old, or changes its path with another one. Or a duplicate of another disk, of this server
// or of any other, is at its path for a while.
Task<> FaultInjector::replace_blob_drive(size_t server_index) {
  const ScopeGuard lock = co_await blob_drive_mutex_.acquire();
  SimulatedServer& server = cluster_.get_server(server_index);
  deletion_checker_.record_damage(server_index);
  const auto select_blob_drive = [this](SimulatedServer& owner) -> SimulatedDrive& {
    return owner.get_drives().get_blob_drive(simulator_.generate_random() % owner.get_drives().get_blob_drive_count());
  };
  SimulatedDrive& drive = select_blob_drive(server);
  const std::shared_ptr<const DriveImage> image = drive.save_image();
  const int64_t kind = simulator_.generate_integer(0, 4);
  if (kind == 0) co_return drive.replace_device();
  if (kind == 1) {
    SimulatedDrive& other = select_blob_drive(server);
    drive.replace_device(other.save_image().get());
    co_return other.replace_device(image.get());
  }
  if (kind >= 3) {
    SimulatedServer& owner = kind == 3 ? server : cluster_.get_server(select_server());
    drive.replace_device(select_blob_drive(owner).save_image().get());
  }
  const ScopeGuard restore_device([this, server_index, &drive, image] {
    deletion_checker_.record_damage(server_index);
    drive.replace_device(image.get());
  });
  co_await wait_for_fault_duration();
}

bool FaultInjector::may_damage_drive(Fault fault, size_t server_index) {
  const ClusterMapHandle map = cluster_.get_admin().get_maps().get_map();
  if (lost_server_ || has_two_damaged_servers_ || std::cmp_greater_equal(server_index, map->servers_size()))
    return false;
  if (fault == Fault::kOldDisk) return old_images_.contains(server_index);
  return fault != Fault::kLostServer || count_usable_servers() > kReplicaCount;
}

// A disk that is damaged already takes all further damage.
Task<> FaultInjector::damage_drive(Fault fault, size_t server_index) {
  server_index = damaged_server_.value_or(server_index);
  if (!may_damage_drive(fault, server_index)) co_return;
  SimulatedServer& server = cluster_.get_server(server_index);
  SimulatedDrive& drive = server.get_drive();
  damaged_server_ = server_index;
  deletion_checker_.record_damage(server_index);
  has_injected_disk_faults_ = true;
  const size_t damage_count = ++damage_count_;
  if (fault == Fault::kCorruptBlob || fault == Fault::kCorruptFile) has_latent_damage_ = true;
  if (fault == Fault::kCorruptBlob)
    co_return cluster_.corrupt_files(server_index, "blob", simulator_.generate_integer(1, 30));
  if (fault == Fault::kLostServer) {
    count_event<"campaign.server_lost">();
    lost_server_ = server_index;
    co_return cluster_.destroy_server(server_index);
  }
  if (fault == Fault::kBlobDiskReplacement) {
    ++running_replacement_count_;
    co_await replace_blob_drive(server_index);
    co_await sleep_for(simulator_, kDiskDetectionDelay + configuration_.maximum_fault_duration);
    --running_replacement_count_;
  } else {
    server.crash(CrashMode::kPowerLoss);
    if (fault == Fault::kCorruptFile)
      cluster_.corrupt_files(server_index, simulator_.generate_boolean(0.5) ? "log" : "", 1);
    if (fault == Fault::kEmptyDisk) drive.wipe();
    if (fault == Fault::kOldDisk) drive.restore_image(*old_images_[server_index]);
    co_await wait_for_fault_duration();
    if (server_index == lost_server_) co_return;
    server.start();
  }
  if (has_latent_damage_) co_return;
  const Status status = co_await cluster_.get_admin().wait_until_healthy(kAdministratorTimeout);
  // An earlier replacement of a blob disk may still restore its old image, which damages this server again.
  if (status && damage_count == damage_count_ && running_replacement_count_ == 0) damaged_server_.reset();
}

// One follower is excluded and returns, the other is cut off near that promotion, and the leader then loses its disk
// while only the follower that was cut off can answer it.
Task<> FaultInjector::interrupt_promotion(size_t server_index) {
  Server* server = cluster_.get_server(server_index).find_server();
  if (server == nullptr || is_interrupting_promotion_) co_return;
  const proto::ServerStatus status = server->get_status(/*includes_reports=*/false);
  const auto replica = std::ranges::find(status.replicas(), 2, &proto::ReplicaStatus::followers_size);
  if (replica == status.replicas().end()) co_return;
  is_interrupting_promotion_ = true;
  SimulatedNetwork& network = cluster_.get_network();
  SimulatedProcess& learner = cluster_.get_server(replica->followers(0).server()).get_process();
  SimulatedProcess& voter = cluster_.get_server(replica->followers(1).server()).get_process();
  network.isolate(learner);
  co_await sleep_for(simulator_, configuration_.cluster.server.replication.raft.exclusion_delay + 300ms);
  network.heal(learner);
  co_await sleep_for(simulator_, simulator_.generate_duration(0s, 200ms));
  network.isolate(voter);
  co_await sleep_for(simulator_, simulator_.generate_duration(200ms, 1s));
  count_event<"campaign.promotion_interrupted">();
  network.heal(voter);
  network.isolate(learner);
  fault_tasks_.spawn(damage_drive(Fault::kEmptyDisk, server_index));
  co_await sleep_for(simulator_, 3s);
  network.heal(learner);
  is_interrupting_promotion_ = false;
}

void FaultInjector::crash_client() {
  if (crashed_client_count_ == kMaximumCrashedClientCount) return;
  ++crashed_client_count_;
  select_client().crash(simulator_.generate_boolean(0.5) ? CrashMode::kProcessExit : CrashMode::kPowerLoss);
  load_.start_client();
}

size_t FaultInjector::count_usable_servers() {
  const size_t member_count = cluster_.get_admin().get_maps().get_map()->servers_size();
  return member_count - removed_servers_.size() - (lost_server_ ? 1 : 0);
}

// The cluster refuses a removal that leaves too few servers. Unlike count_usable_servers(), it excludes failed ones.
bool FaultInjector::is_expected_refusal(const Status& status) const {
  return has_error(status, ErrorCode::kInvalidArgument) &&
         status.error().message.find("would leave fewer than") != std::string::npos &&
         get_server_failure_count() > initial_server_failure_count_;
}

// One change at a time keeps the index of each server equal to its id. The rebalances still overlap.
Task<> FaultInjector::change_membership(Fault fault, size_t server_index) {
  if (membership_mutex_.get_used_count() > 0) co_return;
  const ScopeGuard guard = co_await membership_mutex_.acquire();
  co_await sleep_for(simulator_, simulator_.generate_duration(0s, 1s));
  const Status status = co_await send_membership_change(fault, server_index);
  if (!status) membership_status_ = status;
}

Task<Status> FaultInjector::send_membership_change(Fault fault, size_t server_index) {
  AdminClient& admin = cluster_.get_admin();
  if (fault == Fault::kServerAddition) {
    if (cluster_.get_server_count() + configuration_.added_server_count > kMaximumServerCount) co_return Status();
    co_return co_await cluster_.add_servers(configuration_.added_server_count);
  }
  if (fault == Fault::kServerRemoval) {
    if (count_usable_servers() <= kReplicaCount || std::ranges::count(removed_servers_, server_index) > 0) {
      co_return Status();
    }
    count_event<"campaign.server_removed">();
    spdlog::info("simulation: server{} is removed", server_index);
    removed_servers_.push_back(server_index);
    const Status status = co_await admin.remove_servers({ServerId(server_index)}, kAdministratorTimeout);
    co_return is_expected_refusal(status) ? Status() : status;
  }
  proto::ChangeClusterRequest request;
  if (fault == Fault::kShardAddition) {
    count_event<"campaign.shards_added">();
    request.set_shards_per_server(2 * configuration_.cluster.shards_per_server);
    co_return co_await admin.change_cluster(request, kAdministratorTimeout);
  }
  if (fault == Fault::kVoterCountChange) {
    count_event<"campaign.voter_count_changed">();
    request.set_voter_count(get_voter_count(*admin.get_maps().get_map()) == kReplicaCount ? kDefaultVoterCount
                                                                                          : kReplicaCount);
    co_return co_await admin.change_cluster(request, kAdministratorTimeout);
  }
  request.set_is_paused(true);
  HLFS_CO_TRY(co_await admin.change_cluster(request, kAdministratorTimeout));
  co_await wait_for_fault_duration();
  request.set_is_paused(false);
  co_return co_await admin.change_cluster(request, kAdministratorTimeout);
}

}  // namespace hlfs
