// Slow and restarting servers under the pipeline mix, with the production options and a round trip of 2 ms.
#include <set>

#include "bench/bench.h"
#include "cluster_map/map_queries.h"
#include "simulation/simulated_cluster.h"
#include "support/assertions.h"
#include "support/expected_events.h"

namespace hlfs {
namespace {

constexpr size_t kServerCount = 9;
constexpr size_t kClientCount = 6;
constexpr DriveOptions kSlowDrive{.log_latency = 13ms, .job_latency = 13ms};  // 100 operations per second.

class SlowServerTest : public testing::Test {
 protected:
  explicit SlowServerTest(uint32_t shards_per_server = 1) : shards_per_server_(shards_per_server) {}

  // Returns once the load is steady.
  void start_load() {
    bench_ = *bench::Bench::create({.worker_count = 40,
                                    .duration = 1h,
                                    .rate = 300,
                                    .file_size = {64, 64},
                                    .reference_size = {64, 64},
                                    .preload_size = {64, 64},
                                    .preload_count = 100},
                                   kClientCount);
    for (size_t index = 0; index < kClientCount; ++index) {
      SimulatedProcess& process = simulator_.add_process(fmt::format("generator{}", index), {.role = Role::kClient});
      const std::vector seed_addresses{cluster_.get_server(index).get_process().get_address()};
      Client& client = clients_.emplace_back(process, process.get_network(), seed_addresses, ClientOptions{});
      tasks_.spawn(bench_->run_generator(index, {&client}));
    }
    tasks_.spawn(
        store_result(bench_->run_coordinator(coordinator_, {.should_stop = [this] { return should_stop_; }}), report_));
    simulator_.run_for(5s);
  }

  void stop_load() {
    should_stop_ = true;
    cluster_.run_task(tasks_.wait_until_empty());
    ASSERT_OK(*report_);
    EXPECT_EQ((*report_)->examples, std::vector<std::string>());
  }

  int64_t get_second() { return coordinator_.get_wall_time() / kNanosecondsPerSecond; }

  // Returns the interval in Unix seconds.
  std::pair<int64_t, int64_t> run_window(Duration duration) {
    const int64_t begin_second = get_second();
    simulator_.run_for(duration);
    return {begin_second, get_second()};
  }

  void expect_similar_latencies(std::pair<int64_t, int64_t> healthy, std::pair<int64_t, int64_t> degraded) {
    const auto get_p99 = [this](std::pair<int64_t, int64_t> window, bench::LatencyClass latency_class) {
      bench::BenchReport report = **report_;
      report.restrict_to_window(window.first, window.second);
      return report.get_totals().latencies[latency_class].get_quantile_ms(0.99);
    };
    for (const bench::LatencyClass latency_class : {bench::kOverall, bench::kMutations}) {
      RecordProperty(
          fmt::format("{}_p99_ms", bench::kLatencyClassNames[latency_class]),
          fmt::format("{:.1f} to {:.1f}", get_p99(healthy, latency_class), get_p99(degraded, latency_class)));
      EXPECT_LT(get_p99(degraded, latency_class), 1.5 * get_p99(healthy, latency_class));
    }
  }

  // Returns the cause of the problem SERVER_SLOW, or an empty string.
  std::string get_slowness_cause() {
    const Result<ClusterStatus> status = cluster_.run_task(cluster_.get_admin().get_status());
    const auto problem = std::ranges::find(status.value().problems, "SERVER_SLOW", &Problem::code);
    return problem == status->problems.end() ? "" : problem->cause;
  }

  size_t find_server_without_shared_group(uint32_t server) {
    const ClusterMapHandle map = cluster_.fetch_map().value();
    std::set<uint32_t> peers;
    for (const proto::ShardRecord& shard : map->shards()) {
      if (contains_id(shard.members(), server)) peers.insert(shard.members().begin(), shard.members().end());
    }
    size_t index = 0;
    while (peers.contains(index)) ++index;
    return index;
  }

