// The leases of directories that stay in use. See src/server/namespace/stable_directories.h.
#include <numeric>

#include "simulation/client/client_fixture.h"
#include "support/expected_events.h"

namespace hlfs {
namespace {

constexpr int kDirectoryCount = 40;
constexpr Duration kCallInterval = 100ms;

class StableDirectoryTest : public ClientFixture {
 protected:
  StableDirectoryTest() : ClientFixture(make_options()) {}

  SimulatedClusterOptions make_options() {
    SimulatedClusterOptions options{.server_count = 5, .shards_per_server = 8, .server = {.cluster_id = 1}};
    options.network.reset_after_partition_probability = 0;
    options.client.on_directory_change = [this](FileId) { return count_announcement(); };
    return options;
  }
  Task<> count_announcement() {
    co_await sleep_for(simulator_, 20ms);
    ++announcement_count_;
  }

  // Afterwards only the renewal shard of `first_` knows that it has the leases.
  void SetUp() override {
    for (int index = 0; index < kDirectoryCount; ++index) {
      ASSERT_OK_AND_ASSIGN(const FileId id, run_task(second_.create_directories(get_path(index))));
      directory_ids_.push_back(id);
    }
    use_directories(3s + 2 * lease_duration_);
  }

  static std::string get_path(int index) { return fmt::format("/shared/{}", index); }
  void resolve_all(PathClient& client) {
    std::vector<Task<Result<FileId>>> lookups;
    while (lookups.size() < kDirectoryCount) lookups.push_back(client.resolve_directory(get_path(lookups.size())));
    for (const Result<FileId>& directory_id : run_task(wait_for_all(std::move(lookups)))) EXPECT_OK(directory_id);
  }
  void use_directories(Duration duration) {
    for (Duration time{}; time < duration; time += kCallInterval) {
      resolve_all(first_);
      simulator_.run_for(kCallInterval);
    }
  }
  bool has_lease(int index) {
    return first_.get_client().find_lease(directory_ids_[index], first_machine_.get_process().get_time()).has_value();
  }
  // Indexed by server.
  std::vector<int64_t> count_requests(std::string_view operation) {
    std::vector<int64_t> counts(cluster_.get_server_count());
    for (size_t index = 0; index < counts.size(); ++index) {
      const proto::ServerMetrics metrics = cluster_.get_server(index).find_server()->get_metrics();
      for (const auto& latency : metrics.latencies())
        counts[index] += latency.operation() == operation ? static_cast<int64_t>(latency.count()) : 0;
    }
    return counts;
  }
  int64_t count_all_requests(std::string_view operation) {
    const std::vector<int64_t> counts = count_requests(operation);
    return std::reduce(counts.begin(), counts.end());
  }
  SimulatedServer& find_renewal_server() {
    const std::vector<int64_t> initial_counts = count_requests("renew_leases");
    use_directories(lease_duration_ / 2);
    const std::vector<int64_t> counts = count_requests("renew_leases");
    return cluster_.get_server(std::ranges::mismatch(counts, initial_counts).in1 - counts.begin());
  }
  // Returns the index of a directory whose home `server` does not lead.
  int find_directory_elsewhere(SimulatedServer& server) {
    const auto is_elsewhere = [&](FileId id) {
      return !server.find_server()->find_replica_host()->find_service(get_birth_shard(id));
    };
    return static_cast<int>(std::ranges::find_if(directory_ids_, is_elsewhere) - directory_ids_.begin());
  }
  void rename_directory(int index) { ASSERT_OK(run_task(second_.rename(get_path(index), get_path(index) + "-old"))); }
  // A later renewal must not restore the lease either.
  void expect_directory_missing(int index) {
    for (int round = 0; round < 20; ++round) {
      EXPECT_ERROR(run_task(first_.resolve_directory(get_path(index))), ErrorCode::kNotFound);
      simulator_.run_for(kCallInterval);
    }
  }

