#include "routing/router.h"
#include "simulation/client/client_fixture.h"

namespace hlfs {
namespace {

class LeaseTest : public ClientFixture {
 protected:
  using ClientFixture::ClientFixture;

  void SetUp() override {
    ASSERT_OK(run_task(second_.create_directory("/run")));
    ASSERT_OK(run_task(first_.resolve_directory("/run")));
  }

  bool has_lease() {
    return first_.get_client().find_lease({kRootId, "run"}, first_machine_.get_process().get_time()).has_value();
  }

  const Duration lease_duration_ = cluster_.get_options().server.shard.directory_lease_duration;
};

TEST_F(LeaseTest, LeasedDirectoryResolvesWithOneClockCheck) {
  simulator_.run_for(1ms);
  ASSERT_OK(run_task(first_.resolve_directory("/run")));  // No reading of a clock precedes a client's first lease.
  const uint64_t old_request_count = count_new_events("rpc.client_request_received");
  ASSERT_OK(run_task(first_.resolve_directory("/run")));
  // The ping, and a follower's attestation of its term.
  EXPECT_EQ(count_new_events("rpc.client_request_received"), old_request_count + 2);
  EXPECT_EQ(count_new_events("client.clock_check_sent_alone"), 1);
}

TEST_F(LeaseTest, LeaseIsRenewedOnlyWhileInUse) {
  for (int step = 0; step < 50; ++step) {
    ASSERT_TRUE(has_lease()) << "step=" << step;
    simulator_.run_for(lease_duration_ / 10);
  }
  simulator_.run_for(3 * lease_duration_);
  EXPECT_FALSE(has_lease());
}

TEST_F(LeaseTest, LeasesOfOneShardAreRenewedTogether) {
  Client& client = first_.get_client();
  std::vector<EntryName> names;
  const auto use_leases_for = [&](Duration duration) {
    simulator_.run_for(duration);
    for (const EntryName& name : names) EXPECT_TRUE(client.find_lease(name, first_machine_.get_process().get_time()));
  };
  for (int index = 0; index < 24; ++index) {
    const std::string name = std::to_string(index);
    ASSERT_OK(run_task(first_.create_directory("/" + name)));
    names.push_back({kRootId, name});
    use_leases_for(23ms);
  }
  const uint64_t old_renewal_count = count_new_events("client.lease_renewed");
  uint64_t batch_count = 0;
  for (Duration time{}; time < 2 * lease_duration_; time += 5ms) {
    const uint64_t previous_count = count_new_events("client.lease_renewed");
    use_leases_for(5ms);
    batch_count += count_new_events("client.lease_renewed") != previous_count;
  }
  EXPECT_GT(count_new_events("client.lease_renewed") - old_renewal_count, 3 * batch_count);
}

TEST_F(LeaseTest, RenameRecallsTheLease) {
  const Instant start_time = simulator_.get_time();
  ASSERT_OK(run_task(second_.rename("/run", "/done")));
  EXPECT_LT(simulator_.get_time() - start_time, lease_duration_ / 2);
  EXPECT_ERROR(run_task(first_.resolve_directory("/run")), ErrorCode::kNotFound);
}

TEST_F(LeaseTest, RenameWaitsOutTheLeaseOfAnIsolatedClient) {
  cluster_.get_network().isolate(first_machine_.get_process());
  ASSERT_TRUE(has_lease());
  ASSERT_OK(run_task(second_.rename("/run", "/done")));
  EXPECT_FALSE(has_lease());
}

TEST_F(LeaseTest, OwnRenameAndRemovalNeedNoRecall) {
  simulator_.run_for(3 * lease_duration_);
  ASSERT_OK(run_task(first_.resolve_directory("/run")));
  ASSERT_TRUE(has_lease());
  ASSERT_OK(run_task(first_.rename("/run", "/done")));
  EXPECT_FALSE(has_lease());
  ASSERT_OK(run_task(first_.create_directory("/run")));
  ASSERT_TRUE(has_lease());
  ASSERT_OK(run_task(first_.remove_directory("/run")));
  EXPECT_FALSE(has_lease());
  EXPECT_EQ(count_new_events("client.lease_recalled"), 0);
}

TEST_F(LeaseTest, DelayedRequestDoesNotReleaseALaterLease) {
  simulator_.run_for(3 * lease_duration_);
  Router& router = first_.get_client().get_router();
  ShardCall call = router.make_call(1min, Delivery::kExactlyOnce);
  call.request.set_lease_release_time(router.get_clock().generate_timestamp());
  ASSERT_OK_AND_ASSIGN(const FileId directory_id, run_task(first_.resolve_directory("/run")));
  ASSERT_TRUE(has_lease());
  proto::Remove& remove = *call.request.mutable_remove();
  remove.set_file_id(directory_id);
  remove.set_is_directory(true);
  *remove.mutable_name() = router.make_name_reference(kRootId, "run");
  ASSERT_OK(run_task(router.call_home(directory_id, call)));
  EXPECT_FALSE(has_lease());
}

TEST_F(LeaseTest, ShutdownReleasesTheLease) {
  ASSERT_OK(run_task(first_.get_client().shut_down()));
  first_machine_.crash(CrashMode::kPowerLoss);
  const Instant start_time = simulator_.get_time();
  ASSERT_OK(run_task(second_.remove_directory("/run")));
  EXPECT_LT(simulator_.get_time() - start_time, lease_duration_ / 2);
}

TEST_F(LeaseTest, ConcurrentMissesShareOneRequest) {
  simulator_.run_for(3 * lease_duration_);
  std::vector<Task<Result<FileId>>> lookups;
  while (lookups.size() < 100) lookups.push_back(first_.resolve_directory("/run"));
  for (const Result<FileId>& directory_id : run_task(wait_for_all(std::move(lookups)))) EXPECT_OK(directory_id);
  EXPECT_EQ(count_new_events("client.lookup_shared"), 99);
}

TEST_F(LeaseTest, DirectoryTimesIncludeOwnChangesAtOnce) {
  Timestamp previous_time = 0;
  for (int index = 0; index < 20; ++index) {
    ASSERT_OK(run_task(first_.create_file(fmt::format("/run/{}", index))));
    ASSERT_OK_AND_ASSIGN(const Attributes directory, run_task(first_.get_attributes("/run")));
    EXPECT_GT(directory.modify_time(), std::exchange(previous_time, directory.modify_time()));
  }
}

TEST_F(LeaseTest, CachedEntryNeverDecidesAnAnswer) {
  ASSERT_OK(run_task(first_.create_directory("/run/name")));
  ASSERT_OK(run_task(second_.rename("/run/name", "/run/directory")));
  ASSERT_OK(run_task(second_.create_file("/run/name")));
  EXPECT_OK(run_task(first_.link("/run/name", "/run/link")));

  ASSERT_OK(run_task(second_.unlink("/run/link")));
  EXPECT_ERROR(run_task(first_.get_attributes("/run/link")), ErrorCode::kNotFound);
  ASSERT_OK(run_task(second_.unlink("/run/name")));
  EXPECT_ERROR(run_task(first_.link("/run/name", "/run/directory")), ErrorCode::kNotFound);
}

class ChangeHookTest : public LeaseTest {
 protected:
  ChangeHookTest() : LeaseTest({.client = {.on_directory_change = [this](FileId) { return count_change(); }}}) {}

