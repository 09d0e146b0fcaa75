// The recovery of provisional transactions. Every test also ends with a check of its history and with fsck.
#include "shard/shard.h"
#include "simulation/scenarios/scenario.h"
#include "simulation/shard_contacts.h"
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
    holder_ = find_server_without_replica(kHome);
    target_ = find_name_on(holder_, "target");
    // Acquires the holder's grant and opens the connections.
    expect_success(make_link(source_, target_));
    expect_success(make_unlink(target_));
    simulator_.run_for(5s);
    for (SimulatedClient* client : {&client_, &other_client_}) contact_shards(cluster_, client->get_client());
  }

  ShardId find_server_without_replica(ShardId shard) {
    const ClusterMapHandle map = cluster_.fetch_map().value();
    uint32_t server = 0;
    while (std::ranges::count(map->shards(shard).members(), server) > 0) ++server;
    return ShardId{server};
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

TEST_P(ParallelCommitScenario, DecisionOutlastsThePartitionOfOneOfTwoParticipants) {
  uint32_t other_holder = 0;
  while (other_holder == kHome || other_holder == holder_) ++other_holder;
  const EntryName link = find_name_on(ShardId{other_holder}, "link");
  expect_success(make_link(source_, link));
  simulator_.run_for(1s);
  bool is_partitioned = false;
  on_step_ = [&](const ProtocolStep& step) {
    if (step.name != "operation.committed" || std::exchange(is_partitioned, true)) return;
    EXPECT_EQ(step.shard, kHome);
    cluster_.get_network().partition(get_process(kHome), get_process(holder_));
    cluster_.get_network().reset_connections(get_process(holder_));
  };
  const PendingOutcome rename = start_operation(client_, make_rename(link, target_));
  simulator_.run_for(3 * kPeerTimeout);
  ASSERT_TRUE(is_partitioned);
  cluster_.get_network().reset_connections(get_process(holder_));  // Discards the delayed decision.
  cluster_.get_network().heal_all();
  EXPECT_OK(wait_for_outcome(rename));
  expect_name(target_, file_id_, 2);
}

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

TEST_P(ParallelCommitScenario, UndecidedLinkBlocksReadsButNoOtherLink) {
  const ExpectedEvents events{"transaction.predecessor_overtaken"};
  const PendingOutcome first_link = start_undecided_operation(make_link(source_, target_));
  // Of the same client, and so with a provisional record. Its decision must survive a power loss directly afterwards.
  const PendingOutcome second_link =
      start_operation(other_client_, make_link(source_, find_name_on(holder_, "second")));
  EXPECT_EQ(wait_for_outcome(second_link).value_or(Outcome()).file().link_count(), 2);
  const PendingOutcome read = start_operation(client_, make_lookup(source_));
  interrupt_coordinator();
  EXPECT_EQ(wait_for_outcome(read).value_or(Outcome()).file().link_count(), 3);
  EXPECT_EQ(wait_for_outcome(first_link).value_or(Outcome()).file().link_count(), 3);
}

TEST_P(ParallelCommitScenario, LinkCountsTheUndecidedLinkOfAKilledClient) {
  const ExpectedEvents events{"transaction.recovery_committed"};
  start_undecided_operation(make_link(source_, target_));
  other_client_.crash();
  const PendingOutcome link = start_operation(client_, make_link(source_, find_name_on(holder_, "second")));
  simulator_.run_for(100ms);
  interrupt_coordinator();
  EXPECT_EQ(wait_for_outcome(link).value_or(Outcome()).file().link_count(), 3);
  expect_name(source_, file_id_, 3);
}

TEST_P(ParallelCommitScenario, ModeChangeCountsTheUndecidedLinkOfAKilledClient) {
  const ExpectedEvents events{"transaction.recovery_committed"};
  start_undecided_operation(make_link(source_, target_));
  other_client_.crash();
  std::optional<Result<Attributes>> file;
  TaskScope tasks;
  tasks.spawn(store_result(client_.get_client().set_attributes(file_id_, {.mode = 0644}), file));
  simulator_.run_for(100ms);
  interrupt_coordinator();
  cluster_.run_task(tasks.wait_until_empty());
  EXPECT_EQ(file->value_or(Attributes()).link_count(), 2);
}

// The first link's wait for its holder is the longest that a link of another client has to wait.
TEST_P(ParallelCommitScenario, LinkToASilentShardDelaysAnotherClientsLinkOnlyOnce) {
  cluster_.get_network().partition(get_process(kHome), get_process(holder_));
  const PendingOutcome blocked_link = start_operation(other_client_, make_link(source_, target_));
  simulator_.run_for(100ms);
  const Instant start_time = simulator_.get_time();
  for (int index = 0; index < 20; ++index) {
    const Instant deadline = std::max(start_time + kPeerTimeout, simulator_.get_time()) + 200ms;
    const EntryName name = find_name_on(kHome, fmt::format("link_{}_", index));
    EXPECT_EQ(expect_success(make_link(source_, name)).file().link_count(), index + 2);
    EXPECT_LT(simulator_.get_time(), deadline) << "index=" << index;
    simulator_.run_for(300ms);
  }
  cluster_.get_network().heal_all();
  EXPECT_OK(wait_for_outcome(blocked_link));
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
  const ExpectedEvents events{"transaction.fenced_prepare_refused"};
  SimulatedNetwork& network = cluster_.get_network();
  start_link_with_delayed_prepare();
  // After its pause, the coordinator hears from the participant, but not from its successor.
  for (uint32_t shard = 0; shard < kNewShard; ++shard) {
    if (shard != kHome && shard != holder_) network.partition(get_process(ShardId{shard}), get_process(kHome));
  }
  get_process(kHome).pause(PauseMode::kStoppedClocks);
  wait_for_event("transaction.recovery_aborted");
  network.heal(get_process(kHome), get_process(holder_));
  simulator_.run_for(150ms);
  get_process(kHome).resume();
  simulator_.run_for(1s);
  network.heal_all();
  expect_name(source_, file_id_, 1);
}

TEST_P(ParallelCommitScenario, RenameOnAPausedMachineLeavesTheFileOneName) {
  const ExpectedEvents events{"transaction.fenced_prepare_refused"};
  SimulatedNetwork& network = cluster_.get_network();
  expect_success(make_rename(source_, target_));
  network.get_options().reset_after_partition_probability = 0;
  network.partition_one_way(get_process(kHome), get_process(holder_));
  const PendingOutcome rename = start_operation(client_, make_rename(target_, source_));
  simulator_.run_for(20ms);
  for (uint32_t shard = 0; shard < kNewShard; ++shard) {
    if (shard != kHome && shard != holder_) network.partition(get_process(ShardId{shard}), get_process(kHome));
  }
  const std::vector machine{&get_process(kHome), &client_.get_process()};
  for (SimulatedProcess* process : machine) process->pause(PauseMode::kStoppedClocks);
  wait_for_event("transaction.recovery_aborted");
  simulator_.run_for(100ms);
  network.heal(get_process(kHome), get_process(holder_));
  for (SimulatedProcess* process : machine) process->resume();
  EXPECT_OK(wait_for_outcome(rename));
  network.heal_all();
  simulator_.run_for(5s);
  expect_name(source_, file_id_, 1);
}

TEST_P(ParallelCommitScenario, FenceSurvivesAPowerLossOfTheParticipant) {
  SimulatedProcess& process = simulator_.add_process("coordinator");
  Client coordinator(process, process.get_network(), {get_process(kHome).get_address()}, {});
  ASSERT_OK(cluster_.run_task(coordinator.connect()));
  Router& router = coordinator.get_router();
  proto::TransactionId transaction_id;
  transaction_id.set_coordinator(kNewShard);
  transaction_id.set_term(7);
  ShardCall query = router.make_call(1min);
  *query.request.mutable_query_intent()->mutable_transaction_id() = transaction_id;
  ASSERT_OK(cluster_.run_task(router.call_shard(holder_, query)));
  for (size_t index = 0; index < kNewShard; ++index) interrupt_server(cluster_.get_server(index));
  simulator_.run_for(10s);

  for (const Term term : {6, 7}) {
    const ExpectedEvents events{"transaction.fenced_prepare_refused"};
    transaction_id.set_term(term);
    ShardCall prepare = router.make_call(5s);
    proto::Intent& intent = *prepare.request.mutable_prepare()->mutable_intent();
    *intent.mutable_transaction_id() = transaction_id;
    *intent.mutable_action()->mutable_put_entry()->mutable_name() =
        router.make_name_reference(target_.directory_id, target_.name);
    EXPECT_FALSE(cluster_.run_task(router.call_shard(holder_, prepare)).has_value());
  }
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

// A deposed leader completes a request with another shard's answer, which its successor's changes have affected. The
// request arrived while that leader was current, so its attestation is valid.
class DeposedLeaderScenario : public ParallelCommitScenario {
 protected:
  DeposedLeaderScenario() { network_.get_options().reset_after_partition_probability = 0; }

  // Lets the request of `client_` arrive at the leader of `shard`, and then pauses the machine of both.
  void pause_leader_and_client(ShardId shard = kHome) {
    simulator_.run_for(20ms);
    for (uint32_t index = 0; index < kNewShard; ++index) {
      if (index != shard) network_.partition(get_process(ShardId{index}), get_process(shard));
    }
    get_process(shard).pause(PauseMode::kStoppedClocks);
    client_.get_process().pause(PauseMode::kStoppedClocks);
  }
  // The leader hears from `peer`, which has no replica of `shard`, and answers before it learns of its successor.
  void resume_leader_and_client(ShardId peer, ShardId shard = kHome) {
    network_.heal(get_process(shard), get_process(peer));
    get_process(shard).resume();
    simulator_.run_for(600ms);
    client_.get_process().resume();
    network_.heal_all();
  }
  bool has_role(proto::ReplicaRole role) {
    Server* server = cluster_.get_server(kHome).find_server();
    return server != nullptr && std::ranges::any_of(server->get_status(false).replicas(), [=](const auto& replica) {
             return replica.shard() == kHome && replica.role() == role;
           });
  }

  SimulatedNetwork& network_ = cluster_.get_network();
  SimulatedProcess& leader_ = get_process(kHome);
};

INSTANTIATE_TEST_SUITE_P(, DeposedLeaderScenario, testing::Values(Timing{.step = "forced"}), get_timing_name);

// The coordinator has deleted its commit record, and therefore reports an abort.
TEST_P(DeposedLeaderScenario, ParticipantDoesNotHideAnAcknowledgedLink) {
  create_file(target_);
  const EntryName name = find_name_on(kHome, "link");
  cluster_.set_step_hook([this](ProtocolStep step) -> Task<> {
    if (step.name == "operation.prepared") network_.partition(get_process(holder_), leader_);
    co_return;
  });
  ASSERT_OK(execute_other(make_link(target_, name)));
  cluster_.set_step_hook([](ProtocolStep /*step*/) -> Task<> { co_return; });
  const PendingOutcome lookup = start_operation(client_, make_lookup(name));
  pause_leader_and_client();
  simulator_.run_for(15s);
  network_.reset_connections(get_process(holder_));  // Drops the resolve.
  resume_leader_and_client(holder_);
  EXPECT_OK(wait_for_outcome(lookup));
}

// The participant has deleted its commit marker, and therefore reports a missing intent.
TEST_P(DeposedLeaderScenario, RecoveryDoesNotHideAnAcknowledgedLink) {
  expect_success(make_link(source_, target_));
  for (size_t index = 0; index < kNewShard; ++index) cluster_.get_server(index).crash();
  for (size_t index = 0; index < kNewShard; ++index) cluster_.get_server(index).start();
  ASSERT_TRUE(simulator_.run_until([this] { return has_role(proto::REPLICA_LEADER); }, 1s));
  network_.partition(leader_, get_process(holder_));
  const PendingOutcome read = start_operation(client_, make_get_attributes(file_id_));
  wait_for_event("lock.waited");
  pause_leader_and_client();
  simulator_.run_for(15s);
  const ExpectedEvents events{"transaction.recovery_aborted"};
  resume_leader_and_client(holder_);
  EXPECT_EQ(wait_for_outcome(read).value_or(Outcome()).file().link_count(), 2);
}

// The source and the target never exist at the same time, so kExists would be wrong.
TEST_P(DeposedLeaderScenario, LinkDoesNotCombineAnOldSourceWithANewTarget) {
  // A client that has cached the source's file id would repeat the link after any error.
  const EntryName source = find_name_on(kHome, "uncached");
  ASSERT_OK(execute_other(make_create(source)));
  network_.partition(leader_, get_process(holder_));
  const PendingOutcome link = start_operation(client_, make_link(source, target_));
  pause_leader_and_client();
  ASSERT_OK(execute_other(make_unlink(source)));
  ASSERT_OK(execute_other(make_create(target_)));
  resume_leader_and_client(holder_);
  EXPECT_ERROR(wait_for_outcome(link), ErrorCode::kNotFound);
}

// The directory's home reports buckets whose entries it has handed off to the successor.
TEST_P(DeposedLeaderScenario, HolderDoesNotHideANameThatWasHandedOff) {
  std::vector<EntryName> names;  // Indexed by the home of their directory.
  for (uint32_t shard = 0; shard < kNewShard; ++shard) {
    const FileId directory_id = create_directory(find_name_on(ShardId{shard}, "directory"));
    ASSERT_OK(execute_other(make_create(names.emplace_back(find_name_on(kNewShard, "file", directory_id)))));
  }
  const Future<bool> resumption;
  bool is_rebalancing = false;
  cluster_.set_step_hook([&](ProtocolStep /*step*/) -> Task<> {
    is_rebalancing = true;
    co_await resumption.get_value();
  });
  start_rebalance();
  ASSERT_TRUE(simulator_.run_until([&] { return is_rebalancing; }, 1min));
  expect_name(source_, file_id_, 1);  // Updates the client's map.
  simulator_.run_for(500ms);
  const ShardId home = find_server_without_replica(kNewShard);
  network_.partition(get_process(kNewShard), get_process(home));
  Router& router = client_.get_client().get_router();
  ShardCall call = router.make_call(10min);
  *call.request.mutable_lookup()->mutable_name() =
      router.make_name_reference(names[home].directory_id, names[home].name);
  std::optional<ShardResult> reply;
  client_.get_tasks().spawn(store_result(router.call_shard(kNewShard, call), reply));
  pause_leader_and_client(kNewShard);
  resumption.set_value(true);
  simulator_.run_for(10s);
  resume_leader_and_client(home, kNewShard);
  ASSERT_TRUE(simulator_.run_until([&] { return reply.has_value(); }, 1min));
  EXPECT_OK(*reply);
  cluster_.set_step_hook([](ProtocolStep /*step*/) -> Task<> { co_return; });
  finish_rebalance();
}

// A later leader commits a transaction whose abort was only proposed, so the locks must prevent leases until then.
class UncommittedAbortScenario : public ParallelCommitScenario {
 protected:
  UncommittedAbortScenario() : ParallelCommitScenario(make_options()) {}

  // The leases outlast an election.
  static SimulatedClusterOptions make_options() {
    SimulatedClusterOptions options;
    options.server.shard.directory_lease_duration = 2s;
    return options;
  }

  // Starts `operation`, whose prepare succeeds but times out. The coordinator has just lost its followers, which
  // still attest its term.
  PendingOutcome start_operation_with_uncommitted_abort(Operation operation) {
    contact_shards(cluster_, other_client_.get_client());
    SimulatedNetwork& network = cluster_.get_network();
    network.get_options().reset_after_partition_probability = 0;
    network.partition_one_way(get_process(holder_), get_process(kHome));
    PendingOutcome outcome = start_operation(other_client_, std::move(operation));
    simulator_.run_for(kPeerTimeout - 100ms);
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
  void expect_lookup_waits_for_recovery(const EntryName& removed_name, const PendingOutcome& outcome) {
    const ExpectedEvents events{"transaction.recovery_committed"};
    EXPECT_ERROR(execute(make_lookup(removed_name)), ErrorCode::kNotFound);
    EXPECT_OK(wait_for_outcome(outcome));
  }
};

INSTANTIATE_TEST_SUITE_P(, UncommittedAbortScenario, testing::Values(Timing{.step = "forced"}), get_timing_name);

TEST_P(UncommittedAbortScenario, RenamedDirectoryIsNotCached) {
  const EntryName name = find_name_on(kHome, "directory");
  const FileId renamed_id = create_directory(name);
  simulator_.run_for(15s);  // The leases expire.
  const PendingOutcome rename = start_operation_with_uncommitted_abort(make_rename(name, target_));
  TaskScope tasks;
  std::optional<Result<EntryName>> current_name;
  tasks.spawn(store_result(client_.get_client().get_directory_name(renamed_id), current_name));  // Requests a lease.
  expect_lookup_waits_for_recovery(name, rename);
  cluster_.run_task(tasks.wait_until_empty());
  ASSERT_OK(*current_name);
  EXPECT_EQ((*current_name)->name, target_.name);
  EXPECT_FALSE(client_.get_client().find_lease(name, client_.get_process().get_time()));
  expect_name(target_, renamed_id, 1);
}

TEST_P(UncommittedAbortScenario, RemovedDirectoryIsNotCached) {
  const EntryName name = find_name_on(kHome, "directory");
  const EntryName child = find_name_on(holder_, "child", create_directory(name));
  create_file(child);
  expect_success(make_unlink(child));
  simulator_.run_for(15s);  // The leases expire.
  const PendingOutcome removal = start_operation_with_uncommitted_abort(make_remove_directory(name));
  expect_lookup_waits_for_recovery(name, removal);
  // The lookup below asks a server in any case, but a path through `name` would use the lease.
  EXPECT_FALSE(client_.get_client().find_lease(name, client_.get_process().get_time()));
  EXPECT_TRUE(has_error(execute(make_lookup(name)), ErrorCode::kNotFound));
}

TEST_P(UncommittedAbortScenario, ReadOfTheLinkCountWaitsForTheRecovery) {
  const PendingOutcome link = start_operation_with_uncommitted_abort(make_link(source_, target_));
  const ExpectedEvents events{"transaction.recovery_committed"};
  expect_name(source_, file_id_, 2);
  EXPECT_OK(wait_for_outcome(link));
}

TEST_P(UncommittedAbortScenario, AbortOfRecoveryIsNotOverturnedByLatePrepare) {
  const ExpectedEvents events{"transaction.fenced_prepare_refused"};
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
  wait_for_event("transaction.recovery_aborted");
  EXPECT_OK(wait_for_outcome(read));
  EXPECT_TRUE(has_error(cluster_.execute(cluster_.add_client(), make_lookup(target_)), ErrorCode::kNotFound));
  expect_name(source_, file_id_, 1);
}

}  // namespace
}  // namespace hlfs::history
