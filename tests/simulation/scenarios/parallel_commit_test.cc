// The recovery of staged transactions. Every test also ends with a check of its history and with fsck.
#include "shard/shard.h"
#include "simulation/scenarios/scenario.h"
#include "support/expected_events.h"

namespace hlfs::history {
namespace {

constexpr ShardId kHome{1};
// Long enough for a message, and too short for a deferred entry to be written.
constexpr Duration kMessageDuration = 2ms;

class ParallelCommitScenario : public Scenario {
 protected:
  explicit ParallelCommitScenario(SimulatedClusterOptions options = {}) : Scenario(std::move(options)) {
    // The only server without a replica of kHome, so that its faults leave the coordinator's log alone.
    const ClusterMapHandle map = cluster_.fetch_map().value();
    while (std::ranges::count(map->shards(kHome).members(), holder_.value) > 0) holder_ = ShardId{holder_ + 1};
    target_ = find_name_on(holder_, "target");
    // Acquires the holder's grant and opens the connections.
    expect_success(make_link(source_, target_));
    expect_success(make_unlink(target_));
    simulator_.run_for(5s);
  }

  SimulatedProcess& get_process(ShardId shard) { return cluster_.get_server(shard).get_process(); }
  void wait_for_event(const std::string& name) {
    const uint64_t count = get_event_count(name);
    ASSERT_TRUE(simulator_.run_until([&] { return get_event_count(name) > count; }, 1min)) << name;
  }
  // The prepare arrives once the partition heals. The client crashes, so it does not repeat the link.
  void start_link_with_delayed_prepare() {
    SimulatedNetwork& network = cluster_.get_network();
    network.get_options().reset_after_partition_probability = 0;
    network.partition_one_way(get_process(kHome), get_process(holder_));
    start_operation(other_client_, make_link(source_, target_));
    simulator_.run_for(20ms);
    other_client_.crash();
  }
  // The power fails before the coordinator has written its deferred entries.
  void interrupt_coordinator() {
    simulator_.run_for(kMessageDuration);
    interrupt_server(cluster_.get_server(kHome));
  }
  // Starts `operation`, which then stays undecided for the rest of the coordinator's term.
  PendingOutcome start_undecided_operation(Operation operation) {
    is_suspended_ = false;
    cluster_.set_step_hook([this](ProtocolStep step) -> Task<> {
      if (step.name == "operation.prepared" && !std::exchange(is_suspended_, true)) co_await sleep_for(simulator_, 1h);
    });
    PendingOutcome outcome = start_operation(other_client_, std::move(operation));
    EXPECT_TRUE(simulator_.run_until([this] { return is_suspended_; }, 1min));
    simulator_.run_for(100ms);
    return outcome;
  }

  const EntryName source_ = find_name_on(kHome, "source");
  const FileId file_id_ = create_file(source_);
  ShardId holder_{0};
  EntryName target_;

