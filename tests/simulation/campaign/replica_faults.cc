// The faults that aim at the copies of blobs while replicas move.
#include <numeric>
#include <random>

#include "cluster_map/map_queries.h"
#include "common/event_counter.h"
#include "simulation/campaign/fault_injector.h"

namespace hlfs {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr Duration kMaximumTriggerWait = 3s;

}  // namespace

// Unlike the administrator's snapshot, it shows one instant.
ClusterSnapshot FaultInjector::read_snapshot() {
  ClusterSnapshot snapshot{.map = cluster_.get_admin().get_maps().get_map()};
  for (size_t index = 0; index < cluster_.get_server_count(); ++index) {
    Server* server = cluster_.get_server(index).find_server();
    if (server == nullptr || server->find_replica_host() == nullptr) {
      snapshot.servers.emplace_back(make_error(ErrorCode::kUnreachable));
      continue;
    }
    snapshot.servers.emplace_back(server->get_status(/*includes_reports=*/true));
    if (server->get_maps().get_map()->version() > snapshot.map->version()) snapshot.map = server->get_maps().get_map();
  }
  return snapshot;
}

proto::ShardRecord FaultInjector::select_shard() {
  const ClusterMapHandle map = read_snapshot().map;
  std::vector<proto::ShardRecord> shards(map->shards().begin(), map->shards().end());
  std::erase_if(shards, [](const proto::ShardRecord& shard) { return shard.members().empty(); });
  if (std::ranges::any_of(shards, &proto::ShardRecord::is_moving))
    std::erase_if(shards, std::not_fn(&proto::ShardRecord::is_moving));
  return shards[simulator_.generate_random() % shards.size()];
}

Task<> FaultInjector::restart_leaving_members() {
  const Instant deadline = simulator_.get_time() + kMaximumTriggerWait;
  proto::ShardRecord shard = select_shard();
  for (; shard.leaving_members().empty() && simulator_.get_time() < deadline; shard = select_shard())
    co_await sleep_for(simulator_, kPollInterval);
  for (const uint32_t index : shard.leaving_members()) {
    count_event<"campaign.leaving_member_restarted">();
    const std::array faults{Fault::kCrash, Fault::kPowerLoss, Fault::kCleanStop};
    co_await inject_fault(faults[simulator_.generate_random() % faults.size()], index);
  }
}

// One or two holders stay full for longer than a move takes.
Task<> FaultInjector::fill_blob_holders() {
  const proto::ShardRecord shard = select_shard();
  std::vector<SimulatedDrive*> drives;
  const uint64_t first_index = simulator_.generate_random() % shard.members_size();
  for (int64_t offset = simulator_.generate_integer(0, 1); offset >= 0; --offset) {
    SimulatedDriveSet& set =
        cluster_.get_server(shard.members((first_index + offset) % shard.members_size())).get_drives();
    if (set.get_blob_drive_count() == 0) drives.push_back(&set.get_primary());
    for (size_t index = 0; index < set.get_blob_drive_count(); ++index) drives.push_back(&set.get_blob_drive(index));
  }
  count_event<"campaign.blob_holder_filled">();
  has_injected_disk_faults_ = true;
  // The reserve remains, so that the log and the rows continue.
  for (SimulatedDrive* drive : drives) drive->get_options().capacity_bytes = drive->get_used_bytes() * 11 / 10;
  co_await sleep_for(simulator_, simulator_.generate_duration(2s, 12s));
  for (SimulatedDrive* drive : drives) drive->get_options() = configuration_.cluster.drive;
}

