// A client's machine is paused with stopped clocks, while a directory that it has leased is replaced.
#include "simulation/scenarios/scenario.h"
#include "support/expected_events.h"

namespace hlfs::history {
namespace {

constexpr Duration kLeaseDuration = 2s;

class StoppedClientClockScenario : public Scenario {
 protected:
  StoppedClientClockScenario() : Scenario(make_options()) { has_complete_history_ = false; }

  static SimulatedClusterOptions make_options() {
    SimulatedClusterOptions options;
    options.server.shard.directory_lease_duration = kLeaseDuration;
    options.network.reset_after_partition_probability = 0;
    return options;
  }

  void SetUp() override {
    ASSERT_OK_AND_ASSIGN(run_id_, run_task(other_.create_directories("/scenario/run")));
    ASSERT_OK(run_task(other_.create_directory("/scenario/run/old-directory")));
    ASSERT_OK(run_task(other_.create_file("/scenario/run/file", Buffer("old"))));
  }

  template <class T>
  T run_task(Task<T> task) {
    return cluster_.run_task(std::move(task));
  }

  // Afterwards the client has usable leases, and every shard is its witness unless it shares the machine.
  void take_leases() {
    for (int count = 0; count < 5; ++count) {
      simulator_.run_for(300ms);
      for (uint32_t shard = 0; shard < kNewShard; ++shard) contact_shard(ShardId{shard});
      ASSERT_OK(run_task(paths_.resolve_directory("/scenario/run/old-directory")));
    }
  }
  void contact_shard(ShardId shard, bool confirms_term = true) {
    ShardCall call = client_.get_client().get_router().make_call(1s);
    call.request.mutable_ping()->set_confirms_term(confirms_term);
    ASSERT_OK(run_task(client_.get_client().get_router().call_shard(shard, call)));
  }
  SimulatedProcess& get_server_process(uint32_t offset) {
    return cluster_.get_server((get_birth_shard(run_id_) + offset) % kNewShard).get_process();
  }
  // The recall never arrives.
  void pause_client() {
    cluster_.get_network().partition(client_.get_process(), get_server_process(0));
    client_.get_process().pause(PauseMode::kStoppedClocks);
  }
  void replace_directory() {
    ASSERT_OK(run_task(other_.rename("/scenario/run", "/scenario/archive")));
    ASSERT_OK(run_task(other_.create_directory("/scenario/run")));
    ASSERT_OK(run_task(other_.create_file("/scenario/run/file", Buffer("newer"))));
  }
  void resume_client() {
    client_.get_process().resume();
    cluster_.get_network().reset_connections(client_.get_process(), &get_server_process(0));
    cluster_.get_network().heal(client_.get_process(), get_server_process(0));
    LeaseUse use;
    ASSERT_NE(client_.get_client().use_lease(run_id_, use), nullptr) << "the outdated lease must look valid";
  }
  void replace_directory_during_pause() {
    take_leases();
    pause_client();
    replace_directory();
    resume_client();
  }
  // The server pauses together with the client, and does not learn that it has lost its leadership.
  void replace_directory_during_pause_with(SimulatedProcess& server) {
    server.pause(PauseMode::kStoppedClocks);
    pause_client();
    replace_directory();
    simulator_.run_for(2s);
    for (const uint32_t offset : {0, 2, 3}) {
      cluster_.get_network().partition(server, get_server_process(offset));
      cluster_.get_network().reset_connections(server, &get_server_process(offset));
    }
    server.resume();
    resume_client();
  }
  void expect_names(const std::string& path, const std::vector<std::string>& expected_names) {
    std::vector<std::string> names;
    ASSERT_OK_AND_ASSIGN(const std::vector<DirectoryEntry> entries, run_task(other_.list_directory(path)));
    std::ranges::transform(entries, std::back_inserter(names), &DirectoryEntry::name);
    EXPECT_THAT(names, testing::UnorderedElementsAreArray(expected_names)) << path;
  }
  void expect_only_new_directory_changed(const std::vector<std::string>& expected_names) {
    expect_names("/scenario/run", expected_names);
    expect_names("/scenario/archive", {"file", "old-directory"});
  }