  Task<> count_change() {
    co_await sleep_for(simulator_, 50ms);
    ++change_count_;
  }

  int change_count_ = 0;
};

TEST_F(ChangeHookTest, RenameWaitsForAHolderThatOnlyAnsweredTheRecall) {
  ASSERT_OK(run_task(second_.rename("/run", "/done")));
  EXPECT_EQ(change_count_, 1);
}

class RecallHookTest : public LeaseTest {
 protected:
  RecallHookTest()
      : LeaseTest(
            {.client = {.on_lease_recall = [this](DirectoryLease lease) { return delay_recall(std::move(lease)); }}}) {}

  Task<> delay_recall(DirectoryLease lease) {
    co_await sleep_for(simulator_, lease_duration_ / 5);
    recalled_names_.push_back(lease.name.name);
  }

  std::vector<std::string> recalled_names_;
};

TEST_F(RecallHookTest, ChangeWaitsForTheHookOfEveryHolder) {
  ASSERT_OK(run_task(second_.set_attributes("/run", {.mode = 0700})));
  EXPECT_EQ(recalled_names_, (std::vector<std::string>{"run", "run"}));
  ASSERT_OK_AND_ASSIGN(const Attributes directory, run_task(first_.get_client().lookup({kRootId, "run"})));
  EXPECT_EQ(directory.mode(), 0700);
}

class FailoverLeaseTest : public LeaseTest {
 protected:
  FailoverLeaseTest() : LeaseTest({.server = {.cluster_id = 1}}) {}
};

TEST_F(FailoverLeaseTest, WaitForLeasesOfIsolatedLeaderOverlapsTheElection) {
  ASSERT_OK_AND_ASSIGN(const FileId directory_id, run_task(first_.resolve_directory("/run")));
  // The holder renews its lease at the old leader for as long as that one answers.
  const SimulatedProcess& old_leader = cluster_.get_server(get_birth_shard(directory_id)).get_process();
  for (size_t index = 0; index < cluster_.get_server_count(); ++index) {
    const SimulatedProcess& server = cluster_.get_server(index).get_process();
    if (&server == &old_leader) continue;
    cluster_.get_network().partition(server, old_leader);
    cluster_.get_network().partition(server, first_machine_.get_process());
  }
  cluster_.get_network().partition(second_machine_.get_process(), old_leader);
  const Instant start_time = simulator_.get_time();
  std::optional<Result<Attributes>> result;
  TaskScope tasks;
  tasks.spawn(store_result(second_.get_client().set_attributes(directory_id, {.mode = 0700}), result));
  simulator_.run_for(700ms);
  std::optional<Result<Attributes>> lookup_result;
  tasks.spawn(
      store_result(first_.get_client().lookup({kRootId, "run"}, {.needs_directory_times = true}), lookup_result));
  ASSERT_TRUE(simulator_.run_until([&] { return result.has_value(); }, 10s));
  EXPECT_OK(*result);
  EXPECT_FALSE(lookup_result.has_value());
  EXPECT_FALSE(has_lease());
  EXPECT_LT(simulator_.get_time() - start_time, lease_duration_ + 200ms);
}

class TransferLeaseTest : public FailoverLeaseTest {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(LeaseTest::SetUp());
    simulator_.run_for(3 * lease_duration_);
    // These lookups connect the holder to every server.
    for (int index = 0; index < 50; ++index) {
      EXPECT_ERROR(run_task(first_.get_attributes(fmt::format("/{}", index))), ErrorCode::kNotFound);
    }
    ASSERT_OK_AND_ASSIGN(directory_id_, run_task(first_.resolve_directory("/run")));
  }

