// Random faults against replica hosts under load. HLFS_FIRST_SEED and HLFS_SEED_COUNT select the runs.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>
#include <random>

#include "common/event_counter.h"
#include "replica_cluster.h"
#include "support/seed_range.h"

namespace hlfs {
namespace {

ReplicaClusterOptions generate_options(uint64_t seed) {
  std::mt19937_64 random(seed);
  ReplicaClusterOptions options{.seed = seed, .runs_random_operations = true};
  options.group_size = std::array{3, 3, 3, 3, 3, 1, 2, 5}[random() % 8];
  options.server_count = options.group_size + random() % 3;
  options.group_count = 1 + random() % 3;
  options.replication.raft.maximum_append_bytes = 500 << random() % 8;
  options.replication.raft.maximum_inflight_bytes = 4000 << random() % 8;
  options.replication.maximum_retained_log_bytes = 4000 << random() % 8;
  options.replication.snapshot_chunk_bytes = 200 << random() % 8;
  // Without a scrub, nothing hides a blob that replication has left out.
  if (random() % 2 == 0) options.replication.scrub_start_delay = 24h;
  options.replication.raft.exclusion_delay = std::array<Duration, 3>{300ms, 1s, 5s}[random() % 3];
  if (random() % 3 == 0) options.blob_drives.resize(1 + random() % 3);
  return options;
}

ReplicaClusterOptions generate_five_voter_options(uint64_t seed) {
  ReplicaClusterOptions options = generate_options(seed);
  options.server_count += 5 - options.group_size;
  options.group_size = 5;
  options.has_metadata_members = true;
  return options;
}

class FaultSimulation {
 public:
  explicit FaultSimulation(ReplicaClusterOptions options) : options_(std::move(options)), cluster_(options_) {}
  explicit FaultSimulation(uint64_t seed) : FaultSimulation(generate_options(seed)) {}

  // Returns the trace hash.
  uint64_t run_faults() {
    NetworkOptions& network = cluster_.get_network().get_options();
    network.maximum_delay = simulator_.generate_duration(200us, 20ms);
    if (simulator_.generate_boolean(0.5)) network.long_delay_probability = 0.001;
    if (simulator_.generate_boolean(0.5)) network.reset_probability = 0.002;
    const Duration maximum_gap = simulator_.generate_duration(300ms, 3s);
    // In an idle group every log is complete, so only the lease keeps a partitioned follower from being elected.
    const double idle_probability = simulator_.generate_boolean(0.3) ? 0.7 : 0;
    for (int step = 0; step < 40 && !testing::Test::HasFailure(); ++step) {
      cluster_.set_random_operations(!simulator_.generate_boolean(idle_probability));
      simulator_.run_for(simulator_.generate_duration(0s, simulator_.generate_boolean(0.3) ? 20ms : maximum_gap));
      update_damage();
      inject_fault();
    }
    network = {};
    cluster_.set_random_operations(true);
    heal_faults();
    for (uint32_t shard = 0; shard < options_.group_count; ++shard) {
      const uint64_t count = cluster_.get_history(shard).get_applied_count();
      const auto has_progressed = [&] {
        start_servers();
        return cluster_.get_history(shard).get_applied_count() > count + 50;
      };
      EXPECT_TRUE(simulator_.run_until(has_progressed, 30s)) << cluster_.describe_group(shard);
    }
    cluster_.set_random_operations(false);
    EXPECT_EQ(cluster_.wait_for_convergence(), "");
    return simulator_.get_trace_hash();
  }

 private:
  // The one server whose disk may lack what it acknowledged.
  struct Damage {
    uint32_t server = 0;
    bool may_include_blobs = false;
    std::map<uint32_t, uint64_t> required_counts;
  };

