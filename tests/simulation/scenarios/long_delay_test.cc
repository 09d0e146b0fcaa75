// Races that need a task or a message to be delayed far longer than the campaign delays one.
#include "simulation/scenarios/scenario.h"
#include "support/expected_events.h"

namespace hlfs::history {
namespace {

class LongDelayScenario : public Scenario {
 protected:
  // Suspends the next task that reaches `step` for `file_id` until the returned future is set.
  Future<bool> suspend_step(std::string_view step, FileId file_id) {
    const Future<bool> resumption;
    is_suspended_ = false;
    cluster_.set_step_hook([this, step, file_id, resumption](ProtocolStep reached) -> Task<> {
      if (reached.name != step || reached.file_id != file_id || std::exchange(is_suspended_, true)) co_return;
      co_await resumption.get_value();
    });
    return resumption;
  }
  void wait_until_suspended() {
    ASSERT_TRUE(simulator_.run_until([this] { return is_suspended_; }, 1min));
  }

 private:
  bool is_suspended_ = false;
};

INSTANTIATE_TEST_SUITE_P(, LongDelayScenario, testing::Values(Timing{.step = "forced"}), get_timing_name);

TEST_P(LongDelayScenario, LinkPreparedBeforeFileLeftAndReturnedStoresNewGeneration) {
  const EntryName original = find_name_on(ShardId{1}, "original");
  const EntryName elsewhere = find_name_on(ShardId{2}, "elsewhere");
  const EntryName link = find_name_on(ShardId{3}, "link");
  const FileId file_id = create_file(original);
  const Future<bool> resumption = suspend_step("operation.prepared", file_id);
  const PendingOutcome outcome = start_operation(other_client_, make_link(file_id, link));
  wait_until_suspended();
  for (const auto& [source, target] : {std::pair(original, elsewhere), std::pair(elsewhere, original)}) {
    expect_success(make_rename(source, target));
    simulator_.run_for(3s);
    ASSERT_EQ(locate_file(target).home, get_old_shard(target));
  }
  const uint64_t race_count = get_event_count("race.inode_returned_during_name_change");

  resumption.set_value(true);
  EXPECT_OK(wait_for_outcome(outcome));
  EXPECT_OK(cluster_.check_convergence());
  EXPECT_EQ(get_event_count("race.inode_returned_during_name_change"), race_count + 1);
}

TEST_P(LongDelayScenario, RepairThatArrivesAfterTheNextMoveChangesNoEntry) {
  const EntryName original = find_name_on(ShardId{1}, "original");
  const EntryName pointer = find_name_on(ShardId{2}, "pointer");
  const FileId file_id = create_file(original);
  expect_success(make_link(original, pointer));

  // This process stands for the former home, which has read the entry before the move and sends it afterwards.
  SimulatedProcess& process = simulator_.add_process("former-home", {.role = Role::kServer});
  Client former_home(process, process.get_network(), {cluster_.get_server(0).get_process().get_address()});
  ASSERT_OK(cluster_.run_task(former_home.connect()));
  Router& router = former_home.get_router();
  const proto::NameReference name = router.make_name_reference(pointer.directory_id, pointer.name);
  const auto read_entry = [&] {
    ShardCall lookup = router.make_call(1min);
    *lookup.request.mutable_lookup()->mutable_name() = name;
    return cluster_.run_task(router.call_holder(name, lookup)).value().lookup().entry();
  };
  const proto::Entry old_entry = read_entry();
  expect_success(make_unlink(original));
  simulator_.run_for(3s);
  ASSERT_EQ(read_entry().generation(), old_entry.generation() + 1);

  ShardCall repair = router.make_call(1min);
  *repair.request.mutable_repair_entry()->mutable_name() = name;
  *repair.request.mutable_repair_entry()->mutable_entry() = old_entry;
  ASSERT_OK(cluster_.run_task(router.call_holder(name, repair)));
  EXPECT_EQ(read_entry().generation(), old_entry.generation() + 1);
  expect_name(pointer, file_id, 1);
}

TEST_P(LongDelayScenario, IdleClientLearnsOfNewServers) {
  start_rebalance();
  finish_rebalance();
  simulator_.run_for(2min);
  EXPECT_EQ(other_client_.get_client().get_router().get_maps().get_map()->servers_size(), 5);
}

TEST_P(LongDelayScenario, MoveWhoseStagedRowsExpiredStartsAgain) {
  const EntryName target = find_name_on(ShardId{2}, "target");
  const EntryName source = find_name_on(ShardId{1}, "source");
  const FileId file_id = create_file(source);
  const Future<bool> resumption = suspend_step("move.locked", file_id);
  expect_success(make_rename(source, target));
  wait_until_suspended();
  simulator_.run_for(5 * cluster_.get_options().server.shard.handle_timeout);
  const uint64_t loss_count = get_event_count("move.staged_rows_lost");

  resumption.set_value(true);
  finish_rebalance();
  EXPECT_EQ(expect_success(make_read(file_id, 0, 2000)).length(), 1000);
  EXPECT_EQ(get_event_count("move.staged_rows_lost"), loss_count + 1);
}

TEST_P(LongDelayScenario, AppendOfClientPausedPastItsRecordIsNotRepeated) {
  const FileId file_id = create_file(find_name_on(ShardId{1}, "log"), 0);
  simulator_.run_for(1s);
  const PendingOutcome outcome = start_operation(other_client_, make_append(file_id, 10, 1));
  const uint64_t sync_count = get_event_count("log.synced");
  ASSERT_TRUE(simulator_.run_until([&] { return get_event_count("log.synced") > sync_count; }, 1s));
  other_client_.get_process().pause(PauseMode::kStoppedClocks);
  cluster_.get_network().reset_connections(other_client_.get_process());
  const uint64_t expiry_count = get_event_count("client_record.expired");
  simulator_.run_for(2 * kClientRecordLifetime + 1min);
  ASSERT_GT(get_event_count("client_record.expired"), expiry_count);
  ASSERT_EQ(expect_success(make_get_attributes(file_id)).file().size(), 10);

  other_client_.get_process().resume();
  EXPECT_ERROR(wait_for_outcome(outcome), ErrorCode::kOutcomeUnknown);
  EXPECT_OK(execute_other(make_append(file_id, 5, 2)));
  EXPECT_EQ(expect_success(make_get_attributes(file_id)).file().size(), 15);
}

TEST_P(LongDelayScenario, FirstMutationOfClientIsRetriedAfterRecordsExpired) {
  const ExpectedEvents events{"client_record.old_request_refused"};
  const FileId file_id = create_file(find_name_on(ShardId{1}, "file"));
  // By its own clock, the client's log index of the shard stays recent.
  client_.get_process().pause(PauseMode::kStoppedClocks);
  simulator_.run_for(2 * kClientRecordLifetime + 1min);
  client_.get_process().resume();
  expect_success(make_link(file_id, find_name_on(ShardId{1}, "link")));

  // A new client loses the reply to its first mutation.
  SimulatedClient& new_client = cluster_.add_client();
  cluster_.set_step_hook([&](ProtocolStep step) -> Task<> {
    if (step.name == "operation.committed") cluster_.get_network().reset_connections(new_client.get_process());
    co_return;
  });
  EXPECT_OK(cluster_.execute(new_client, make_link(file_id, find_name_on(ShardId{2}, "link"))));
  EXPECT_EQ(expect_success(make_get_attributes(file_id)).file().link_count(), 3);
}

// The log never waits for a new segment, so a leader whose background jobs are slow keeps its leadership.
class SlowDiskScenario : public Scenario {
 protected:
  SlowDiskScenario() : Scenario(make_options()) {}

