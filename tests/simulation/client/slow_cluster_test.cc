// Contended operations on servers whose messages are slow, as on an overloaded machine.
#include "common/event_counter.h"
#include "simulation/client/client_fixture.h"
#include "simulation/cluster/three_voters.h"

namespace hlfs {
namespace {

constexpr size_t kFileCount = 600;

class SlowClusterTest : public ClientFixture {
 protected:
  SlowClusterTest() : ClientFixture({.server_count = 9, .server = {.cluster_id = 1}}) {
    for (size_t index = 0; index < kFileCount; ++index)
      EXPECT_OK(run_task(first_.create_file(fmt::format("/{}", index))));
  }

  std::string find_path(ShardId shard) {
    std::string name = "name";
    while (cluster_.get_admin().get_router().make_name_reference(kRootId, name).holder_hint() != shard) name += '0';
    return "/" + name;
  }

  Task<> change_repeatedly(std::string path) {
    while (true) {
      EXPECT_OK(co_await second_.create_file(path));
      EXPECT_OK(co_await second_.unlink(path));
      co_await sleep_for(simulator_, 10ms);
    }
  }

  Task<> list_repeatedly() {
    for (int round = 0; round < 16; ++round) {
      co_await sleep_for(simulator_, simulator_.generate_duration(0s, 5s));
      const Instant start_time = simulator_.get_time();
      EXPECT_OK(co_await first_.list_directory("/"));
      const Duration latency = simulator_.get_time() - start_time;
      // The home measures the holders during the first round, and a slow one transfers its leadership by the fourth.
      if (round >= 4) EXPECT_LT(to_seconds(latency), 3.5) << round;
      total_latency_ += latency;
      ++listing_count_;
    }
  }

  std::vector<Task<Result<Attributes>>> start_renames(const std::string& target) {
    std::vector<Task<Result<Attributes>>> renames;
    renames.reserve(kFileCount);
    for (size_t index = 0; index < kFileCount; ++index)
      renames.push_back(renamer_.rename(fmt::format("/{}", index), target));
    return renames;
  }

  Duration total_latency_{};
  int listing_count_ = 0;
  PathClient renamer_{cluster_.add_client({.operation_timeout = 10s}).get_client()};
};

TEST_F(SlowClusterTest, PolledListingsNeedOneSnapshotAttemptEach) {
  // A round trip from the directory's home to one holder exceeds the initial duration of a barrier.
  cluster_.get_network().set_send_delay(cluster_.get_server(0).get_process(), 200ms);
  cluster_.get_network().set_send_delay(cluster_.get_server(7).get_process(), 200ms);
  TaskScope changes;
  for (const uint32_t shard : {3, 4}) changes.spawn(change_repeatedly(find_path(ShardId{shard})));
  const uint64_t initial_failure_count = get_event_counts()["listing.shared_snapshot_failed"];
  TaskScope listings;
  for (int index = 0; index < 20; ++index) listings.spawn(list_repeatedly());
  ASSERT_TRUE(simulator_.run_until([&] { return listings.empty(); }, 5min));
  // Of about 85 shared snapshots. An attempt fails only while a leader of the home measures the holders.
  const uint64_t failure_count = get_event_counts()["listing.shared_snapshot_failed"] - initial_failure_count;
  EXPECT_LE(failure_count, 5);
  EXPECT_LT(to_seconds(total_latency_) / listing_count_, 2.5);
}

TEST_F(SlowClusterTest, SlowHolderExtendsNoBarrierOfAnotherHolder) {
  cluster_.get_network().set_send_delay(cluster_.get_server(7).get_process(), 400ms);
  Duration maximum_latency{};
  const auto measure_changes = [&](std::string path) -> Task<> {
    for (bool exists = false;; exists = !exists) {
      const Instant start_time = simulator_.get_time();
      if (exists) EXPECT_OK(co_await second_.unlink(path));
      if (!exists) EXPECT_OK(co_await second_.create_file(path));
      maximum_latency = std::max(maximum_latency, simulator_.get_time() - start_time);
    }
  };
  TaskScope changes;
  changes.spawn(measure_changes(find_path(ShardId{3})));
  for (int round = 0; round < 2; ++round) EXPECT_OK(run_task(first_.list_directory("/")));
  EXPECT_GT(count_new_events("listing.shared_snapshot_failed"), 0);
  EXPECT_LT(to_seconds(maximum_latency), 0.3);
}

TEST_F(SlowClusterTest, ListingSucceedsIfEachOfItsRequestsDoesInTime) {
  SimulatedClient& machine = cluster_.add_client({.operation_timeout = 1min});
  SimulatedNetwork& network = cluster_.get_network();
  // The first attempt waits for one holder's page, and then for the refusal of another's confirmation.
  const auto delay_holders = [&]() -> Task<> {
    for (const size_t index : {7, 8}) {
      network.partition(machine.get_process(), cluster_.get_server(index).get_process());
      co_await sleep_for(simulator_, 35s);
      network.heal_all();
    }
  };
  TaskScope faults;
  faults.spawn(delay_holders());
  ASSERT_OK_AND_ASSIGN(const auto entries, run_task(machine.get_client().list_directory(kRootId)));
  EXPECT_EQ(entries.size(), kFileCount);
}

TEST_F(SlowClusterTest, RenamesOntoOneNameOutlastTheTimeoutWhileOthersCommit) {
  for (size_t index = 0; index < cluster_.get_server_count(); ++index)
    cluster_.get_network().set_send_delay(cluster_.get_server(index).get_process(), 4ms);
  const Instant start_time = simulator_.get_time();
  EXPECT_OK(run_task(wait_for_all_values(start_renames("/target"))));
  EXPECT_GT(to_seconds(simulator_.get_time() - start_time), 15);
}

TEST_F(SlowClusterTest, RenamesOntoOneNameTimeOutIfNoneCommits) {
  use_three_voters(cluster_);
  constexpr ShardId kUnavailableShard{7};
  const std::string target = find_path(ShardId{0});
  ASSERT_OK(run_task(first_.create_file(find_path(kUnavailableShard))));
  ASSERT_OK(run_task(first_.link(find_path(kUnavailableShard), target)));
  ASSERT_OK_AND_ASSIGN(const ClusterMapHandle map, cluster_.fetch_map());
  simulator_.run_for(1s);
  for (const int index : {0, 1}) cluster_.get_server(map->shards(kUnavailableShard).members(index)).crash();
  const Instant start_time = simulator_.get_time();
  for (const Result<Attributes>& result : run_task(wait_for_all(start_renames(target)))) EXPECT_FALSE(result);
  EXPECT_LT(to_seconds(simulator_.get_time() - start_time), 15);
}

}  // namespace
}  // namespace hlfs