  const Duration lease_duration_ = cluster_.get_options().server.shard.directory_lease_duration;
  std::vector<FileId> directory_ids_;
  int announcement_count_ = 0;
};

TEST_F(StableDirectoryTest, OneRequestRenewsAllLeases) {
  const ExpectedEvents events{"client.stable_lease_renewed"};
  const auto count_home_requests = [&] { return count_all_requests("get_attributes") + count_all_requests("lookup"); };
  const int64_t initial_home_count = count_home_requests();
  const int64_t initial_renewal_count = count_all_requests("renew_leases");
  use_directories(10s);
  EXPECT_EQ(count_home_requests(), initial_home_count);
  EXPECT_LE(count_all_requests("renew_leases") - initial_renewal_count, 30);
}

TEST_F(StableDirectoryTest, IdleClientSendsNothingAndThenRestoresAllLeasesWithOneRequest) {
  simulator_.run_for(10s);
  const int64_t initial_count = count_all_requests("renew_leases");
  simulator_.run_for(10s);
  EXPECT_EQ(count_all_requests("renew_leases"), initial_count);
  EXPECT_FALSE(has_lease(0));
  simulator_.run_for(20ms);
  EXPECT_EQ(count_all_requests("renew_leases"), initial_count + 1);
  for (int index = 0; index < kDirectoryCount; ++index) EXPECT_TRUE(has_lease(index)) << "index=" << index;
}

TEST_F(StableDirectoryTest, EachKindOfChangeRecallsOnlyItsLease) {
  const ExpectedEvents events{"lease.stable_directory_recalled"};
  const int first_index = find_directory_elsewhere(find_renewal_server());
  const Instant start_time = simulator_.get_time();
  rename_directory(first_index);
  EXPECT_EQ(announcement_count_, 1);
  ASSERT_OK(run_task(second_.remove_directory(get_path(first_index + 1))));
  ASSERT_OK(run_task(second_.set_attributes(get_path(first_index + 2), {.mode = 0700})));
  ASSERT_OK(run_task(second_.rename(get_path(first_index + 3), get_path(first_index + 4))));
  EXPECT_LT(simulator_.get_time() - start_time, lease_duration_ / 4);
  for (const Duration delay : {0s, 1s}) {
    simulator_.run_for(delay);
    for (int index = 0; index < kDirectoryCount; ++index)
      EXPECT_EQ(has_lease(index), index < first_index || index > first_index + 4) << "index=" << index;
  }
}

TEST_F(StableDirectoryTest, ChangeEndsTheStability) {
  rename_directory(0);
  const int64_t initial_count = count_all_requests("recall_leases");
  EXPECT_EQ(initial_count, 2) << "the recall and the announcement";
  ASSERT_OK(run_task(second_.set_attributes(get_path(0) + "-old", {.mode = 0700})));
  EXPECT_EQ(count_all_requests("recall_leases"), initial_count);
}

TEST_F(StableDirectoryTest, ChangeByTheOnlyHolderNeedsNoRecall) {
  ASSERT_OK(run_task(first_.rename(get_path(0), get_path(0) + "-old")));
  ASSERT_OK(run_task(first_.remove_directory(get_path(1))));
  EXPECT_EQ(count_all_requests("recall_leases"), 0);
  for (const int index : {0, 1}) expect_directory_missing(index);
}

TEST_F(StableDirectoryTest, ChangeByOneOfSeveralHoldersRecallsTheOthers) {
  std::deque<PathClient> others;
  while (others.size() < 4) others.emplace_back(cluster_.add_client().get_client());
  for (int round = 0; round < 60; ++round) {
    for (PathClient& other : others) ASSERT_OK(run_task(other.resolve_directory(get_path(0))));
    use_directories(kCallInterval);
  }
  ASSERT_OK(run_task(first_.rename(get_path(0), get_path(0) + "-old")));
  for (PathClient& other : others) EXPECT_ERROR(run_task(other.resolve_directory(get_path(0))), ErrorCode::kNotFound);
}

TEST_F(StableDirectoryTest, DelayedRequestDoesNotReleaseALaterLease) {
  const int index = find_directory_elsewhere(find_renewal_server());
  Router& router = first_.get_client().get_router();
  ShardCall call = router.make_call(1min, Delivery::kExactlyOnce);
  call.request.set_lease_release_time(router.get_clock().generate_request_time());
  const FileId parent_id = run_task(second_.resolve_directory("/shared")).value();
  ASSERT_OK(run_task(first_.get_client().lookup({parent_id, std::to_string(index)})));
  use_directories(2 * lease_duration_);
  proto::Remove& remove = *call.request.mutable_remove();
  remove.set_file_id(directory_ids_[index]);
  remove.set_is_directory(true);
  *remove.mutable_name() = router.make_name_reference(parent_id, std::to_string(index));
  ASSERT_OK(run_task(router.call_home(directory_ids_[index], call)));
  EXPECT_FALSE(has_lease(index));
}

TEST_F(StableDirectoryTest, IsolatedClientDelaysAChangeByOneLeaseAndLearnsOfIt) {
  const ExpectedEvents events{"lease.renewal_of_recalled_lease_refused"};
  const int index = find_directory_elsewhere(find_renewal_server());
  cluster_.get_network().isolate(first_machine_.get_process());
  const Instant start_time = simulator_.get_time();
  ASSERT_OK(run_task(second_.set_attributes(get_path(index), {.mode = 0700})));
  EXPECT_FALSE(has_lease(index));
  EXPECT_LT(simulator_.get_time() - start_time, lease_duration_ + 100ms);
  cluster_.get_network().reset_connections(first_machine_.get_process(), nullptr);
  cluster_.heal_faults();
  simulator_.run_for(1s);
  EXPECT_FALSE(has_lease(index));
  EXPECT_TRUE(has_lease(index + 1));
}

TEST_F(StableDirectoryTest, IdleClientDelaysNoChangeAndLearnsOfIt) {
  simulator_.run_for(10s);
  rename_directory(0);
  EXPECT_EQ(count_new_events("lease.waited_out"), 0);
  expect_directory_missing(0);
}

TEST_F(StableDirectoryTest, ClientWithStoppedClocksLearnsOfTheChange) {
  const int index = find_directory_elsewhere(find_renewal_server());
  cluster_.get_network().isolate(first_machine_.get_process());
  first_machine_.get_process().pause(PauseMode::kStoppedClocks);
  rename_directory(index);
  cluster_.get_network().reset_connections(first_machine_.get_process(), nullptr);
  cluster_.heal_faults();
  ASSERT_TRUE(has_lease(index)) << "the outdated lease must look valid";
  expect_directory_missing(index);
}

TEST_F(StableDirectoryTest, SuccessorOfTheRenewalShardsLeaderWaitsForItsLeases) {
  SimulatedServer& server = find_renewal_server();
  const int index = find_directory_elsewhere(server);
  cluster_.get_network().isolate(first_machine_.get_process());
  server.crash();
  ASSERT_OK(run_task(second_.get_client().set_attributes(directory_ids_[index], {.mode = 0700})));
  EXPECT_FALSE(has_lease(index));
}

TEST_F(StableDirectoryTest, RecallThatAFormerLeaderHasLoggedIsNotMissed) {
  SimulatedServer& server = find_renewal_server();
  simulator_.run_for(10s);
  rename_directory(0);
  server.crash();
  cluster_.heal_faults();
  simulator_.run_for(10s);
  expect_directory_missing(0);
}

TEST_F(StableDirectoryTest, SuccessorOfTheHomesLeaderRecallsTheLease) {
  const int index = find_directory_elsewhere(find_renewal_server());
  cluster_.get_server(get_birth_shard(directory_ids_[index]) / 8).crash();
  use_directories(5s);
  rename_directory(index);
  expect_directory_missing(index);
}

TEST_F(StableDirectoryTest, MovedDirectoriesAreRecalled) {
  ASSERT_OK(run_task(cluster_.add_servers(3)));
  use_directories(5s);
  EXPECT_GT(count_new_events("lease.stable_directory_recalled"), 0);
  for (int index = 0; index < kDirectoryCount; ++index) {
    rename_directory(index);
    EXPECT_FALSE(has_lease(index)) << "index=" << index;
  }
  EXPECT_OK(cluster_.check_convergence());
}

TEST_F(StableDirectoryTest, ChangeOfAnUnusedDirectoryNeedsNoRenewalShard) {
  first_machine_.get_process().pause(PauseMode::kStoppedClocks);
  simulator_.run_for(150s);
  EXPECT_GE(count_new_events("lease.stable_directory_recalled"), kDirectoryCount);
  const int64_t initial_count = count_all_requests("recall_leases");
  rename_directory(0);
  EXPECT_EQ(count_all_requests("recall_leases"), initial_count);
  first_machine_.get_process().resume();
  expect_directory_missing(0);
}

TEST_F(StableDirectoryTest, ShutdownReleasesTheLeases) {
  const int index = find_directory_elsewhere(find_renewal_server());
  ASSERT_OK(run_task(first_.get_client().shut_down()));
  first_machine_.crash(CrashMode::kPowerLoss);
  rename_directory(index);
  EXPECT_EQ(count_new_events("lease.waited_out"), 0);
}

}  // namespace
}  // namespace hlfs