  uint32_t pick_server() {
    const std::optional<uint32_t> leader = cluster_.find_leader(pick_shard());
    return leader && simulator_.generate_boolean(0.4) ? *leader
                                                      : simulator_.generate_integer(0, options_.server_count - 1);
  }
  uint32_t pick_shard() { return simulator_.generate_integer(0, options_.group_count - 1); }
  // Returns a drive that has blobs.
  SimulatedDrive& pick_blob_drive(ReplicaCluster::Server& server) {
    if (options_.blob_drives.empty()) return server.drive;
    return server.drives.get_blob_drive(simulator_.generate_random() % options_.blob_drives.size());
  }
  CrashMode pick_crash_mode() {
    return simulator_.generate_boolean(0.6) ? CrashMode::kPowerLoss : CrashMode::kProcessExit;
  }

  void start_servers() {
    for (uint32_t id = 0; id < options_.server_count; ++id) cluster_.start_server(id);
  }

  void heal_faults() {
    cluster_.get_network().heal_all();
    for (uint32_t id = 0; id < options_.server_count; ++id) {
      ReplicaCluster::Server& server = cluster_.get_server(id);
      server.drive.get_options() = {};
      for (size_t index = 0; index < options_.blob_drives.size(); ++index)
        server.drives.get_blob_drive(index).get_options() = {};
      if (server.process.is_paused()) server.process.resume();
    }
    start_servers();
  }

  // The damage ends when each replica has applied a command that was committed after its recovery.
  void update_damage() {
    if (!damage_ || damage_->may_include_blobs) return;
    for (uint32_t shard = 0; shard < options_.group_count; ++shard) {
      if (!cluster_.is_member(damage_->server, shard)) continue;
      const auto status = cluster_.get_status(damage_->server, shard);
      if (!status || status->role() == proto::REPLICA_RECOVERING) return;
      const auto required = damage_->required_counts.emplace(shard, cluster_.get_history(shard).get_applied_count());
      const KeyValueReader& rows = *cluster_.get_server(damage_->server).host->find_rows(ShardId{shard});
      if (read_chain_head(rows).count <= required.first->second) return;
    }
    damage_.reset();
  }

  void damage_disk(ReplicaCluster::Server& server) {
    if (options_.group_size == 1 || (damage_ && damage_->server != server.id)) return;
    cluster_.crash_server(server.id, pick_crash_mode());
    damage_ = {.server = server.id, .may_include_blobs = damage_ && damage_->may_include_blobs};
    const int64_t kind = simulator_.generate_integer(0, 9);
    spdlog::info("damage of kind {} on server {}", kind, server.id);
    if (kind < 3) {
      server.drive.wipe();
    } else if (kind < 7 && images_.contains(server.id)) {
      server.drive.restore_image(*images_.at(server.id));
    } else if (kind == 9 && options_.replication.scrub_start_delay < 1min) {
      damage_->may_include_blobs |= pick_blob_drive(server).corrupt_random_file("/blobs/");
    } else {
      server.drive.corrupt_random_file(simulator_.generate_boolean(0.5) ? "log/" : "/rows/");
    }
    cluster_.start_server(server.id);
  }

  void move_group() {
    const uint32_t shard = pick_shard();
    if (cluster_.get_history(shard).get_term_count() == 0) return;
    std::vector<uint32_t> members(options_.server_count);
    std::iota(members.begin(), members.end(), 0);
    std::shuffle(members.begin(), members.end(), std::mt19937_64(simulator_.generate_random()));
    members.resize(options_.has_metadata_members && simulator_.generate_boolean(0.3) ? 3 : options_.group_size);
    spdlog::info("shard {} moves to {}", shard, fmt::join(members, ","));
    cluster_.move_group(shard, members);
  }