 private:
  bool is_suspended_ = false;
};

INSTANTIATE_TEST_SUITE_P(, ParallelCommitScenario, testing::Values(Timing{.step = "forced"}), get_timing_name);

TEST_P(ParallelCommitScenario, AcknowledgedLinkSurvivesTheLossOfItsDecision) {
  const ExpectedEvents events{"transaction.committed_in_parallel", "transaction.recovery_committed"};
  expect_success(make_link(source_, target_));
  interrupt_coordinator();
  // A read waits at the new leader while the answer to its query is delayed.
  wait_for_event("transaction.recovery_found_marker");
  cluster_.get_network().isolate(get_process(holder_));
  const PendingOutcome read = start_operation(client_, make_get_attributes(file_id_));
  wait_for_event("lock.waited");
  cluster_.get_network().heal_all();
  EXPECT_EQ(wait_for_outcome(read).value_or(Outcome()).file().link_count(), 2);
  expect_name(target_, file_id_, 2);
}

TEST_P(ParallelCommitScenario, AcknowledgedRemoveDirectorySurvivesTheLossOfItsDecision) {
  const EntryName name = find_name_on(kHome, "directory");
  const EntryName child = find_name_on(holder_, "child", create_directory(name));
  create_file(child);
  expect_success(make_unlink(child));
  const ExpectedEvents events{"transaction.recovery_committed"};
  expect_success(make_remove_directory(name));
  interrupt_coordinator();
  EXPECT_TRUE(has_error(execute(make_lookup(name)), ErrorCode::kNotFound));
  EXPECT_TRUE(has_error(execute(make_create(child)), ErrorCode::kNotFound));
}

TEST_P(ParallelCommitScenario, RepeatedRenameGetsTheReplyOfTheRecovery) {
  const ExpectedEvents events{"transaction.recovery_committed", "client_record.repeat_answered"};
  const PendingOutcome rename = start_undecided_operation(make_rename(source_, target_));
  interrupt_coordinator();
  EXPECT_OK(wait_for_outcome(rename));
  expect_name(target_, file_id_, 1);
}

TEST_P(ParallelCommitScenario, RecoveryAbortsRenameThatFoundFileToReplace) {
  const FileId replaced_id = create_file(target_);
  const EntryName other_name = find_name_on(holder_, "other");
  expect_success(make_link(target_, other_name));
  const ExpectedEvents events{"transaction.recovery_found_result", "transaction.recovery_aborted"};
  const PendingOutcome rename = start_undecided_operation(make_rename(source_, target_));
  interrupt_coordinator();
  EXPECT_OK(wait_for_outcome(rename));
  expect_name(target_, file_id_, 1);
  expect_name(other_name, replaced_id, 1);
}

TEST_P(ParallelCommitScenario, UndecidedLinkBlocksNoReadAndNoOtherLink) {
  const ExpectedEvents events{"transaction.predecessor_overtaken"};
  const PendingOutcome first_link = start_undecided_operation(make_link(source_, target_));
  expect_name(source_, file_id_, 1);
  EXPECT_EQ(expect_success(make_link(source_, find_name_on(holder_, "second"))).file().link_count(), 2);
  interrupt_coordinator();
  EXPECT_EQ(wait_for_outcome(first_link).value_or(Outcome()).file().link_count(), 3);
}

TEST_P(ParallelCommitScenario, RecoveryDecidesLinksOfOneFileInLogOrder) {
  const ExpectedEvents events{"transaction.recovery_waited_for_predecessor"};
  // The second link is local, so its recovery needs no query.
  const EntryName local_target = find_name_on(kHome, "local");
  expect_success(make_link(source_, find_name_on(kHome, "second")));
  const PendingOutcome first_link = start_undecided_operation(make_link(source_, target_));
  const PendingOutcome second_link = start_undecided_operation(make_link(source_, local_target));
  interrupt_coordinator();
  EXPECT_EQ(wait_for_outcome(first_link).value_or(Outcome()).file().link_count(), 3);
  EXPECT_EQ(wait_for_outcome(second_link).value_or(Outcome()).file().link_count(), 4);
}

TEST_P(ParallelCommitScenario, AbortAfterTimeoutIsLoggedBeforeItIsRevealed) {
  const ExpectedEvents events{"transaction.abort_logged"};
  SimulatedNetwork& network = cluster_.get_network();
  network.partition_one_way(get_process(holder_), get_process(kHome));
  const PendingOutcome link = start_operation(client_, make_link(source_, target_));
  simulator_.run_for(50ms);
  network.partition(get_process(holder_), get_process(kHome));
  wait_for_event("transaction.intent_aborted");
  for (uint32_t shard = 0; shard < kNewShard; ++shard) {
    if (shard != kHome) network.partition(get_process(ShardId{shard}), get_process(kHome));
  }
  simulator_.run_for(kMessageDuration);
  network.reset_connections(get_process(kHome));
  interrupt_server(cluster_.get_server(kHome));
  network.heal_all();
  EXPECT_OK(wait_for_outcome(link));
  expect_name(target_, file_id_, 2);
}

TEST_P(ParallelCommitScenario, DeposedCoordinatorDoesNotCommitWithLateIntent) {
  const ExpectedEvents events{"transaction.decision_logged_without_lease"};
  SimulatedNetwork& network = cluster_.get_network();
  start_link_with_delayed_prepare();
  // After its pause, the coordinator hears from the participant, but not from its successor.
  for (uint32_t shard = 0; shard < kNewShard; ++shard) {
    if (shard != kHome && shard != holder_) network.partition(get_process(ShardId{shard}), get_process(kHome));
  }
  get_process(kHome).pause();
  wait_for_event("transaction.recovery_aborted");
  network.heal(get_process(kHome), get_process(holder_));
  simulator_.run_for(150ms);
  get_process(kHome).resume();
  simulator_.run_for(1s);
  network.heal_all();
  expect_name(source_, file_id_, 1);
}

// A recovery would query that shard forever, with the file locked.
TEST_P(ParallelCommitScenario, LinkWithHintToUnknownShardLeavesTheFileReadable) {
  Router& router = other_client_.get_client().get_router();
  ShardCall call = router.make_call(kPeerTimeout, Delivery::kAtMostOnce);
  proto::Link& link = *call.request.mutable_link();
  link.set_file_id(file_id_);
  *link.mutable_source() = router.make_name_reference(source_.directory_id, source_.name);
  *link.mutable_target() = router.make_name_reference(target_.directory_id, target_.name);
  link.mutable_target()->set_holder_hint(1000);
  std::optional<ShardResult> reply;
  other_client_.get_tasks().spawn(store_result(router.call_shard(kHome, call), reply));
  simulator_.run_for(100ms);
  interrupt_coordinator();
  ASSERT_TRUE(simulator_.run_until([&] { return reply.has_value(); }, 1min));
  EXPECT_FALSE(reply->has_value());
  expect_name(source_, file_id_, 1);
}

// A later leader commits a transaction whose abort was only proposed, so the locks must prevent leases until then.
class UncommittedAbortScenario : public ParallelCommitScenario {
 protected:
  UncommittedAbortScenario() : ParallelCommitScenario(make_options()) {}