  bool leads_own_shard(uint32_t index) {
    return cluster_.get_server(index).find_server()->find_replica_host()->find_service(ShardId{index}).has_value();
  }
  void set_send_delay(size_t index, Duration delay) {
    cluster_.get_network().set_send_delay(cluster_.get_server(index).get_process(), delay);
  }
  // Withholds 56% of the processor time, in stalls of 0.5 to 1.5 times `mean_stall`.
  Task<> starve_server(size_t index, Duration mean_stall) {
    SimulatedProcess& process = cluster_.get_server(index).get_process();
    const ScopeGuard resumption([&process] {
      if (process.is_paused()) process.resume();
    });
    while (true) {
      const Duration stall = simulator_.generate_duration(mean_stall / 2, 3 * mean_stall / 2);
      process.pause();
      co_await sleep_for(simulator_, stall);
      process.resume();
      co_await sleep_for(simulator_, stall * 44 / 56);
    }
  }
  DriveOptions& get_drive_options(size_t index) { return cluster_.get_server(index).get_drive().get_options(); }

  const uint32_t shards_per_server_;
  SimulatedCluster cluster_{{.server_count = kServerCount,
                             .shards_per_server = shards_per_server_,
                             .server = {.cluster_id = 1},
                             .network = {.minimum_delay = 900us, .maximum_delay = 1100us}}};
  Simulator& simulator_ = cluster_.get_simulator();
  SimulatedProcess& coordinator_ = simulator_.add_process("coordinator", {.role = Role::kClient});
  std::deque<Client> clients_;
  std::unique_ptr<bench::Bench> bench_;
  bool should_stop_ = false;
  std::optional<Result<bench::BenchReport>> report_;
  TaskScope tasks_;
};

TEST_F(SlowServerTest, SlowLinkAndSlowDiskAreNamedAndBypassedUntilTheyRecover) {
  const ExpectedEvents events{"server.slowness_detected"};
  constexpr size_t kDelayedIndex = 2;
  // A group with two slow members has no fast majority.
  const size_t disk_index = find_server_without_shared_group(kDelayedIndex);
  start_load();
  const auto healthy = run_window(10s);
  set_send_delay(kDelayedIndex, 100ms);
  get_drive_options(disk_index) = kSlowDrive;
  simulator_.run_for(10s);
  const std::string cause = get_slowness_cause();
  for (size_t index = 0; index < kServerCount; ++index) {
    const bool is_slow = index == kDelayedIndex || index == disk_index;
    EXPECT_EQ(cause.find(fmt::format("server {} ", index)) != std::string::npos, is_slow) << cause;
    EXPECT_EQ(leads_own_shard(index), !is_slow) << index;
  }
  const uint64_t election_count = get_event_counts()["raft.leader_elected"];
  const auto degraded = run_window(20s);
  EXPECT_EQ(get_event_counts()["raft.leader_elected"], election_count);

  set_send_delay(kDelayedIndex, 0s);
  get_drive_options(disk_index) = {};
  simulator_.run_for(15s);
  EXPECT_EQ(get_slowness_cause(), "");
  EXPECT_TRUE(leads_own_shard(kDelayedIndex) && leads_own_shard(disk_index));
  ASSERT_NO_FATAL_FAILURE(stop_load());
  expect_similar_latencies(healthy, degraded);
}

class SeveralShardsTest : public SlowServerTest {
 protected:
  SeveralShardsTest() : SlowServerTest(/*shards_per_server=*/4) {}

