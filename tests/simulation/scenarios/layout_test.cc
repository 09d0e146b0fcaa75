// Scenarios 7 to 10: outdated layouts and pointer entries.
#include <set>

#include "simulation/scenarios/scenario.h"
#include "support/expected_events.h"

namespace hlfs::history {
namespace {

TEST_P(MigrationScenario, ClientThatMissedLayoutChangeIsRedirected) {
  const auto make_name = [this](const char* prefix) { return find_name_on(kNewShard, prefix); };
  const FileId file_id = create_file(make_name("moving"));
  for (const char* prefix : {"unlinked", "renamed"}) create_file(make_name(prefix));
  create_directory(make_name("removed"));
  const std::vector<std::pair<Operation, std::optional<ErrorCode>>> cases{
      {make_lookup(make_name("x")), {}},
      {make_create(make_name("x")), ErrorCode::kExists},
      {make_create_directory(make_name("x")), ErrorCode::kExists},
      {make_create_symlink(make_name("x")), ErrorCode::kExists},
      {make_link(make_name("moving"), make_name("x")), ErrorCode::kExists},
      {make_unlink(make_name("unlinked")), {}},
      {make_remove_directory(make_name("removed")), {}},
      {make_rename(make_name("renamed"), make_name("target")), {}}};
  std::vector<SimulatedClient*> paused_clients;
  while (paused_clients.size() < cases.size()) {
    SimulatedClient& client = *paused_clients.emplace_back(&cluster_.add_client());
    EXPECT_OK(cluster_.execute(client, make_lookup({kRootId, "scenario"})));
    client.get_process().pause();
  }
  reach_step(file_id);
  const FileId created_id = create_file(make_name("x"));
  // At "handoff.switched" the create precedes the handoff, which then takes the new entry along.
  if (!is_step_one_of({"handoff.released", "handoff.prepared", "handoff.committed"}) &&
      !GetParam().step.starts_with("move.")) {
    finish_rebalance();
  }

  for (size_t index = 0; index < cases.size(); ++index) {
    const auto& [operation, expected_error] = cases[index];
    const uint64_t refusal_count = get_event_count("race.stale_layout_refused");
    paused_clients[index]->get_process().resume();
    const Result<Outcome> result = cluster_.execute(*paused_clients[index], operation);
    EXPECT_TRUE(expected_error ? check_failure(result, *expected_error) : check_success(result)) << index;
    EXPECT_GT(get_event_count("race.stale_layout_refused"), refusal_count) << index;
  }
  expect_name(make_name("x"), created_id, 1);
}

// rsync's temporary names of one file, which share a hash. They have the maximum length, and their bucket moves.
class LargeBucketScenario : public Scenario {
 protected:
  explicit LargeBucketScenario(size_t maximum_entry_count = ShardOptions().maximum_bucket_entry_count)
      : Scenario({.server = {.cluster_id = 1, .shard = {.maximum_bucket_entry_count = maximum_entry_count}}}) {
    has_complete_history_ = false;
  }

  static std::string make_name(const std::string& stem, size_t index) { return fmt::format(".{}.a{:05}", stem, index); }
  EntryName get_name(size_t index) const { return {directory_id_, make_name(stem_, index)}; }
  void create_files(size_t file_count) {
    constexpr size_t kTaskCount = 100;
    const auto create_part = [&](size_t first_index) -> Task<Status> {
      for (size_t index = first_index; index < file_count; index += kTaskCount)
        HLFS_CO_TRY(co_await client_.get_client().create(get_name(index), {}));
      co_return Status();
    };
    std::vector<Task<Status>> tasks;
    while (tasks.size() < kTaskCount) tasks.push_back(create_part(tasks.size()));
    run_tasks(std::move(tasks));
  }