  // The leases outlast an election.
  static SimulatedClusterOptions make_options() {
    SimulatedClusterOptions options;
    options.server.shard.directory_lease_duration = 2s;
    options.server.shard.read_lease_duration = options.client.single_file_lease_duration = 2s;
    options.client.uses_read_leases = true;
    return options;
  }

  // Starts `operation`, whose prepare succeeds but times out. The coordinator has lost its followers, but not its
  // lease.
  PendingOutcome start_operation_with_uncommitted_abort(Operation operation) {
    SimulatedNetwork& network = cluster_.get_network();
    network.get_options().reset_after_partition_probability = 0;
    network.partition_one_way(get_process(holder_), get_process(kHome));
    PendingOutcome outcome = start_operation(other_client_, std::move(operation));
    simulator_.run_for(kPeerTimeout - 300ms);
    for (uint32_t shard = 0; shard < kNewShard; ++shard) {
      if (shard != kHome) network.partition(get_process(ShardId{shard}), get_process(kHome));
    }
    wait_for_event("transaction.abort_logged");
    return outcome;
  }
  // Returns the server other than the first leader that serves kHome.
  ShardId find_successor() {
    for (uint32_t index = 0; index < kNewShard; ++index) {
      const proto::ServerStatus status = cluster_.get_server(index).find_server()->get_status(false);
      for (const proto::ReplicaStatus& replica : status.replicas()) {
        if (index != kHome && replica.shard() == kHome && replica.is_serving()) return ShardId{index};
      }
    }
    ADD_FAILURE() << "shard " << kHome.value << " has no new leader";
    return kHome;
  }
  void commit_in_recovery(const PendingOutcome& outcome) {
    const ExpectedEvents events{"transaction.recovery_committed"};
    EXPECT_OK(wait_for_outcome(outcome));
  }
};

INSTANTIATE_TEST_SUITE_P(, UncommittedAbortScenario, testing::Values(Timing{.step = "forced"}), get_timing_name);

TEST_P(UncommittedAbortScenario, RemovedDirectoryIsNotCached) {
  const EntryName name = find_name_on(kHome, "directory");
  const EntryName child = find_name_on(holder_, "child", create_directory(name));
  create_file(child);
  expect_success(make_unlink(child));
  simulator_.run_for(15s);  // The leases expire.
  const PendingOutcome removal = start_operation_with_uncommitted_abort(make_remove_directory(name));
  expect_success(make_lookup(name));
  commit_in_recovery(removal);
  EXPECT_TRUE(has_error(execute(make_lookup(name)), ErrorCode::kNotFound));
}

TEST_P(UncommittedAbortScenario, OldLinkCountIsNotCached) {
  const PendingOutcome link = start_operation_with_uncommitted_abort(make_link(source_, target_));
  expect_name(source_, file_id_, 1);
  commit_in_recovery(link);
  expect_name(source_, file_id_, 2);
}

TEST_P(UncommittedAbortScenario, AbortOfRecoveryIsOverturnedByLateIntent) {
  SimulatedNetwork& network = cluster_.get_network();
  start_link_with_delayed_prepare();
  get_process(kHome).pause();
  // The second leader finds no intent, and loses its followers before it has sent the abort.
  wait_for_event("transaction.recovery_aborted");
  const ShardId second_leader = find_successor();
  for (uint32_t shard = 0; shard < kNewShard; ++shard) {
    if (shard != second_leader) network.partition(get_process(ShardId{shard}), get_process(second_leader));
  }
  network.heal(get_process(kHome), get_process(holder_));
  get_process(kHome).resume();
  const PendingOutcome read = start_operation(client_, make_lookup(source_));
  wait_for_event("transaction.recovery_committed");
  EXPECT_OK(wait_for_outcome(read));
  EXPECT_OK(cluster_.execute(cluster_.add_client(), make_lookup(target_)));
  expect_name(source_, file_id_, 2);
}

}  // namespace
}  // namespace hlfs::history