  PathClient paths_{client_.get_client()};
  PathClient other_{other_client_.get_client()};
  FileId run_id_;
};

INSTANTIATE_TEST_SUITE_P(, StoppedClientClockScenario, testing::Values(Timing{.step = "forced"}), get_timing_name);

TEST_P(StoppedClientClockScenario, StatFindsTheNewFile) {
  replace_directory_during_pause();
  EXPECT_EQ(run_task(paths_.get_attributes("/scenario/run/file")).value().size(), 5);
}

TEST_P(StoppedClientClockScenario, PathOfOnlyLeasedDirectoriesIsNotFound) {
  replace_directory_during_pause();
  EXPECT_ERROR(run_task(paths_.resolve_directory("/scenario/run/old-directory")), ErrorCode::kNotFound);
}

TEST_P(StoppedClientClockScenario, UnlinkRemovesTheNewFile) {
  replace_directory_during_pause();
  EXPECT_OK(run_task(paths_.unlink("/scenario/run/file")));
  expect_only_new_directory_changed({});
}

TEST_P(StoppedClientClockScenario, CreateUsesTheNewDirectory) {
  replace_directory_during_pause();
  EXPECT_OK(run_task(paths_.write_file("/scenario/run/old-directory", Buffer("content"))));
  expect_only_new_directory_changed({"file", "old-directory"});
}

TEST_P(StoppedClientClockScenario, RenameUsesTheNewDirectory) {
  replace_directory_during_pause();
  EXPECT_OK(run_task(paths_.rename("/scenario/run/file", "/scenario/run/renamed")));
  expect_only_new_directory_changed({"renamed"});
}

TEST_P(StoppedClientClockScenario, LinkUsesTheNewDirectory) {
  replace_directory_during_pause();
  EXPECT_OK(run_task(paths_.link("/scenario/run/file", "/scenario/run/link")));
  expect_only_new_directory_changed({"file", "link"});
}

TEST_P(StoppedClientClockScenario, RequestsToAShardThatIsNoWitnessAreConfirmedElsewhere) {
  // Only the homes of the two directories answer this client.
  for (int count = 0; count < 20; ++count) {
    simulator_.run_for(300ms);
    ASSERT_OK(run_task(paths_.resolve_directory("/scenario/run")));
  }
  const EntryName name = find_name(run_id_, "created", [this](const EntryName& candidate) {
    const ShardId holder = get_old_shard(candidate);
    return holder != get_birth_shard(run_id_) && holder != get_birth_shard(directory_id_);
  });
  pause_client();
  replace_directory();
  resume_client();
  const ExpectedEvents events{"client.clock_check_sent_alone"};
  Client& client = client_.get_client();
  LeaseUse use;
  client.use_lease(run_id_, use);
  EXPECT_ERROR(run_task(client.create(name, {}, {}, &use)), ErrorCode::kLeaseUnconfirmed);
  EXPECT_ERROR(run_task(client.lookup(name, {}, &use)), ErrorCode::kLeaseUnconfirmed);
  expect_only_new_directory_changed({"file"});
}

TEST_P(StoppedClientClockScenario, ServerOnThePausedMachineIsNoWitness) {
  SimulatedProcess& server = get_server_process(1);
  client_.get_process().share_machine_with(server);
  simulator_.run_for(10s);
  take_leases();
  contact_shard(ShardId((get_birth_shard(run_id_) + 1) % kNewShard));
  server.pause(PauseMode::kStoppedClocks);
  pause_client();
  replace_directory();
  // The server does not learn that it has lost its leadership.
  for (const uint32_t offset : {0, 2, 3}) cluster_.get_network().partition(server, get_server_process(offset));
  for (const uint32_t offset : {0, 2, 3}) cluster_.get_network().reset_connections(server, &get_server_process(offset));
  server.resume();
  resume_client();
  EXPECT_ERROR(run_task(paths_.resolve_directory("/scenario/run/old-directory")), ErrorCode::kNotFound);
}

TEST_P(StoppedClientClockScenario, ServerOnThePausedMachineIsNoWitnessAlthoughItKeepsItsTerm) {
  SimulatedProcess& server = get_server_process(1);
  client_.get_process().share_machine_with(server);
  simulator_.run_for(10s);
  const ShardId local_shard((get_birth_shard(run_id_) + 1) % kNewShard);
  contact_shard(ShardId((get_birth_shard(run_id_) + 2) % kNewShard));
  contact_shard(local_shard);
  simulator_.run_for(1ms);
  Client& client = client_.get_client();
  ASSERT_OK(run_task(client.get_directory_attributes(run_id_)));
  contact_shard(local_shard);
  cluster_.get_network().partition(client_.get_process(), get_server_process(0));
  const PendingOutcome change = start_operation(other_client_, make_set_mode(run_id_, 0700));
  while (!change.is_ready()) {
    for (SimulatedProcess* process : {&client_.get_process(), &server}) process->pause(PauseMode::kStoppedClocks);
    simulator_.run_for(200ms);
    for (SimulatedProcess* process : {&client_.get_process(), &server}) process->resume();
    Router& router = other_client_.get_client().get_router();
    ShardCall call = router.make_call(1s);
    call.request.mutable_ping()->set_confirms_term(true);  // Causes a heartbeat.
    ASSERT_OK(run_task(router.call_shard(local_shard, call)));
    simulator_.run_for(20ms);
  }
  LeaseUse use;
  ASSERT_NE(client.use_lease(run_id_, use), nullptr);
  EXPECT_ERROR(run_task(client.confirm_leases(use)), ErrorCode::kLeaseUnconfirmed);
}

TEST_P(StoppedClientClockScenario, DeposedLeaderThatHasStoppedWithTheClientConfirmsNoLease) {
  const ShardId witness((get_birth_shard(run_id_) + 1) % kNewShard);
  take_leases();
  contact_shard(witness);
  replace_directory_during_pause_with(get_server_process(1));
  LeaseUse use;
  client_.get_client().use_lease(run_id_, use);
  EXPECT_ERROR(run_task(client_.get_client().confirm_leases(use)), ErrorCode::kLeaseUnconfirmed);
}

TEST_P(StoppedClientClockScenario, RedirectOfSuchALeaderConfirmsNoLease) {
  const ShardId witness((get_birth_shard(run_id_) + 1) % kNewShard);
  take_leases();
  Router& router = client_.get_client().get_router();
  ShardCall call = router.make_call(1min);
  call.request.mutable_ping();
  ASSERT_OK_AND_ASSIGN(const proto::ShardReply reply, run_task(router.call_shard(witness, call)));
  replace_directory_during_pause_with(get_server_process(1));
  call.request.mutable_get_attributes()->set_file_id(run_id_);
  call.request.set_clock_limit_term(reply.term());
  call.request.set_clock_limit_ns(std::numeric_limits<int64_t>::max());
  EXPECT_ERROR(run_task(router.call_shard(witness, call)), ErrorCode::kLeaseUnconfirmed);
}

TEST_P(StoppedClientClockScenario, SecondWitnessDoesNotContinueTheMeasurementOfSuchALeader) {
  const ShardId first_witness((get_birth_shard(run_id_) + 1) % kNewShard);
  const EntryName name = find_name(run_id_, "missing", [&](const EntryName& candidate) {
    return get_old_shard(candidate) != first_witness && get_old_shard(candidate) != get_birth_shard(run_id_);
  });
  Client& client = client_.get_client();
  simulator_.run_for(10s);
  contact_shard(first_witness);
  simulator_.run_for(1ms);
  ASSERT_OK(run_task(client.get_directory_attributes(run_id_)));
  replace_directory_during_pause_with(get_server_process(1));
  contact_shard(get_old_shard(name), /*confirms_term=*/false);
  simulator_.run_for(1ms);
  contact_shard(first_witness, /*confirms_term=*/false);
  LeaseUse use;
  ASSERT_NE(client.use_lease(run_id_, use), nullptr);
  EXPECT_ERROR(run_task(client.lookup(name, {}, &use)), ErrorCode::kLeaseUnconfirmed);
}

TEST_P(StoppedClientClockScenario, ConsecutivePausesOfClientAndWitnessDoNotCancelOut) {
  const ShardId witness((get_birth_shard(run_id_) + 1) % kNewShard);
  // The witness keeps its term, because its pauses are short.
  simulator_.run_for(10s);
  contact_shard(witness);
  simulator_.run_for(1ms);
  Client& client = client_.get_client();
  ASSERT_OK(run_task(client.get_directory_attributes(run_id_)));
  cluster_.get_network().partition(client_.get_process(), get_server_process(0));
  const PendingOutcome change = start_operation(other_client_, make_set_mode(run_id_, 0700));
  while (!change.is_ready()) {
    for (auto [process, duration] : {std::pair(&client_.get_process(), 75ms), {&get_server_process(1), 25ms}}) {
      process->pause(PauseMode::kStoppedClocks);
      simulator_.run_for(duration);
      process->resume();
    }
  }
  LeaseUse use;
  ASSERT_NE(client.use_lease(run_id_, use), nullptr);
  EXPECT_ERROR(run_task(client.confirm_leases(use)), ErrorCode::kLeaseUnconfirmed);
}

TEST_P(StoppedClientClockScenario, SecondWitnessContinuesTheMeasurementOfTheFirst) {
  const ExpectedEvents events{"client.clock_check_chained"};
  const ShardId first_witness((get_birth_shard(run_id_) + 1) % kNewShard);
  const EntryName name = find_name(run_id_, "missing", [&](const EntryName& candidate) {
    return get_old_shard(candidate) != first_witness && get_old_shard(candidate) != get_birth_shard(run_id_);
  });
  Client& client = client_.get_client();
  for (const bool is_paused : {false, true}) {
    simulator_.run_for(10s);
    contact_shard(first_witness);
    simulator_.run_for(1ms);
    ASSERT_OK(run_task(client.get_directory_attributes(run_id_)));
    if (is_paused) {
      pause_client();
      replace_directory();
      resume_client();
    }
    contact_shard(get_old_shard(name));
    simulator_.run_for(1ms);
    contact_shard(first_witness);
    LeaseUse use;
    ASSERT_NE(client.use_lease(run_id_, use), nullptr);
    EXPECT_ERROR(run_task(client.lookup(name, {}, &use)),
                 is_paused ? ErrorCode::kLeaseUnconfirmed : ErrorCode::kNotFound);
  }
}

TEST_P(StoppedClientClockScenario, LimitOfAnotherTermIsRefused) {
  Router& router = client_.get_client().get_router();
  ShardCall call = router.make_call(1min);
  call.request.mutable_ping();
  ASSERT_OK_AND_ASSIGN(const proto::ShardReply reply, run_task(router.call_shard(ShardId{1}, call)));
  interrupt_server(cluster_.get_server(1));
  call.request.set_clock_limit_term(reply.term());
  call.request.set_clock_limit_ns(std::numeric_limits<int64_t>::max());
  EXPECT_ERROR(run_task(router.call_shard(ShardId{1}, call)), ErrorCode::kLeaseUnconfirmed);
}

TEST_P(StoppedClientClockScenario, DeepPathNeedsNoRequestForItsCheck) {
  const std::string directory = "/scenario/run/3/4/5/6/7/8/9/10";
  ASSERT_OK(run_task(other_.create_directories(directory)));
  take_leases();
  ASSERT_OK(run_task(paths_.resolve_directory(directory)));
  const std::map<std::string, uint64_t> old_counts = get_event_counts();
  ASSERT_OK(run_task(paths_.create_file(directory + "/file")));
  ASSERT_OK(run_task(paths_.get_attributes(directory + "/file")));
  const auto count_new_events = [&](const std::string& name) { return get_event_count(name) - old_counts.at(name); };
  EXPECT_EQ(count_new_events("client.clock_check_sent_with_request"), 2);
  EXPECT_EQ(count_new_events("client.clock_check_sent_alone"), 0);
  EXPECT_EQ(count_new_events("client.lease_unconfirmed"), 0);
}

}  // namespace
}  // namespace hlfs::history
