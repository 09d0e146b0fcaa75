// A leader whose machine was paused with stopped clocks, and which therefore still sees a valid lease.
#include "simulation/scenarios/scenario.h"
#include "support/expected_events.h"

namespace hlfs::history {
namespace {

constexpr ShardId kShard{1};

class StoppedLeaderScenario : public Scenario {
 protected:
  StoppedLeaderScenario() : Scenario(make_options()) {}

  // The directory leases outlast an election.
  static SimulatedClusterOptions make_options() {
    SimulatedClusterOptions options;
    options.server.shard.directory_lease_duration = 2s;
    return options;
  }

  SimulatedProcess& get_process(size_t index) { return cluster_.get_server(index).get_process(); }
  void disconnect_leader_from_servers() {
    for (size_t index = 0; index < kNewShard; ++index) {
      if (index != kShard) cluster_.get_network().partition(get_process(index), leader_);
    }
  }
  // Runs `operation` while the machine of the leader and of `client_` is paused. They then know of no successor.
  void execute_at_successor(const Operation& operation) {
    disconnect_leader_from_servers();
    for (SimulatedProcess* process : {&leader_, &client_.get_process()}) process->pause(PauseMode::kStoppedClocks);
    EXPECT_OK(execute_other(operation));
    for (SimulatedProcess* process : {&leader_, &client_.get_process()}) process->resume();
  }
  void rename_at_successor() { execute_at_successor(make_rename(old_name_, new_name_)); }