  static SimulatedClusterOptions make_options() {
    SimulatedClusterOptions options;
    options.server.replication.log = {.minimum_segment_bytes = 4 << 20};
    return options;
  }

  void rebalance_onto_slow_disk(Duration DriveOptions::* latency) {
    std::vector<FileId> file_ids;
    file_ids.reserve(60);
    for (int index = 0; index < 60; ++index)
      file_ids.push_back(create_file(find_name_on(kNewShard, fmt::format("{}-", index))));
    cluster_.set_step_hook([this, latency](ProtocolStep step) -> Task<> {
      if (step.name == "handoff.committed") cluster_.get_server(kNewShard).get_drive().get_options().*latency = 30s;
      co_return;
    });
    start_rebalance();
    simulator_.run_for(2min);
    cluster_.heal_faults();
    // The fault lasts until the running jobs end, and one can take 20 times `latency`.
    SimulatedServer& server = cluster_.get_server(kNewShard);
    simulator_.run_for(server.get_drive().get_last_job_end_time() - server.get_process().get_time());
    finish_rebalance();
    for (const FileId file_id : file_ids) EXPECT_EQ(expect_success(make_read(file_id, 0, 2000)).length(), 1000);
  }
};

INSTANTIATE_TEST_SUITE_P(, SlowDiskScenario, testing::Values(Timing{.step = "forced"}), get_timing_name);

TEST_P(SlowDiskScenario, MoveThatWaitsTooLongForAdmissionIsRepeated) {
  const ExpectedEvents events{"move.admission_timed_out"};
  rebalance_onto_slow_disk(&DriveOptions::background_latency);
}

TEST_P(SlowDiskScenario, MovesSurviveADestinationWhoseBlobAndRowJobsAreSlow) {
  rebalance_onto_slow_disk(&DriveOptions::job_latency);
}

TEST_P(LongDelayScenario, RefusalsDoNotExtendTheTimeoutOfACopy) {
  const FileId file_id = create_file(find_name_on(ShardId{1}, "original"));
  const EntryName link = find_name_on(ShardId{3}, "link");
  const Future<bool> resumption = suspend_step("operation.prepared", file_id);
  for (size_t index = 0; index < cluster_.get_server_count(); ++index) cluster_.get_server(index).crash();
  const PendingOutcome outcome = start_operation(client_, make_link(file_id, link));
  simulator_.run_for(3s);
  for (size_t index = 0; index < cluster_.get_server_count(); ++index) cluster_.get_server(index).start();
  wait_until_suspended();
  {
    const ExpectedEvents events{"client_record.copy_waited_for_running_copy"};
    simulator_.run_for(12s);  // The first timeout of a copy is 10 s.
  }
  resumption.set_value(true);
  EXPECT_OK(wait_for_outcome(outcome));
}

TEST_P(LongDelayScenario, ClientWithOutdatedMapFindsLeaderThatReplacedSilentOne) {
  const EntryName name = find_name_on(ShardId{1}, "f");
  create_file(name);
  EXPECT_OK(execute_other(make_lookup(name)));
  const ClusterMapHandle old_map = other_client_.get_client().get_router().get_maps().get_map();
  other_client_.get_process().pause();
  start_rebalance(3);
  finish_rebalance();
  cluster_.destroy_server(1);
  std::vector<ServerId> old_members;
  for (const uint32_t member : old_map->shards(1).members()) old_members.emplace_back(member);
  ASSERT_OK(cluster_.run_task(cluster_.get_admin().remove_servers(old_members)));
  finish_rebalance();

  // Its connection to the lost leader is still open, and none of the members that it knows has a replica.
  other_client_.get_process().resume();
  const PendingOutcome lookup = start_operation(other_client_, make_lookup(name));
  EXPECT_TRUE(simulator_.run_until([&] { return lookup.is_ready(); }, 5s));
  EXPECT_OK(wait_for_outcome(lookup));
}

}  // namespace
}  // namespace hlfs::history