// A blob holder stays down for about the replacement timeout, and a metadata member fails in the write of a copy.
Task<> FaultInjector::crash_substitute() {
  const proto::ShardRecord shard = select_shard();
  if (shard.metadata_members().empty()) co_return;
  SimulatedServer& holder = cluster_.get_server(shard.members(simulator_.generate_random() % shard.members_size()));
  const size_t index = shard.metadata_members(simulator_.generate_random() % shard.metadata_members_size());
  holder.crash();
  const auto count_transfers = [] { return get_event_counts().at("replication.substitute_transfer_started"); };
  const uint64_t transfer_count = count_transfers();
  const Instant deadline = simulator_.get_time() + kMaximumTriggerWait;
  while (count_transfers() == transfer_count && simulator_.get_time() < deadline) co_await sleep_for(simulator_, 1ms);
  const DriveOptions& drive = configuration_.cluster.drive;
  co_await sleep_for(
      simulator_, simulator_.generate_duration(0s, drive.job_latency + configuration_.cluster.network.maximum_delay));
  count_event<"campaign.substitute_crashed">();
  co_await inject_fault(simulator_.generate_boolean(0.5) ? Fault::kCrash : Fault::kPowerLoss, index);
  co_await sleep_for(simulator_,
                     simulator_.generate_duration(0s, 2 * configuration_.cluster.server.cluster.replacement_timeout));
  holder.start();
}

// The first servers are excluded or replaced before the last ones stop. All of them start again.
Task<> FaultInjector::shut_down_slowly() {
  if (std::exchange(is_shutting_down_, true)) co_return;
  std::vector<size_t> indexes(cluster_.get_server_count());
  std::iota(indexes.begin(), indexes.end(), 0);
  const Duration maximum_gap = simulator_.generate_duration(0s, 3s);
  for (const bool is_start : {false, true}) {
    for (size_t count = indexes.size(); count > 0; --count) {
      std::swap(indexes[count - 1], indexes[simulator_.generate_random() % count]);
      SimulatedServer& server = cluster_.get_server(indexes[count - 1]);
      is_start ? server.start() : server.request_stop();
      co_await sleep_for(simulator_, simulator_.generate_duration(0s, is_start ? 200ms : maximum_gap));
    }
    if (!is_start) count_event<"campaign.cluster_shut_down">();
  }
  is_shutting_down_ = false;
}

// Five voters need no command after the loss of two data directories, which includes those of the blob disks here.
Task<> FaultInjector::empty_two_servers(size_t server_index) {
  const auto tolerates_two_losses = [this] {
    const ClusterSnapshot snapshot = read_snapshot();
    const auto has_five_voters = [](const proto::ShardRecord* group) { return list_voters(*group).size() == 5; };
    return !damaged_server_ && !has_two_damaged_servers_ &&
           std::cmp_equal(snapshot.servers.size(), snapshot.map->servers_size()) &&
           std::ranges::all_of(list_groups(*snapshot.map), has_five_voters) && summarize_cluster(snapshot).is_healthy;
  };
  const Instant deadline = simulator_.get_time() + kMaximumTriggerWait;
  while (!tolerates_two_losses()) {
    if (simulator_.get_time() >= deadline) co_return;
    co_await sleep_for(simulator_, kPollInterval);
  }
  count_event<"campaign.two_servers_emptied">();
  has_two_damaged_servers_ = has_injected_disk_faults_ = true;
  const size_t server_count = cluster_.get_server_count();
  const std::array indexes{server_index,
                           (server_index + 1 + simulator_.generate_random() % (server_count - 1)) % server_count};
  for (const size_t index : indexes) {
    SimulatedServer& server = cluster_.get_server(index);
    deletion_checker_.record_damage(index);
    server.crash(CrashMode::kPowerLoss);
    server.get_drive().wipe();
    for (size_t drive = 0; drive < server.get_drives().get_blob_drive_count(); ++drive)
      server.get_drives().get_blob_drive(drive).wipe();
  }
  for (const size_t index : indexes) {
    co_await wait_for_fault_duration();
    cluster_.get_server(index).start();
  }
  if (co_await cluster_.get_admin().wait_until_healthy(kAdministratorTimeout)) has_two_damaged_servers_ = false;
}

}  // namespace hlfs