  void inject_fault() {
    ReplicaCluster::Server& server = cluster_.get_server(pick_server());
    ReplicaCluster::Server& other = cluster_.get_server(pick_server());
    const int64_t choice = simulator_.generate_integer(0, options_.blob_drives.empty() ? 107 : 119);
    spdlog::info("time={:.3f} fault={} server={} other={}", to_seconds(simulator_.get_time().time_since_epoch()),
                 choice, server.id, other.id);
    if (choice < 27) {
      heal_faults();
    } else if (choice < 40) {
      cluster_.crash_server(server.id, pick_crash_mode());
      if (simulator_.generate_boolean(0.6)) cluster_.start_server(server.id);
    } else if (choice < 43) {
      for (uint32_t id = 0; id < options_.server_count; ++id) cluster_.crash_server(id, CrashMode::kPowerLoss);
      start_servers();
    } else if (choice < 50) {
      cluster_.get_network().isolate(server.process);
    } else if (choice < 55) {
      cluster_.get_network().partition(server.process, other.process);
    } else if (choice < 60) {
      cluster_.get_network().partition_one_way(server.process, other.process);
    } else if (choice < 65) {
      if (server.is_running()) server.process.pause();
    } else if (choice < 77) {
      damage_disk(server);
    } else if (choice < 82) {
      for (uint32_t id = 0; id < options_.server_count; ++id) images_[id] = cluster_.get_server(id).drive.save_image();
    } else if (choice < 90) {
      move_group();
    } else if (choice < 94) {
      server.drive.get_options().capacity_bytes = server.drive.get_used_bytes() * 11 / 10;
    } else if (choice < 97) {
      server.drive.get_options().error_probability = 0.01;
    } else if (choice < 100) {
      server.drive.get_options().log_latency = simulator_.generate_duration(1ms, 300ms);
    } else if (choice < 106) {
      cluster_.stop_server(server.id);
    } else if (choice < 108) {
      for (uint32_t id = 0; id < options_.server_count; ++id) {
        SimulatedDrive& drive = pick_blob_drive(cluster_.get_server(id));
        if (id != server.id) drive.get_options().capacity_bytes = drive.get_used_bytes() * 11 / 10;
      }
    } else if (choice < 114) {
      pick_blob_drive(server).get_options().is_hung = true;
    } else {
      pick_blob_drive(server).get_options().is_mounted = false;
    }
  }

  const ReplicaClusterOptions options_;
  ReplicaCluster cluster_;
  Simulator& simulator_ = cluster_.get_simulator();
  std::optional<Damage> damage_;
  std::map<uint32_t, std::shared_ptr<const DriveImage>> images_;
};

TEST(FaultSimulationTest, GroupsStaySafeAndConverge) {
  const std::vector<uint64_t> seeds = list_seeds(200);
  for (const uint64_t seed : seeds) {
    std::printf("seed=%lu\n", seed);
    std::fflush(stdout);
    FaultSimulation(seed).run_faults();
    ASSERT_FALSE(HasFailure()) << "seed=" << seed;
  }
  if (seeds.size() < 200) return;
  for (const auto& [name, count] : get_event_counts()) {
    // Only an operator causes these.
    if (name == "raft.recovery_forced" || name == "raft.promotion_forced") continue;
    if (name == "raft.activation_forced") continue;
    if (name == "raft.longest_log_promoted" || name == "replication.diverged_replica_discarded") continue;
    // These faults restore no disk of a sole voter, because an isolated one cannot detect that.
    if (name == "raft.obsolete_sole_voter_detected") continue;
    // MetadataMemberTest covers these.
    if (name.starts_with("replication.substitute_")) continue;
    // BlobDiskTest covers this.
    if (name == "replication.orphaned_blobs_removed") continue;
    // test_damage_reports.py covers this.
    if (name == "replication.corrupt_rows_detected") continue;
    if (name.starts_with("raft.") || name.starts_with("replication.")) EXPECT_GT(count, 0) << name;
  }
}

TEST(FaultSimulationTest, GroupsWithMetadataMembersStaySafeAndConverge) {
  for (const uint64_t seed : list_seeds(100)) {
    std::printf("seed=%lu\n", seed);
    std::fflush(stdout);
    FaultSimulation(generate_five_voter_options(seed)).run_faults();
    ASSERT_FALSE(HasFailure()) << "seed=" << seed;
  }
}

TEST(FaultSimulationTest, SeedDeterminesTheTrace) {
  const uint64_t trace_hash = FaultSimulation(7).run_faults();
  EXPECT_EQ(FaultSimulation(7).run_faults(), trace_hash);
}

}  // namespace
}  // namespace hlfs
