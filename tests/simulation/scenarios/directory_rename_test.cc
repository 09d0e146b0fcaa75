// Renames that give a directory another parent. Every test also ends with a check of its history and with fsck.
#include "simulation/scenarios/scenario.h"
#include "simulation/shard_contacts.h"
#include "support/expected_events.h"

namespace hlfs::history {
namespace {

// The directories a/b and c/d, each on another shard.
class DirectoryRenameScenario : public Scenario {
 protected:
  // Starts the rename, which then holds its locks until resume_rename_ is notified.
  PendingOutcome start_suspended_rename(SimulatedClient& client, const EntryName& source, const EntryName& target) {
    is_suspended_ = false;
    cluster_.set_step_hook([this](ProtocolStep step) -> Task<> {
      if (step.name == "operation.prepared" && !std::exchange(is_suspended_, true)) co_await resume_rename_.wait();
    });
    PendingOutcome outcome = start_operation(client, make_rename(source, target));
    EXPECT_TRUE(simulator_.run_until([this] { return is_suspended_; }, 1min));
    simulator_.run_for(100ms);
    return outcome;
  }
  // Without hints the commit is serial. It locks `a` only at its decision, so only its lock of `c` prevents the cycle.
  void cross_serial_rename(bool crashes_home_of_ancestor) {
    const PendingOutcome rename = start_suspended_rename(cluster_.add_client(), a_, {d_id_, "a"});
    if (crashes_home_of_ancestor) interrupt_server(cluster_.get_server(2));
    const PendingOutcome crossed = start_operation(other_client_, make_rename(c_, {b_id_, "c"}));
    simulator_.run_for(8s);
    resume_rename_.notify_all();
    EXPECT_OK(wait_for_outcome(rename));
    EXPECT_ERROR(wait_for_outcome(crossed), ErrorCode::kInvalidArgument);
  }

  const EntryName a_ = find_name_on(ShardId{0}, "a");
  const FileId a_id_ = create_directory(a_);
  const EntryName b_ = find_name_on(ShardId{1}, "b", a_id_);
  const FileId b_id_ = create_directory(b_);
  const EntryName c_ = find_name_on(ShardId{2}, "c");
  const FileId c_id_ = create_directory(c_);
  const EntryName d_ = find_name_on(ShardId{3}, "d", c_id_);
  const FileId d_id_ = create_directory(d_);
  Notifier resume_rename_;

