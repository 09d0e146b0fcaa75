#include "simulation/campaign/run_configuration.h"

#include <fmt/ranges.h>

#include <random>

#include "simulator/simulated_threads.h"

namespace hlfs {
namespace {

// Uses no standard distribution, whose results differ between libraries.
class Generator {
 public:
  explicit Generator(uint64_t seed) : engine_(seed) {}

  template <class T>
  T select_value(std::initializer_list<T> values) {
    return values.begin()[engine_() % values.size()];
  }
  bool generate_one_in(uint64_t count) { return engine_() % count == 0; }

 private:
  std::mt19937_64 engine_;
};

void vary_server_options(Generator& generator, ServerOptions& options) {
  ShardOptions& shard = options.shard;
  shard.directory_lease_duration = generator.select_value<Duration>({20ms, 100ms, 500ms, 2s});
  shard.move_delay = generator.select_value<Duration>({0ms, 0ms, 20ms, 500ms});
  shard.inline_write_bytes = generator.select_value<size_t>({1, 64, 64, 16 << 10});
  shard.listing_page_size = generator.select_value<size_t>({1, 2, 1024});
  shard.batch_row_count = generator.select_value<size_t>({1, 2, 4, 256});
  ReplicationOptions& replication = options.replication;
  replication.flush_threshold_bytes = generator.select_value<size_t>({1 << 10, 8 << 10, 1 << 20});
  replication.flush_interval = generator.select_value<Duration>({1s, 3s, 60s});
  replication.maximum_retained_log_bytes = generator.select_value<size_t>({1 << 10, 32 << 10, 1 << 20});
  replication.snapshot_chunk_bytes = generator.select_value<size_t>({1 << 10, 64 << 10});
  replication.deferral_delay = generator.select_value<Duration>({1ms, 5ms, 100ms});
  replication.raft.maximum_append_bytes = generator.select_value<size_t>({256, 1 << 20});
  options.cluster.replacement_timeout = generator.select_value<Duration>({2s, 5s, 20s});
}

// Leaving out some kinds of operations makes the others collide more often.
void vary_workload(Generator& generator, history::WorkloadOptions& options) {
  options.name_count = generator.select_value<uint32_t>({2, 4, 8, 30});
  if (generator.generate_one_in(3)) return;
  for (uint32_t& weight : options.weights) weight *= generator.select_value<uint32_t>({0, 1, 1, 5});
  for (const history::Action action : {history::Action::kLookup, history::Action::kCreate}) {
    options.weights[static_cast<size_t>(action)] += 6;
  }
}

std::vector<Fault> select_faults(Generator& generator) {
  std::vector<Fault> faults;
  if (generator.generate_one_in(10)) return faults;
  const auto rarity = generator.select_value<uint64_t>({1, 3, 6, 12});
  for (int index = 0; index <= static_cast<int>(Fault::kRebalancePause); ++index) {
    if (generator.generate_one_in(rarity)) faults.push_back(static_cast<Fault>(index));
  }
  if (generator.generate_one_in(2)) faults.push_back(Fault::kPowerLoss);
  return faults;
}

}  // namespace

RunConfiguration generate_configuration(uint64_t seed) {
  Generator generator(seed);
  RunConfiguration configuration{.cluster = {.seed = seed}};
  SimulatedClusterOptions& cluster = configuration.cluster;
  cluster.server_count = generator.select_value<size_t>({3, 3, 3, 4, 4, 5, 6});
  vary_server_options(generator, cluster.server);
  vary_workload(generator, cluster.workload);
  cluster.client.uses_leases = !generator.generate_one_in(5);
  cluster.client.entry_cache_size = generator.select_value<size_t>({2, 1 << 10, 1 << 10});
  cluster.client.operation_timeout = generator.select_value<Duration>({2s, 5min, 5min, 5min});
  cluster.client.shows_read_link_counts = seed % 4 != 1;
  cluster.client.shows_changed_link_counts = seed % 2 == 0;
  cluster.network.maximum_delay = generator.select_value<Duration>({100us, 500us, 5ms});
  cluster.drive.log_latency = generator.select_value<Duration>({100us, 1ms, 10ms});
  cluster.drive.job_latency = generator.select_value<Duration>({200us, 2ms, 10ms});

  configuration.client_count = generator.select_value<size_t>({2, 3, 4});
  configuration.workers_per_client = generator.select_value<size_t>({1, 2});
  configuration.initial_action_count = generator.select_value<size_t>({0, 10, 30, 60});
  configuration.archive_file_count = generator.generate_one_in(10) ? 100 : 0;
  configuration.added_server_count = generator.select_value<size_t>({1, 1, 2, 3});
  configuration.duration = generator.select_value<Duration>({3s, 6s, 12s});
  configuration.faults = select_faults(generator);
  configuration.maximum_fault_gap = generator.select_value<Duration>({500ms, 2s, 4s});
  configuration.maximum_fault_duration = generator.select_value<Duration>({100ms, 2s, 4s});
  configuration.step_fault_probability = generator.select_value({0.0, 0.01, 0.05});
  configuration.step_delay_probability = generator.select_value({0.0, 0.1, 0.5});
  configuration.maximum_step_delay = generator.select_value<Duration>({5ms, 50ms, 500ms});
  configuration.has_locked_counter = generator.generate_one_in(5);
  configuration.has_delegated_file = seed % 7 == 3;  // A draw would change the other values of every seed.
  cluster.server.shard.grant_all_shard_count = generator.select_value<size_t>({0, 0, 4, 32});
  ReplicationOptions& replication = cluster.server.replication;
  if (generator.generate_one_in(10)) replication.maximum_uncommitted_bytes = 1 << 10;
  if (generator.generate_one_in(10)) replication.raft.maximum_inflight_bytes = 1 << 10;
  if (generator.generate_one_in(10)) cluster.client.write_buffer_bytes = cluster.client.content_cache_bytes = 1;
  cluster.creates_wide_directories = generator.select_value({false, false, true, true});
  cluster.server.shard.widening_entry_count = generator.select_value<size_t>({1, 1, 2, 16});
  if (cluster.server.shard.widening_entry_count == 16) cluster.server.shard.widening_bytes = 100;
  if (generator.generate_one_in(5)) replication.maximum_backlog_bytes = 1 << 10;
  if (!configuration.faults.empty() && generator.generate_one_in(3)) {
    configuration.faults.insert(configuration.faults.end(), 3, Fault::kMachinePause);
  }
  replication.raft.exclusion_delay = generator.select_value<Duration>({300ms, 1s, 5s});
  if (!configuration.faults.empty() && generator.generate_one_in(3)) configuration.faults.push_back(Fault::kCleanStop);
  if (!configuration.faults.empty() && generator.generate_one_in(4)) {
    configuration.faults.push_back(Fault::kInterruptedPromotion);
  }
  FlowOptions& flow = cluster.server.flow;
  if (generator.generate_one_in(4)) flow.transfer_budget_bytes = generator.select_value<size_t>({1, 1 << 10});
  if (generator.generate_one_in(4)) flow.metadata_slot_count = flow.metadata_batch_count = 2;
  cluster.server.shard.hot_request_count = generator.select_value<size_t>({2, 8, 32, 1024});
  cluster.blob_drives.assign(generator.select_value<size_t>({0, 0, 0, 1, 2, 4}), cluster.drive);
  if (!cluster.blob_drives.empty() && !configuration.faults.empty()) {
    for (const Fault fault : {Fault::kBlobDiskOutage, Fault::kBlobDiskReplacement}) {
      configuration.faults.insert(configuration.faults.end(), generator.select_value<size_t>({0, 1, 3}), fault);
    }
  }
  if (generator.generate_one_in(3)) cluster.shards_per_server = generator.select_value<uint32_t>({2, 2, 2, 3, 4, 8});
  if (cluster.shards_per_server <= 2 && !configuration.faults.empty() && generator.generate_one_in(8)) {
    configuration.faults.push_back(Fault::kShardAddition);
  }
  if (generator.generate_one_in(3)) cluster.server.cluster.minimum_precopy_bytes = 0;
  if (generator.generate_one_in(2)) {
    cluster.server.partitions = {.partition_count = generator.select_value<size_t>({2, 32}),
                                 .minimum_parallel_event_count = generator.select_value<size_t>({0, 0, 2}),
                                 .run_jobs = run_jobs_in_order};
    cluster.network.delivery_interval = generator.select_value<Duration>({1ns, 1ms, 3ms});
  }
  if (generator.generate_one_in(4)) replication.recent_blob_bytes = 8 << 10;
  if (!configuration.faults.empty() && generator.generate_one_in(4)) {
    configuration.faults.push_back(Fault::kVoterCountChange);
  }
  if (seed % 12 == 6) configuration.faults.insert(configuration.faults.end(), 2, Fault::kStarvation);
  return configuration;
}

RunConfiguration generate_move_configuration(uint64_t seed) {
  RunConfiguration configuration = generate_configuration(seed);
  Generator generator(~seed);
  SimulatedClusterOptions& cluster = configuration.cluster;
  cluster.server_count = generator.select_value<size_t>({5, 6, 6, 7});
  cluster.shards_per_server = 1;
  cluster.server.shard.inline_write_bytes = 1;
  cluster.drive.background_latency = generator.select_value<Duration>({0ms, 20ms, 100ms});
  cluster.blob_drives.assign(generator.select_value<size_t>({0, 0, 0, 2}), cluster.drive);
  configuration.added_server_count = 1;
  configuration.archive_file_count = 40;
  configuration.duration = 12s;
  configuration.maximum_fault_gap = 2s;
  configuration.maximum_fault_duration = generator.select_value<Duration>({2s, 4s});
  configuration.step_fault_probability = generator.select_value({0.0, 0.0, 0.01});
  configuration.faults = {Fault::kServerRemoval, Fault::kLeavingMemberRestart};
  for (const Fault fault :
       {Fault::kServerRemoval, Fault::kVoterCountChange, Fault::kLeavingMemberRestart, Fault::kFullBlobHolders,
        Fault::kSubstituteCrash, Fault::kSlowShutdown, Fault::kTwoEmptyServers}) {
    if (generator.generate_one_in(2)) configuration.faults.push_back(fault);
  }
  for (const Fault fault :
       {Fault::kPowerLoss, Fault::kPause, Fault::kCorruptBlob, Fault::kEmptyDisk, Fault::kOldDisk}) {
    if (generator.generate_one_in(4)) configuration.faults.push_back(fault);
  }
  return configuration;
}

RunConfiguration generate_precopy_configuration(uint64_t seed) {
  RunConfiguration configuration = generate_configuration(seed);
  SimulatedClusterOptions& cluster = configuration.cluster;
  cluster.server_count = 5;
  cluster.shards_per_server = 1;
  cluster.server.shard.inline_write_bytes = 1;
  cluster.server.cluster.minimum_precopy_bytes = 0;
  cluster.server.cluster.poll_interval = 200ms;
  cluster.drive.background_latency = 100ms;
  cluster.blob_drives.clear();
  configuration.added_server_count = 5;
  configuration.archive_file_count = 60;
  configuration.duration = 8s;
  configuration.step_delay_probability = 0.5;
  configuration.maximum_step_delay = 2s;
  std::erase_if(configuration.faults, [](Fault fault) {
    return fault == Fault::kBlobDiskOutage || fault == Fault::kBlobDiskReplacement || fault == Fault::kShardAddition;
  });
  return configuration;
}

std::string describe_configuration(const RunConfiguration& configuration) {
  const SimulatedClusterOptions& cluster = configuration.cluster;
  const ShardOptions& shard = cluster.server.shard;
  std::vector<int> faults;
  faults.reserve(configuration.faults.size());
  for (const Fault fault : configuration.faults) faults.push_back(static_cast<int>(fault));
  return fmt::format(
      "servers={}+{} clients={}x{} duration={}s faults={} archive_file_count={} batch_row_count={} "
      "listing_page_size={} inline_write_bytes={} lease={}s operation_timeout={}s replacement_timeout={}s "
      "blob_disks={} shards_per_server={}",
      cluster.server_count, configuration.added_server_count, configuration.client_count,
      configuration.workers_per_client, to_seconds(configuration.duration), faults, configuration.archive_file_count,
      shard.batch_row_count, shard.listing_page_size, shard.inline_write_bytes,
      to_seconds(shard.directory_lease_duration), to_seconds(cluster.client.operation_timeout),
      to_seconds(cluster.server.cluster.replacement_timeout), cluster.blob_drives.size(), cluster.shards_per_server);
}

}  // namespace hlfs