  // Returns null during an election.
  SimulatedServer* find_leader() {
    for (size_t index = 0; index < cluster_.get_server_count(); ++index) {
      SimulatedServer& server = cluster_.get_server(index);
      if (!server.is_running()) continue;
      if (server.find_server()->find_replica_host()->find_service(get_birth_shard(directory_id_))) return &server;
    }
    return nullptr;
  }

  void wait_for_successor(const SimulatedServer* old_leader) {
    ASSERT_TRUE(simulator_.run_until([&] { return find_leader() != nullptr && find_leader() != old_leader; }, 2s));
  }

  void transfer_leadership() {
    find_leader()->find_server()->find_replica_host()->set_slow(true);
    wait_for_successor(find_leader());
  }

  void expect_change_ends_lease() {
    ASSERT_TRUE(has_lease());
    ASSERT_OK(run_task(second_.get_client().set_attributes(directory_id_, {.mode = 0700})));
    EXPECT_FALSE(has_lease());
  }

  FileId directory_id_;
};

TEST_F(TransferLeaseTest, SuccessorRecallsTheLease) {
  ASSERT_NO_FATAL_FAILURE(transfer_leadership());
  const Instant start_time = simulator_.get_time();
  expect_change_ends_lease();
  EXPECT_LT(simulator_.get_time() - start_time, 20ms);
}

TEST_F(TransferLeaseTest, LeaseOfAnIsolatedClientSurvivesTwoTransfers) {
  cluster_.get_network().isolate(first_machine_.get_process());
  ASSERT_NO_FATAL_FAILURE(transfer_leadership());
  ASSERT_NO_FATAL_FAILURE(transfer_leadership());
  expect_change_ends_lease();
  EXPECT_EQ(count_new_events("lease.inherited_lease_waited_out"), 0);
}

TEST_F(TransferLeaseTest, SuccessorOfACrashedLeaderWaitsForItsLeases) {
  cluster_.get_network().isolate(first_machine_.get_process());
  find_leader()->crash();
  ASSERT_NO_FATAL_FAILURE(wait_for_successor(nullptr));
  expect_change_ends_lease();
  EXPECT_GT(count_new_events("lease.inherited_lease_waited_out"), 0);
}

TEST_F(TransferLeaseTest, TransferAfterAFailoverStillWaitsForUnknownLeases) {
  cluster_.get_network().isolate(first_machine_.get_process());
  find_leader()->crash();
  ASSERT_NO_FATAL_FAILURE(wait_for_successor(nullptr));
  ASSERT_NO_FATAL_FAILURE(transfer_leadership());
  expect_change_ends_lease();
}

TEST_F(TransferLeaseTest, RequestDuringTheElectionIsAnsweredRightAfterIt) {
  for (size_t index = 0; index < cluster_.get_server_count(); ++index) {
    cluster_.get_server(index).get_drive().get_options().log_latency = 12ms;
  }
  find_leader()->find_server()->find_replica_host()->set_slow(true);
  ASSERT_TRUE(simulator_.run_until([&] { return find_leader() == nullptr; }, 1s));
  std::optional<Result<Attributes>> result;
  TaskScope tasks;
  tasks.spawn(store_result(first_.get_attributes("/run"), result));
  ASSERT_NO_FATAL_FAILURE(wait_for_successor(nullptr));
  ASSERT_TRUE(simulator_.run_until([&] { return result.has_value(); }, 5ms));
  EXPECT_OK(*result);
  EXPECT_GT(count_new_events("server.request_held_during_election"), 0);
}

class NoLeaseTest : public LeaseTest {
 protected:
  NoLeaseTest() : LeaseTest({.client = {.uses_leases = false}}) {}
};

TEST_F(NoLeaseTest, RenameRecallsNothing) {
  EXPECT_FALSE(has_lease());
  ASSERT_OK(run_task(second_.rename("/run", "/done")));
  EXPECT_EQ(count_new_events("client.lease_recalled"), 0);
}

}  // namespace
}  // namespace hlfs