 private:
  bool is_suspended_ = false;
};

INSTANTIATE_TEST_SUITE_P(, DirectoryRenameScenario, testing::Values(Timing{.step = "forced"}), get_timing_name);

TEST_P(DirectoryRenameScenario, RenamesWithTheSameAncestorsDoNotWaitForEachOther) {
  for (const char* name : {"first", "second"}) create_directory({b_id_, name});
  const PendingOutcome first = start_suspended_rename(client_, {b_id_, "first"}, {d_id_, "first"});
  expect_success(make_rename({b_id_, "second"}, {d_id_, "second"}));
  EXPECT_FALSE(first.is_ready());
  resume_rename_.notify_all();
  EXPECT_OK(wait_for_outcome(first));
}

TEST_P(DirectoryRenameScenario, OutdatedHintDoesNotHideACycle) {
  EXPECT_OK(execute_other(make_rename(c_, {b_id_, "c"})));
  const ExpectedEvents events{"rename.parent_hint_outdated", "rename.cycle_refused"};
  EXPECT_ERROR(execute(make_rename(a_, {d_id_, "a"})), ErrorCode::kInvalidArgument);
}

TEST_P(DirectoryRenameScenario, OutdatedHintCausesNoRefusal) {
  EXPECT_OK(execute_other(make_rename(b_, {d_id_, "b"})));
  const ExpectedEvents events{"rename.parent_hint_outdated"};
  expect_success(make_rename(a_, {b_id_, "a"}));
}

TEST_P(DirectoryRenameScenario, HintMayNameADeletedDirectory) {
  EXPECT_OK(execute_other(make_rename(d_, {directory_id_, "d"})));
  EXPECT_OK(execute_other(make_remove_directory(c_)));
  simulator_.run_for(1min);
  expect_success(make_rename(a_, {d_id_, "a"}));
}

TEST_P(DirectoryRenameScenario, HintsMayFormACycle) {
  EXPECT_OK(execute_other(make_rename(d_, {directory_id_, "d"})));
  EXPECT_OK(execute_other(make_rename(c_, {d_id_, "c"})));
  expect_success(make_get_attributes(c_id_));
  expect_success(make_rename(a_, {c_id_, "a"}));
}

TEST_P(DirectoryRenameScenario, ClientNeedsOnlyTheIdsOfBothParents) {
  const ExpectedEvents events{"rename.parent_hint_missing"};
  EXPECT_OK(cluster_.execute(cluster_.add_client(), make_rename(b_, {d_id_, "b"})));
  EXPECT_ERROR(cluster_.execute(cluster_.add_client(), make_rename(c_, {b_id_, "c"})), ErrorCode::kInvalidArgument);
}

TEST_P(DirectoryRenameScenario, LockOfAnAncestorLastsUntilTheDecision) { cross_serial_rename(false); }

TEST_P(DirectoryRenameScenario, LockOfAnAncestorSurvivesTheCrashOfItsLeader) { cross_serial_rename(true); }

TEST_P(DirectoryRenameScenario, AcknowledgedRenameSurvivesTheLossOfItsDecision) {
  const EntryName target = find_name_on(ShardId{3}, "a", d_id_);
  // The first transaction with a participant commits serially, because the coordinator does not know its clock.
  expect_success(make_rename(a_, target));
  expect_success(make_rename(target, a_));
  contact_shards(cluster_, client_.get_client());
  const ExpectedEvents events{"transaction.committed_in_parallel", "transaction.recovery_committed"};
  expect_success(make_rename(a_, target));
  interrupt_server(cluster_.get_server(0));
  EXPECT_ERROR(execute_other(make_rename(c_, {b_id_, "c"})), ErrorCode::kInvalidArgument);
  expect_name(target, a_id_, 1);
}

Task<Status> rename_until_stopped(Client& client, EntryName source, EntryName target, const bool& is_stopped) {
  while (!is_stopped) {
    HLFS_CO_TRY(co_await client.rename(source, target));
    std::swap(source, target);
  }
  co_return Status();
}

TEST_P(DirectoryRenameScenario, OverlappingSharedLocksDoNotStarveTheRenameOfAnAncestor) {
  has_complete_history_ = false;
  bool is_stopped = false;
  std::vector<Task<Status>> tasks;
  for (int index = 0; index < 16; ++index) {
    const std::string name = std::to_string(index);
    create_directory({b_id_, name});
    tasks.push_back(rename_until_stopped(client_.get_client(), {b_id_, name}, {d_id_, name}, is_stopped));
  }
  cluster_.set_step_hook(
      [this](ProtocolStep) -> Task<> { co_await sleep_for(simulator_, simulator_.generate_duration(0s, 20ms)); });
  const auto rename_ancestor = [&]() -> Task<Status> {
    co_await sleep_for(simulator_, 500ms);
    const auto renamed = co_await run_with_timeout(simulator_, 2s, other_client_.get_client().rename(c_, {a_id_, "c"}));
    is_stopped = true;
    if (!renamed) co_return make_error(ErrorCode::kTimeout);
    HLFS_CO_TRY(*renamed);
    co_return Status();
  };
  tasks.push_back(rename_ancestor());
  run_tasks(std::move(tasks));
}

TEST_P(MigrationScenario, CrossedDirectoryRenamesRaceTheMoveOfAnAncestor) {
  const EntryName first = find_name_on(kNewShard, "a");
  const EntryName second = find_name_on(get_third_shard(first), "c");
  const FileId first_id = create_directory(first);
  const FileId first_child_id = create_directory({first_id, "b"});
  const FileId second_child_id = create_directory({create_directory(second), "d"});
  reach_step(first_id);

  const PendingOutcome rename = start_operation(client_, make_rename(second, {first_child_id, "c"}));
  const Result<Outcome> crossed = execute(make_rename(first, {second_child_id, "a"}));
  const Result<Outcome> original = wait_for_outcome(rename);
  EXPECT_OK(original ? original : crossed);
  EXPECT_ERROR(original ? crossed : original, ErrorCode::kInvalidArgument);
}

}  // namespace
}  // namespace hlfs::history
