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

TEST_F(LeaseTest, LeasedDirectoryResolvesWithoutTheNetwork) {
  const Instant start_time = simulator_.get_time();
  ASSERT_OK(run_task(first_.resolve_directory("/run")));
  EXPECT_EQ(simulator_.get_time(), start_time);
}

TEST_F(LeaseTest, LeaseIsRenewedOnlyWhileInUse) {
  for (int step = 0; step < 50; ++step) {
    ASSERT_TRUE(has_lease()) << "step=" << step;
    simulator_.run_for(lease_duration_ / 10);
  }
  simulator_.run_for(3 * lease_duration_);
  EXPECT_FALSE(has_lease());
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
  ASSERT_OK(run_task(first_.get_client().lookup({kRootId, "run"}, {.needs_directory_times = true})));
  ASSERT_TRUE(simulator_.run_until([&] { return result.has_value(); }, 10s));
  EXPECT_OK(*result);
  EXPECT_FALSE(has_lease());
  EXPECT_LT(simulator_.get_time() - start_time, lease_duration_ + 200ms);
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