  bool leads_any_shard(size_t index) {
    const proto::ServerStatus status = cluster_.get_server(index).find_server()->get_status(false);
    return std::ranges::any_of(status.replicas(), &proto::ReplicaStatus::is_serving);
  }
};

class StarvedServerTest : public SeveralShardsTest, public testing::WithParamInterface<Duration> {};
INSTANTIATE_TEST_SUITE_P(MeanStall, StarvedServerTest, testing::Values(56ms, 280ms));

TEST_P(StarvedServerTest, StarvedServerLosesAllItsTrafficWithinSeconds) {
  const ExpectedEvents events{"server.slowness_detected", "routing.slow_server_bypassed"};
  constexpr size_t kStarvedIndex = 2;
  const auto count_refusals = [&] {
    uint64_t refusal_count = 0;
    const proto::ServerMetrics metrics = cluster_.get_server(kStarvedIndex).find_server()->get_metrics();
    for (const proto::NamedCount& error : metrics.errors()) refusal_count += error.count();
    return refusal_count;
  };
  start_load();
  const auto healthy = run_window(5s);
  TaskScope starvation;
  starvation.spawn(starve_server(kStarvedIndex, GetParam()));
  const Instant start_time = simulator_.get_time();
  while (leads_any_shard(kStarvedIndex) && simulator_.get_time() < start_time + 10s) simulator_.run_for(10ms);
  const Duration duration = simulator_.get_time() - start_time;
  RecordProperty("transfer_ms", static_cast<int>(duration / 1ms));
  EXPECT_LT(duration, 3s);
  EXPECT_EQ(get_slowness_cause(), "");
  simulator_.run_for(2s);

  const uint64_t refusal_count = count_refusals();
  const auto initial_counts = get_event_counts();
  const auto degraded = run_window(10s);
  EXPECT_EQ(count_refusals(), refusal_count);
  for (const char* name :
       {"raft.leader_elected", "routing.attestation_missed", "routing.request_interrupted_by_new_leader"}) {
    EXPECT_EQ(get_event_counts().at(name), initial_counts.at(name)) << name;
  }
  EXPECT_NE(get_slowness_cause().find(fmt::format("server {} ", kStarvedIndex)), std::string::npos);
  starvation.cancel_all();
  ASSERT_NO_FATAL_FAILURE(stop_load());
  expect_similar_latencies(healthy, degraded);
}

TEST_F(SlowServerTest, UniformStarvationAndSingleStallsMoveNoLeadership) {
  start_load();
  const auto initial_counts = get_event_counts();
  for (size_t round = 0; round < 5; ++round) {
    TaskScope starvation;
    for (size_t index = 0; index < kServerCount; ++index) starvation.spawn(starve_server(index, 56ms));
    simulator_.run_for(4s);
    starvation.cancel_all();
    simulator_.run_for(2s);
    cluster_.get_server(round).get_process().pause();
    simulator_.run_for(600ms);
    cluster_.get_server(round).get_process().resume();
    simulator_.run_for(2s);
  }
  ASSERT_NO_FATAL_FAILURE(stop_load());
  for (const char* name : {"server.slowness_detected", "raft.leader_elected"}) {
    EXPECT_EQ(get_event_counts().at(name), initial_counts.at(name)) << name;
  }
}

TEST_F(SeveralShardsTest, ClientWaitsOnceForAllShardsOfASilentServer) {
  constexpr size_t kSilentIndex = 2;
  Router& router = cluster_.add_client().get_client().get_router();
  const std::vector<ShardId> shards = list_shards_by_server(*cluster_.fetch_map().value())[kSilentIndex];
  ASSERT_GT(shards.size(), 1);
  const auto count_late_pings = [&] {
    return std::ranges::count_if(shards, [&](ShardId shard) {
      const Instant start_time = simulator_.get_time();
      ShardCall call = router.make_call(10s);
      call.request.mutable_ping();
      EXPECT_OK(cluster_.run_task(router.call_shard(shard, call)));
      return simulator_.get_time() - start_time >= 200ms;
    });
  };
  EXPECT_EQ(count_late_pings(), 0);
  cluster_.get_network().isolate(cluster_.get_server(kSilentIndex).get_process());
  simulator_.run_for(3s);
  EXPECT_EQ(count_late_pings(), 1);
}

TEST_F(SlowServerTest, NoisyNetworkAndUniformlySlowDisksMoveNoLeadership) {
  start_load();
  const auto initial_counts = get_event_counts();
  cluster_.get_network().get_options() = {
      .minimum_delay = 600us, .maximum_delay = 3ms, .long_delay_probability = 0.03, .maximum_long_delay = 60ms};
  simulator_.run_for(15s);
  for (size_t index = 0; index < kServerCount; ++index) get_drive_options(index) = kSlowDrive;
  simulator_.run_for(15s);
  ASSERT_NO_FATAL_FAILURE(stop_load());
  simulator_.run_for(3min);
  for (const char* name : {"server.slowness_detected", "raft.leader_elected"}) {
    EXPECT_EQ(get_event_counts().at(name), initial_counts.at(name)) << name;
  }
}

TEST_F(SlowServerTest, RollingRestartKeepsTheLatency) {
  start_load();
  const auto healthy = run_window(10s);
  const int64_t begin_second = get_second();
  for (size_t index = 0; index < kServerCount; ++index) {
    SimulatedServer& server = cluster_.get_server(index);
    server.request_stop();
    simulator_.run_for(2s);
    ASSERT_FALSE(server.is_running());
    server.start();
    simulator_.run_for(3s);
    EXPECT_TRUE(leads_own_shard(index)) << index;
  }
  const int64_t end_second = get_second();
  ASSERT_NO_FATAL_FAILURE(stop_load());
  expect_similar_latencies(healthy, {begin_second, end_second});
}

}  // namespace
}  // namespace hlfs