  const std::string stem_ = find_name(directory_id_, std::string(244, 'x'), [this](const EntryName& name) {
                              return get_new_shard({directory_id_, make_name(name.name, 0)}) == kNewShard;
                            }).name;
};

TEST_P(LargeBucketScenario, FullBucketRefusesNamesAndIsHandedOff) {
  const ExpectedEvents events{"entry.bucket_full"};
  const size_t limit = ShardOptions().maximum_bucket_entry_count;
  create_files(limit);
  const EntryName other_name{directory_id_, "other"};
  create_file(other_name);
  EXPECT_ERROR(execute(make_create(get_name(limit))), ErrorCode::kNoSpace);
  EXPECT_ERROR(execute(make_link(other_name, get_name(limit))), ErrorCode::kNoSpace);
  EXPECT_ERROR(execute(make_rename(other_name, get_name(limit))), ErrorCode::kNoSpace);
  EXPECT_OK(execute(make_rename(other_name, get_name(1))));
  EXPECT_OK(execute(make_unlink(get_name(1))));
  EXPECT_OK(execute(make_create(get_name(limit))));
  EXPECT_OK(execute(make_create({directory_id_, stem_})));

  start_rebalance();
  finish_rebalance();
  EXPECT_EQ(locate_file(get_name(0)).home, kNewShard);
  EXPECT_EQ(cluster_.run_fsck().value().file_count, limit + 1);
}

class SmallBucketScenario : public LargeBucketScenario {
 protected:
  SmallBucketScenario() : LargeBucketScenario(8) {}
};

INSTANTIATE_TEST_SUITE_P(, SmallBucketScenario, testing::Values(Timing{.step = "move.staged"}), get_timing_name);

TEST_P(SmallBucketScenario, FullBucketIsScannedOnce) {
  create_files(8);
  const uint64_t scan_count = get_event_count("entry.large_bucket_scanned");
  for (size_t index = 8; index < 20; ++index) {
    EXPECT_ERROR(execute(make_create(get_name(index))), ErrorCode::kNoSpace);
    ASSERT_OK(cluster_.run_task(client_.get_client().unlink(get_name(index - 8))));
    EXPECT_OK(execute(make_create(get_name(index))));
  }
  EXPECT_EQ(get_event_count("entry.large_bucket_scanned") - scan_count, 1);
}

TEST_P(SmallBucketScenario, FullBucketRefusesOrdinaryNames) {
  const auto find_colliding_name = [this](int index) {
    EntryName name{directory_id_, "first"};
    for (int attempt = 0; attempt == 0 || get_bucket(hash_name(directory_id_, name.name)) != 0; ++attempt)
      name.name = fmt::format("{}-{}", index, attempt);
    return name;
  };
  for (int index = 0; index < 9; ++index) EXPECT_OK(execute(make_create(find_colliding_name(index))));
  EXPECT_ERROR(execute(make_create(find_colliding_name(9))), ErrorCode::kNoSpace);
}

// A bucket that an earlier release has filled without a limit.
class LargeUnlimitedBucketScenario : public LargeBucketScenario {
 protected:
  LargeUnlimitedBucketScenario() : LargeBucketScenario(SIZE_MAX) {}
};

TEST_P(LargeUnlimitedBucketScenario, OversizedBucketBlocksItsHandoffUntilNamesAreDeleted) {
  const ExpectedEvents events{"handoff.bucket_too_large"};
  create_files(20'000);

  start_rebalance();
  EXPECT_ERROR(cluster_.run_task(cluster_.get_admin().wait_for_rebalance(5s)), ErrorCode::kTimeout);
  for (size_t index = 19'000; index < 20'000; ++index)
    ASSERT_OK(cluster_.run_task(client_.get_client().unlink(get_name(index))));
  finish_rebalance();
  EXPECT_EQ(locate_file(get_name(0)).home, kNewShard);
  EXPECT_EQ(cluster_.run_fsck().value().file_count, 19'000);
}

INSTANTIATE_TEST_SUITE_P(, LargeBucketScenario, testing::Values(Timing{.step = "move.staged"}), get_timing_name);
INSTANTIATE_TEST_SUITE_P(, LargeUnlimitedBucketScenario, testing::Values(Timing{.step = "move.staged"}),
                         get_timing_name);

TEST_P(LargeScenario, OutdatedClientCreatesNamesOnNewHashedServers) {
  EXPECT_OK(execute_other(make_lookup({kRootId, "scenario"})));
  other_client_.get_process().pause();
  start_rebalance();
  finish_rebalance();
  other_client_.get_process().resume();
  for (int index = 0; index < 1000; ++index) {
    const EntryName name{directory_id_, std::to_string(index)};
    EXPECT_OK(execute_other(make_create(name)));
    EXPECT_EQ(locate_file(name).home, get_new_shard(name));
  }
}

TEST_P(MigrationScenario, InterruptedRebalanceResumesAndHidesNoName) {
  std::vector<std::pair<EntryName, FileId>> files;
  while (files.size() < 120) {
    const EntryName name{directory_id_, std::to_string(files.size())};
    files.emplace_back(name, create_file(name, 100));
  }
  const auto moved_files = std::make_shared<std::set<FileId>>();
  on_step_ = [moved_files](const ProtocolStep& step) {
    if (step.name == "move.committed") moved_files->insert(step.file_id);
  };
  const FileId moving_id = create_file(find_name_on(kNewShard, "moving"));
  reach_step(moving_id);
  interrupt_server(get_held_server());
  on_step_ = [&files, moved_files](const ProtocolStep& step) {
    const bool is_scenario_file = std::ranges::count(files, step.file_id, &std::pair<EntryName, FileId>::second) > 0;
    EXPECT_FALSE(is_scenario_file && step.name == "move.selected" && moved_files->contains(step.file_id));
  };
  if (is_forced()) {
    EXPECT_NE(cluster_.run_task(cluster_.get_admin().get_status()).value().rebalance.state, "idle");
  }

  SimulatedClient& new_client = cluster_.add_client();
  for (const auto& [name, file_id] : files) EXPECT_OK(cluster_.execute(new_client, make_lookup(name)));
  finish_rebalance();
  for (const auto& [name, file_id] : files) EXPECT_EQ(locate_file(name).home, get_new_shard(name));
}

// The four servers fail in turn, then the client.
TEST_P(OperationScenario, InterruptedRenameOrUnlinkLeavesNoBlockingEntry) {
  for (size_t round = 0; round < 2 * (kNewShard + 1); ++round) {
    const size_t failing_index = round / 2;
    const EntryName report = find_name_on(ShardId{1}, fmt::format("report{}-", round));
    const EntryName source = find_name_on(ShardId{2}, fmt::format("source{}-", round));
    const FileId file_id = create_file(source);
    const bool is_rename = round % 2 == 0;
    if (!is_rename) expect_success(make_link(source, report));
    SimulatedClient& client = cluster_.add_client();
    hold_step({file_id});
    const PendingOutcome outcome =
        start_operation(client, is_rename ? make_rename(source, report) : make_unlink(report));
    wait_for_step(5ms);
    if (failing_index == kNewShard) {
      client.crash();
      simulator_.run_for(2 * kHoldDuration);
    } else {
      interrupt_server(cluster_.get_server(failing_index));
      EXPECT_OK(wait_for_outcome(outcome));
    }

    const EntryName temporary{directory_id_, "." + report.name + ".Ab12Cd"};
    const FileId replacement_id = create_file(temporary);
    expect_success(make_rename(temporary, report));
    expect_name(report, replacement_id, 1);
    expect_success(make_unlink(report));
    const FileId later_id = create_file(report);
    expect_success(make_rename(report, temporary));
    expect_success(make_link(temporary, report));
    expect_name(report, later_id, 2);
    finish_rebalance();
    // If the leadership returned during the next operation, a recovery would commit that without reaching the step.
    const auto leads_home = [this] {
      ReplicaHost* host = cluster_.get_server(2).find_server()->find_replica_host();
      return host != nullptr && host->find_service(ShardId{2}).has_value();
    };
    ASSERT_TRUE(simulator_.run_until(leads_home, 1min));
  }
}

TEST_P(MigrationScenario, DelayedRepairDoesNotOverwriteNewerEntry) {
  const EntryName original = find_name_on(kNewShard, "a");
  const EntryName pointer = find_name_on(get_third_shard(original), "f");
  const FileId file_id = create_file(original);
  expect_success(make_link(original, pointer));
  expect_success(make_set_mode(file_id, 0640));
  reach_step(file_id);

  // The data moves to the pointer's shard while the held task still has the earlier state.
  expect_success(make_unlink(original));
  finish_rebalance();
  EXPECT_EQ(locate_file(pointer).home, get_new_shard(pointer));
  simulator_.run_for(kHoldDuration);
  expect_name(pointer, file_id, 1);
}

TEST_P(MigrationScenario, MoveOfDeposedLeaderDoesNotUndoThatOfItsSuccessor) {
  const EntryName name = find_name_on(kNewShard, "f");
  const FileId file_id = create_file(name);
  reach_step(file_id);
  SimulatedProcess& deposed_leader = get_held_server().get_process();
  deposed_leader.pause();
  simulator_.run_for(15s);
  EXPECT_EQ(locate_file(name).home, kNewShard);
  expect_success(make_append(file_id, 200, 1));

  deposed_leader.resume();
  finish_rebalance();
  EXPECT_EQ(expect_success(make_read(file_id, 0, 2000)).length(), 1200);
}

}  // namespace
}  // namespace hlfs::history
