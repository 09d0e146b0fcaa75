// A random search for the wrong answers of DeposedLeaderScenario. A client reads every name and the recent files just
// before a leader is paused and deposed. That leader then hears only from the servers without a replica of its shard.
// HLFS_FIRST_SEED and HLFS_SEED_COUNT select the runs.
#include <algorithm>
#include <set>
#include <span>

#include "simulation/scenarios/scenario.h"
#include "support/seed_range.h"

namespace hlfs::history {
namespace {

constexpr int kRoundCount = 4;
constexpr size_t kRecentOperationCount = 12;

// Returns lookups of all names of `history`, and reads of the files and directories of its latest operations.
std::vector<Operation> make_reads(const History& history) {
  std::set<std::pair<uint64_t, std::string>> names;
  for (const Operation& operation : history) {
    for (const Name& name : {operation.name(), operation.target()}) names.emplace(name.directory_id(), name.name());
  }
  std::set<uint64_t> file_ids;
  std::set<uint64_t> directory_ids;
  for (const Operation& operation : std::span(history).last(std::min(history.size(), kRecentOperationCount))) {
    const ObservedFile& file = operation.outcome().file();
    if (file.has_type() && file.type() == proto::FILE_TYPE_REGULAR) file_ids.insert(file.file_id());
    directory_ids.insert({operation.name().directory_id(), operation.target().directory_id()});
  }
  names.erase({0, ""});
  directory_ids.erase(0);
  std::vector<Operation> reads;
  reads.reserve(names.size() + 2 * (file_ids.size() + directory_ids.size()));
  for (const auto& [directory_id, name] : names) reads.push_back(make_lookup({FileId{directory_id}, name}));
  for (const uint64_t id : file_ids) {
    reads.insert(reads.end(), {make_get_attributes(FileId{id}), make_read(FileId{id}, 0, 1000)});
  }
  for (const uint64_t id : directory_ids) {
    reads.insert(reads.end(), {make_get_attributes(FileId{id}), make_list(FileId{id})});
  }
  return reads;
}

SimulatedClusterOptions make_options(uint64_t seed) {
  SimulatedClusterOptions options{.creates_wide_directories = seed % 3 != 0};
  options.server.shard.widening_entry_count = 2;
  options.server.shard.hot_request_count = 32;
  return options;
}

class RandomDepositionScenario : public Scenario {
 protected:
  RandomDepositionScenario() : Scenario(make_options(GetParam().seed)) {
    network_.get_options().reset_after_partition_probability = 0;
  }

  void depose_leader(ShardId shard) {
    SimulatedProcess& leader = get_process(shard);
    SimulatedClient& reader = cluster_.add_client();
    const auto members = cluster_.fetch_map().value()->shards(shard).members();
    std::vector<uint32_t> other_servers;
    for (uint32_t index = 0; index < cluster_.get_server_count(); ++index) {
      if (std::ranges::count(members, index) == 0) other_servers.push_back(index);
    }

    // 1. Interrupt a transaction. After a restart, the leader has to recover it.
    int64_t remaining_step_count = simulator_.generate_integer(1, 8);
    on_step_ = [&](const ProtocolStep& step) {
      if (step.server_index != shard && std::ranges::count(members, step.server_index) > 0) return;
      if (--remaining_step_count != 0) return;
      for (const uint32_t index : other_servers) network_.partition(leader, get_process(index));
    };
    simulator_.run_until([&] { return remaining_step_count <= 0; }, 10s);
    on_step_ = {};
    simulator_.run_for(simulator_.generate_duration(5ms, 30ms));
    if (generate_boolean()) restart_group(shard, members);

    // 2. The followers attest the reads, which may reach the leader only after its pause.
    if (generate_boolean()) {
      open_connection(reader, shard);
      network_.partition_one_way(reader.get_process(), leader);
    }
    std::vector<PendingOutcome> outcomes;
    for (Operation& read : make_reads(cluster_.get_history())) outcomes.push_back(start_operation(reader, read));
    simulator_.run_for(20ms);

    // 3. A successor serves the load.
    for (uint32_t index = 0; index < cluster_.get_server_count(); ++index) {
      if (index != shard) network_.partition(leader, get_process(index));
    }
    leader.pause(PauseMode::kStoppedClocks);
    reader.get_process().pause(PauseMode::kStoppedClocks);
    simulator_.run_for(8s);

    // 4. The deposed leader answers.
    for (const uint32_t index : other_servers) {
      if (generate_boolean()) network_.reset_connections(leader, &get_process(index));
      network_.heal(leader, get_process(index));
    }
    leader.resume();
    simulator_.run_for(450ms);
    network_.heal(leader, reader.get_process());
    simulator_.run_for(150ms);
    reader.get_process().resume();
    network_.heal_all();
    for (const PendingOutcome& outcome : outcomes) std::ignore = wait_for_outcome(outcome);
    ASSERT_TRUE(simulator_.run_until([&] { return is_serving(shard); }, 1min));
  }

  bool generate_boolean() { return simulator_.generate_random() % 2 == 0; }

 private:
  SimulatedProcess& get_process(uint32_t index) { return cluster_.get_server(index).get_process(); }
  // Whether the preferred server of `shard` leads it.
  bool is_serving(ShardId shard) {
    Server* server = cluster_.get_server(shard).find_server();
    ReplicaHost* host = server == nullptr ? nullptr : server->find_replica_host();
    return host != nullptr && host->find_service(shard).has_value();
  }
  void restart_group(ShardId shard, const google::protobuf::RepeatedField<uint32_t>& members) {
    for (const uint32_t index : members) cluster_.get_server(index).crash();
    for (const uint32_t index : members) cluster_.get_server(index).start();
    simulator_.run_until([&] { return is_serving(shard); }, 5s);
  }
  void open_connection(SimulatedClient& client, ShardId shard) {
    Router& router = client.get_client().get_router();
    ShardCall call = router.make_call(1s);
    call.request.mutable_ping();
    std::ignore = cluster_.run_task(router.call_shard(shard, call));
  }

  SimulatedNetwork& network_ = cluster_.get_network();
};

std::vector<Timing> list_timings() {
  std::vector<Timing> timings;
  for (const uint64_t seed : list_seeds(24)) timings.push_back({.seed = seed, .has_lazy_grants = seed % 2 == 0});
  return timings;
}

INSTANTIATE_TEST_SUITE_P(, RandomDepositionScenario, testing::ValuesIn(list_timings()), get_timing_name);

TEST_P(RandomDepositionScenario, AttestedReadsAreLinearizable) {
  for (int round = 0; round < kRoundCount; ++round) {
    ShardId shard(simulator_.generate_random() % cluster_.get_server_count());
    if (round == kRoundCount / 2) {
      start_rebalance();
      if (generate_boolean()) shard = kNewShard;
    }
    ASSERT_NO_FATAL_FAILURE(depose_leader(shard));
  }
}

}  // namespace
}  // namespace hlfs::history