  SimulatedProcess& leader_ = get_process(kShard);
  const EntryName old_name_ = find_name_on(kShard, "old");
  const EntryName new_name_ = find_name_on(kShard, "new");
  const FileId file_id_ = create_file(old_name_);
};

INSTANTIATE_TEST_SUITE_P(, StoppedLeaderScenario, testing::Values(Timing{.step = "forced"}), get_timing_name);

TEST_P(StoppedLeaderScenario, LookupDoesNotFindTheOldName) {
  const ExpectedEvents events{"routing.unconfirmed_reply_dropped"};
  rename_at_successor();
  EXPECT_TRUE(has_error(execute(make_lookup(old_name_)), ErrorCode::kNotFound));
}

// Each reader avoids one follower, so one of them asks the follower that has not become the successor.
TEST_P(StoppedLeaderScenario, FollowerOfTheSuccessorDoesNotConfirmTheOldName) {
  const ClusterMapHandle map = cluster_.fetch_map().value();
  std::vector<SimulatedClient*> readers;
  for (const uint32_t follower : map->shards(kShard).members()) {
    if (follower == kShard) continue;
    SimulatedClient& reader = *readers.emplace_back(&cluster_.add_client());
    ASSERT_OK(cluster_.execute(reader, make_lookup(old_name_)));
    get_process(follower).pause(PauseMode::kStoppedClocks);
    for (int count = 0; count < 3; ++count) ASSERT_OK(cluster_.execute(reader, make_lookup(old_name_)));
    reader.get_process().pause(PauseMode::kStoppedClocks);
    get_process(follower).resume();
    simulator_.run_for(1s);
  }
  rename_at_successor();
  std::vector<PendingOutcome> lookups;
  for (SimulatedClient* reader : readers) {
    reader->get_process().resume();
    lookups.push_back(start_operation(*reader, make_lookup(old_name_)));
  }
  for (const PendingOutcome& lookup : lookups) EXPECT_ERROR(wait_for_outcome(lookup), ErrorCode::kNotFound);
}

TEST_P(StoppedLeaderScenario, LookupFindsTheNewName) {
  rename_at_successor();
  expect_name(new_name_, file_id_, 1);
}

TEST_P(StoppedLeaderScenario, ListingHasTheNewName) {
  rename_at_successor();
  EXPECT_THAT(expect_success(make_list(directory_id_)).ShortDebugString(), testing::HasSubstr(new_name_.name));
}

TEST_P(StoppedLeaderScenario, ReadSeesAnAppend) {
  execute_at_successor(make_append(file_id_, 10, 1));
  EXPECT_EQ(expect_success(make_read(file_id_, 0, 2000)).length(), 1010);
}

// The followers attest the open before the election, and the recalled write goes to the successor.
TEST_P(StoppedLeaderScenario, OpenSeesAWriteThatItsRecallHasSentToTheSuccessor) {
  has_complete_history_ = false;
  SimulatedClient& writer = cluster_.add_client({.write_back_delay = 1min});
  ASSERT_OK_AND_ASSIGN(const auto written_file, cluster_.run_task(writer.get_client().open_file(file_id_)));
  written_file->require_delegation(proto::DELEGATION_MODE_BUFFERING);
  ASSERT_OK(cluster_.run_task(written_file->acquire_delegation()));
  ASSERT_OK_AND_ASSIGN(const auto cached_file, cluster_.run_task(client_.get_client().open_file(file_id_)));
  ASSERT_OK(cluster_.run_task(cached_file->read(0, 7)));
  ASSERT_OK(cluster_.run_task(written_file->write(0, Buffer("written"))));
  writer.get_process().pause();
  std::optional<Result<std::unique_ptr<OpenFile>>> file;
  TaskScope scope;
  scope.spawn(store_result(client_.get_client().open_file(file_id_), file));
  simulator_.run_for(50ms);
  ASSERT_FALSE(file);

  disconnect_leader_from_servers();
  for (SimulatedProcess* process : {&leader_, &client_.get_process()}) process->pause(PauseMode::kStoppedClocks);
  simulator_.run_for(2s);
  writer.get_process().resume();
  ASSERT_OK(cluster_.run_task(written_file->flush()));
  simulator_.run_for(10ms);
  for (SimulatedProcess* process : {&leader_, &client_.get_process()}) process->resume();
  ASSERT_TRUE(simulator_.run_until([&] { return file.has_value(); }, 1min));
  ASSERT_OK(*file);
  EXPECT_EQ(cluster_.run_task(file->value()->read(0, 7)).value().get_view(), "written");
}

TEST_P(StoppedLeaderScenario, CreateOfTheOldNameGetsNoUnloggedError) {
  rename_at_successor();
  EXPECT_NE(create_file(old_name_), file_id_);
}

TEST_P(StoppedLeaderScenario, ClientThatReachesNoFollowerGetsNoAnswer) {
  rename_at_successor();
  for (size_t index = 0; index < kNewShard; ++index) {
    if (index != kShard) cluster_.get_network().partition(get_process(index), client_.get_process());
  }
  const PendingOutcome lookup = start_operation(client_, make_lookup(new_name_));
  simulator_.run_for(3s);
  EXPECT_FALSE(lookup.is_ready());
  cluster_.get_network().heal_all();
  EXPECT_OK(wait_for_outcome(lookup));
}

TEST_P(StoppedLeaderScenario, SuccessorWaitsForALeaseThatWasGrantedAfterAShortPause) {
  const EntryName name = find_name_on(kShard, "directory");
  ASSERT_OK_AND_ASSIGN(const Outcome directory, execute_other(make_create_directory(name)));
  disconnect_leader_from_servers();
  leader_.pause(PauseMode::kStoppedClocks);
  simulator_.run_for(280ms);
  leader_.resume();
  expect_success(make_lookup(name));
  const auto has_lease = [&] { return client_.get_client().find_lease(name, client_.get_process().get_time()); };
  ASSERT_TRUE(has_lease());
  cluster_.get_network().isolate(client_.get_process());
  cluster_.get_server(kShard).crash();
  EXPECT_OK(execute_other(make_set_mode(get_file_id(directory), 0700)));
  EXPECT_FALSE(has_lease());
}

TEST_P(StoppedLeaderScenario, ReadsAvoidAPausedFollower) {
  const ClusterMapHandle map = cluster_.fetch_map().value();
  for (const uint32_t follower : map->shards(kShard).members()) {
    if (follower == kShard) continue;
    get_process(follower).pause(PauseMode::kStoppedClocks);
    const uint64_t round_count = get_event_count("raft.confirmation_round_started");
    for (int index = 0; index < 50; ++index) expect_success(make_get_attributes(file_id_));
    // The second round covers the connection to the other follower.
    EXPECT_LE(get_event_count("raft.confirmation_round_started") - round_count, 2);
    get_process(follower).resume();
    simulator_.run_for(1s);
  }
}

}  // namespace
}  // namespace hlfs::history
