// The fixture of the failure scenarios. Each runs with its race forced at every protocol step, and with random timing
// under load.
#pragma once

#include <gmock/gmock.h>

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "client/path_client.h"
#include "history/workload/operations.h"
#include "simulation/background_load.h"
#include "simulation/simulated_cluster.h"
#include "support/assertions.h"

namespace hlfs::history {

struct Timing {
  std::string step;  // Empty: a random instant, under load.
  uint64_t seed = 1;
  bool has_lazy_grants = false;  // As on a cluster with more than grant_all_shard_count shards.
};

void PrintTo(const Timing& timing, std::ostream* output);
std::string get_timing_name(const testing::TestParamInfo<Timing>& info);
uint64_t get_event_count(const std::string& name);

// Four servers, to which a scenario adds the shard kNewShard. Every scenario ends with check_final_state().
class Scenario : public testing::TestWithParam<Timing> {
 protected:
  static constexpr ShardId kNewShard{4};
  // How long a server stays at the step. An operation that conflicts with the step finishes afterwards.
  static constexpr Duration kHoldDuration = 400ms;
  using PendingOutcome = Future<Result<Outcome>>;

  explicit Scenario(SimulatedClusterOptions options = {});
  void TearDown() override;

  // ---- Names. The old table has four shards, and the new one five. ----

  ShardId get_old_shard(const EntryName& name) const;
  ShardId get_new_shard(const EntryName& name) const;
  // Returns `prefix` and the smallest number for which `predicate` holds.
  static EntryName find_name(FileId directory_id, const std::string& prefix,
                             const std::function<bool(const EntryName&)>& predicate);
  // Returns a name that the new table assigns to `shard`. For an old shard, the old table does so too.
  EntryName find_name_on(ShardId shard, const std::string& prefix, std::optional<FileId> directory_id = {}) const;
  // Returns an old shard other than that of `name`.
  ShardId get_third_shard(const EntryName& name) const { return ShardId((get_old_shard(name) + 1) % kNewShard); }

  // ---- Operations ----

  Result<Outcome> execute(Operation operation) { return cluster_.execute(client_, std::move(operation)); }
  Result<Outcome> execute_other(Operation operation) { return cluster_.execute(other_client_, std::move(operation)); }
  // Fails the test unless the operation succeeds.
  Outcome expect_success(const Operation& operation);
  FileId create_file(const EntryName& name, uint64_t length = 1000);
  FileId create_directory(const EntryName& name);
  PendingOutcome start_operation(SimulatedClient& client, Operation operation);
  Result<Outcome> wait_for_outcome(const PendingOutcome& pending) { return cluster_.run_task(pending.get_value()); }
  void expect_name(const EntryName& name, FileId file_id, uint64_t link_count);
  FileLocation locate_file(const EntryName& name);
  // Runs `tasks` concurrently, and fails the test unless all succeed.
  void run_tasks(std::vector<Task<Status>> tasks);

  // ---- Timing ----

  // Makes the next server that reaches the test's step for one of `ids` (for any, if it is empty) stay there.
  void hold_step(std::vector<FileId> ids);
  // Runs until that has happened. With random timing, runs for up to `maximum_random_delay`.
  void wait_for_step(Duration maximum_random_delay);
  void start_rebalance(size_t server_count = 1);
  // Adds a server, and runs until the move of `file_id` or the handoff of the scenario's directory is at the step.
  void reach_step(FileId file_id);
  void finish_rebalance();
  bool is_forced() const { return !GetParam().step.empty(); }
  bool is_step_one_of(const std::vector<std::string>& steps) const;
  // With random timing, a random server.
  SimulatedServer& get_held_server() { return cluster_.get_server(held_server_index_); }
  // Cuts the power, and restarts the server in the background after an election has taken place.
  void interrupt_server(SimulatedServer& server);

  // ---- Scenarios that run at several sizes ----

  void move_file_with_links(size_t link_count);
  void list_during_rebalance(size_t file_count, size_t directory_count);
  void remove_tree_during_rebalance(size_t file_count);

  SimulatedCluster cluster_;
  Simulator& simulator_;
  SimulatedClient& client_;
  SimulatedClient& other_client_;
  FileId directory_id_;  // "/scenario"
  // Sees every step of every server.
  std::function<void(const ProtocolStep&)> on_step_;
  // Cleared by a scenario whose operations bypass the recorder and that checks each result itself.
  bool has_complete_history_ = true;

 private:
  Task<> handle_step(ProtocolStep step);

  proto::LayoutTable old_table_;
  proto::LayoutTable new_table_;
  std::optional<std::vector<FileId>> ids_to_hold_;
  size_t held_server_index_ = 0;
  std::optional<BackgroundLoad> load_;
  std::optional<Status> join_status_;
  TaskScope tasks_;
};

// At each step of the handoff of a directory and of the move of a file.
class MigrationScenario : public Scenario {};
// At each step of a transaction of a client's operation.
class OperationScenario : public Scenario {};
// Once, at the full size of a scenario.
class LargeScenario : public Scenario {
 protected:
  LargeScenario() : Scenario({.server = {.cluster_id = 1}}) {}
};

}  // namespace hlfs::history
