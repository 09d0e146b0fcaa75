// A deposed leader finishes a handoff that its successor has already repeated.
#include "layout/layout_table.h"
#include "layout/name_hash.h"
#include "simulation/cluster/three_voters.h"
#include "simulation/scenarios/scenario.h"

namespace hlfs::history {
namespace {

class DeposedHandoffScenario : public Scenario {
 protected:
  static constexpr uint64_t kNextWeight = 2;

  SimulatedProcess& get_process(size_t index) { return cluster_.get_server(index).get_process(); }

  // Creates directories on the new shard, each with an entry that each old shard hands off to it in the next table.
  std::vector<EntryName> create_moving_entries() {
    ServerWeights weights;
    for (uint32_t server = 0; server <= kNewShard; ++server)
      weights[ServerId{server}] = server == kNewShard ? kNextWeight : 1;
    const proto::LayoutTable next_table = create_next_table(cluster_.fetch_map().value()->tables(1), weights);
    std::vector<EntryName> names;
    for (int index = 0; index < 8; ++index) {
      const FileId directory_id = create_directory(find_name_on(kNewShard, fmt::format("directory{}-", index)));
      for (uint32_t shard = 0; shard < kNewShard; ++shard) {
        create_file(names.emplace_back(find_name(directory_id, "file", [&](const EntryName& name) {
          return get_new_shard(name) == shard &&
                 find_owner(next_table, get_bucket(hash_name(name.directory_id, name.name))) == kNewShard;
        })));
      }
    }
    return names;
  }

  SimulatedNetwork& network_ = cluster_.get_network();
  bool has_started_handoff_ = false;
};

INSTANTIATE_TEST_SUITE_P(, DeposedHandoffScenario, testing::Values(Timing{.step = "forced"}), get_timing_name);

TEST_P(DeposedHandoffScenario, LookupFindsTheEntriesThatTheSuccessorHasAdopted) {
  use_three_voters(cluster_);  // Step 1 needs servers without a replica.
  network_.get_options().reset_after_partition_probability = 0;
  start_rebalance();
  finish_rebalance();
  const std::vector<EntryName> names = create_moving_entries();
  SimulatedClient& reader = cluster_.add_client();
  cluster_.set_step_hook([this](ProtocolStep step) -> Task<> {
    if (step.name == "handoff.switched" && step.server_index == kNewShard && !std::exchange(has_started_handoff_, true))
      co_await sleep_for(simulator_, 50ms);
  });
  proto::ChangeClusterRequest change;
  change.mutable_server_change()->set_server_id(kNewShard);
  change.mutable_server_change()->set_weight(kNextWeight);
  change.set_is_paused(true);
  ASSERT_OK(cluster_.run_task(cluster_.get_admin().change_cluster(change)));
  simulator_.run_for(10s);  // The replicas move first.
  change.Clear();
  change.set_is_paused(false);
  std::optional<Status> resume_status;
  TaskScope command;
  command.spawn(store_result(cluster_.get_admin().change_cluster(change), resume_status));
  ASSERT_TRUE(simulator_.run_until([this] { return has_started_handoff_; }, 1min));

  // 1. The prepares to the servers without a replica are delayed.
  SimulatedProcess& leader = get_process(kNewShard);
  Router& router = reader.get_client().get_router();
  ShardCall ping = router.make_call(1s);
  ping.request.mutable_ping();
  ASSERT_OK(cluster_.run_task(router.call_shard(kNewShard, ping)));
  const auto members = router.get_maps().get_map()->shards(kNewShard).members();
  std::vector<uint32_t> other_servers;
  for (uint32_t index = 0; index < kNewShard; ++index) {
    if (std::ranges::count(members, index) == 0)
      network_.partition(leader, get_process(other_servers.emplace_back(index)));
  }
  simulator_.run_for(60ms);

  // 2. The followers attest the lookups, which are delayed too.
  network_.partition_one_way(reader.get_process(), leader);
  std::vector<PendingOutcome> lookups;
  lookups.reserve(names.size());
  for (const EntryName& name : names) lookups.push_back(start_operation(reader, make_lookup(name)));
  simulator_.run_for(20ms);

  // 3. A successor adopts the entries, so the delayed prepares return none.
  for (uint32_t index = 0; index < kNewShard; ++index) network_.partition(leader, get_process(index));
  for (SimulatedProcess* process : {&leader, &reader.get_process()}) process->pause(PauseMode::kStoppedClocks);
  simulator_.run_for(8s);
  for (const uint32_t index : other_servers) network_.heal(leader, get_process(index));
  leader.resume();
  simulator_.run_for(200ms);
  network_.heal(leader, reader.get_process());
  simulator_.run_for(150ms);
  reader.get_process().resume();
  network_.heal_all();
  for (const PendingOutcome& lookup : lookups) EXPECT_OK(wait_for_outcome(lookup));
  finish_rebalance();
}

}  // namespace
}  // namespace hlfs::history
