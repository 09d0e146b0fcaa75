#include <gtest/gtest.h>

#include "rebalance/batcher.h"
#include "rebalance/rebalance_limits.h"
#include "simulator/simulator.h"
#include "support/assertions.h"
#include "support/memory_leadership.h"

namespace hlfs {
namespace {

constexpr size_t kBatchSize = 4;
constexpr double kMinimumWindow = 0.1;
constexpr double kMaximumWindow = 4;

class BackgroundSchedulerTest : public testing::Test {
 protected:
  Task<> run_steps(Duration step_duration, ShardId shard = {}) {
    while (true) {
      const ScopeGuard admission = co_await scheduler_.admit_step({shard, WorkKind::kMove});
      ++step_count_;
      started_shards_.push_back(shard);
      co_await sleep_for(process_, step_duration);
    }
  }
  void start_steps(Duration step_duration = 10ms) {
    for (size_t index = 0; index < 5 * kBatchSize; ++index) tasks_.spawn(run_steps(step_duration));
  }
  Task<> run_mutations(Duration interval) {
    while (true) {
      co_await sleep_for(process_, interval);
      scheduler_.record_mutation(foreground_latency_, [] { return false; });
    }
  }
  Task<> run_reads() {
    while (true) {
      scheduler_.record_request();
      co_await sleep_for(process_, 100ms);
    }
  }
  // Returns the mean number of batches in progress during the next 4 s, for steps of 10 ms.
  double measure_window() {
    step_count_ = 0;
    simulator_.run_for(4s);
    return static_cast<double>(step_count_) / kBatchSize / 400;
  }
  void set_bandwidth_limit(uint64_t bytes_per_second) {
    proto::ClusterMap map = *maps_.get_map();
    map.set_version(map.version() + 1);
    map.mutable_rebalance()->set_bytes_per_second(bytes_per_second);
    maps_.install_map(std::move(map));
  }
  double measure_charge_seconds(uint64_t byte_count, Duration timeout = 1h) {
    const Instant start_time = simulator_.get_time();
    simulator_.run_task(bandwidth_.charge_bytes(byte_count, timeout));
    return to_seconds(simulator_.get_time() - start_time);
  }

  Simulator simulator_{1};
  SimulatedProcess& process_ = simulator_.add_process("server");
  RpcEndpoint rpc_{process_, process_.get_network()};
  MapCache maps_{process_, rpc_, {}};
  Router router_{process_, rpc_, maps_};
  MemoryLeadership leadership_;
  ShardOptions options_;
  Shard shard_{leadership_, router_, options_};
  BackgroundScheduler scheduler_{process_,
                                 {.batch_size = kBatchSize,
                                  .minimum_window = kMinimumWindow,
                                  .initial_window = kMinimumWindow,
                                  .maximum_window = kMaximumWindow,
                                  .idle_window = kMaximumWindow,
                                  .batch_timeout = 1s,
                                  .latency_factor = 1.25,
                                  .minimum_slow_latency = 3ms}};
  std::vector<ShardId> started_shards_;
  BandwidthUsers bandwidth_users_;
  WaitCounter waits_;
  BandwidthLimiter bandwidth_{shard_, bandwidth_users_, waits_};
  Duration foreground_latency_ = 1ms;
  size_t step_count_ = 0;
  TaskScope tasks_;
};

TEST_F(BackgroundSchedulerTest, WindowIsMaximalWithoutForegroundRequests) {
  start_steps();
  EXPECT_NEAR(measure_window(), kMaximumWindow, 0.1);
}

TEST_F(BackgroundSchedulerTest, WindowShrinksWhileLatencyIsHighButNeverToZero) {
  tasks_.spawn(run_mutations(500us));
  simulator_.run_for(6s);
  start_steps();
  simulator_.run_for(10s);
  EXPECT_NEAR(measure_window(), kMaximumWindow, 0.1);

  foreground_latency_ = 50ms;
  simulator_.run_for(1s);
  EXPECT_NEAR(measure_window(), kMinimumWindow, 0.01);

  foreground_latency_ = 1ms;
  simulator_.run_for(10s);
  EXPECT_NEAR(measure_window(), kMaximumWindow, 0.1);
}

TEST_F(BackgroundSchedulerTest, LastingLatencyIncreaseBecomesNewBaseline) {
  tasks_.spawn(run_mutations(500us));
  simulator_.run_for(6s);
  foreground_latency_ = 5ms;
  start_steps();
  simulator_.run_for(40s);
  EXPECT_NEAR(measure_window(), kMaximumWindow, 0.1);
}

TEST_F(BackgroundSchedulerTest, NetworkLatencyDoesNotLengthenThePauses) {
  foreground_latency_ = 4500us;
  tasks_.spawn(run_mutations(500us));
  simulator_.run_for(6s);
  foreground_latency_ = 50ms;
  start_steps();
  // A third of each batch is charged, so it is followed by a pause of 3 times its duration instead of 9.
  EXPECT_NEAR(measure_window(), 0.25, 0.01);
}

TEST_F(BackgroundSchedulerTest, BaselineOfAnEndedLoadIsReplacedDuringTheRebalance) {
  foreground_latency_ = 50ms;
  tasks_.spawn(run_mutations(500us));
  simulator_.run_for(6s);
  start_steps();
  simulator_.run_for(10s);
  // From here on, only a window above 1 raises the latency.
  int slow_count = 0;
  for (int index = 0; index < 600; ++index) {
    simulator_.run_for(100ms);
    const bool is_slow = std::exchange(step_count_, 0) > 10 * kBatchSize;
    foreground_latency_ = is_slow ? 50ms : 1ms;
    slow_count += is_slow && index >= 300;
  }
  EXPECT_EQ(scheduler_.get_baseline(), 1ms);
  EXPECT_LT(slow_count, 50);
}

TEST_F(BackgroundSchedulerTest, BurstDoesNotRaiseBaseline) {
  tasks_.spawn(run_mutations(500us));
  simulator_.run_for(5s);
  foreground_latency_ = 50ms;
  simulator_.run_for(1s);
  foreground_latency_ = 1ms;
  simulator_.run_for(1s);
  EXPECT_EQ(scheduler_.get_baseline(), 1ms);
}

TEST_F(BackgroundSchedulerTest, OverloadKeepsWindowAtMinimumAndLeavesBaselineUnchanged) {
  tasks_.spawn(run_mutations(500us));
  simulator_.run_for(6s);
  foreground_latency_ = 50ms;
  start_steps();
  for (int index = 0; index < 400; ++index) {
    scheduler_.record_overload();
    simulator_.run_for(100ms);
  }
  EXPECT_EQ(scheduler_.get_baseline(), 1ms);
  foreground_latency_ = 5ms;
  EXPECT_NEAR(measure_window(), kMinimumWindow, 0.01);
}

TEST_F(BackgroundSchedulerTest, LatencyBelowAbsoluteThresholdIsNeverSlow) {
  tasks_.spawn(run_mutations(500us));
  simulator_.run_for(6s);
  foreground_latency_ = 2ms;
  start_steps();
  simulator_.run_for(10s);
  EXPECT_NEAR(measure_window(), kMaximumWindow, 0.1);
}

TEST_F(BackgroundSchedulerTest, RareSlowMutationsKeepWindowAtMinimum) {
  tasks_.spawn(run_mutations(1500ms));
  simulator_.run_for(1min);
  foreground_latency_ = 50ms;
  start_steps();
  EXPECT_NEAR(measure_window(), kMinimumWindow, 0.01);
}

TEST_F(BackgroundSchedulerTest, WindowIsMaximalAfterOneSecondOfReadsAlone) {
  tasks_.spawn(run_reads());
  start_steps();
  simulator_.run_for(1s);
  EXPECT_NEAR(measure_window(), kMaximumWindow, 0.1);
}

TEST_F(BackgroundSchedulerTest, ShardsShareOneWindowInFullBatches) {
  for (uint32_t index = 0; index < 8 * kBatchSize; ++index) tasks_.spawn(run_steps(10ms, ShardId{index % 8}));
  EXPECT_NEAR(measure_window(), kMaximumWindow, 0.1);
  for (size_t index = 0; index < started_shards_.size(); ++index) {
    ASSERT_EQ(started_shards_[index], index / kBatchSize % 8) << "index=" << index;
  }
}

TEST_F(BackgroundSchedulerTest, StalledBatchLeavesWindowAfterTimeout) {
  start_steps(1h);
  simulator_.run_for(500ms);
  EXPECT_EQ(step_count_, 4 * kBatchSize);
  simulator_.run_for(1s);
  EXPECT_EQ(step_count_, 5 * kBatchSize);
}

TEST_F(BackgroundSchedulerTest, UnusedWindowDecaysToInitialWindow) {
  tasks_.spawn(run_mutations(500us));
  simulator_.run_for(1ms);  // A server is idle before its first request.
  for (int round = 0; round < 2; ++round) {
    TaskScope steps;
    step_count_ = 0;
    for (size_t index = 0; index < 5 * kBatchSize; ++index) steps.spawn(run_steps(10ms));
    simulator_.run_for(50ms);
    EXPECT_EQ(step_count_, kBatchSize);
    simulator_.run_for(10s);
    EXPECT_NEAR(measure_window(), kMaximumWindow, 0.1);
    steps.cancel_all();
    simulator_.run_for(1min);
  }
}

TEST_F(BackgroundSchedulerTest, BottleneckIsTheCauseOfMostWaits) {
  set_bandwidth_limit(0);  // Installs a map.
  ServerLimits server_limits(process_);
  RebalanceLimits limits(shard_, server_limits);
  const auto hold_admission = [&](Task<ScopeGuard> admission) -> Task<> {
    const ScopeGuard guard = co_await admission;
    co_await sleep_for(process_, 1h);
  };
  TaskScope steps;
  const auto start_moves = [&] {
    for (int index = 0; index < 50; ++index)
      steps.spawn(hold_admission(limits.admit_move(ShardId{1}, kRebalanceBatchSize)));
    simulator_.run_for(10ms);
  };
  EXPECT_EQ(limits.find_bottleneck(), proto::BOTTLENECK_NONE);
  start_moves();
  EXPECT_EQ(limits.find_bottleneck(), proto::BOTTLENECK_CONCURRENCY);
  limits.record_mutation(1ms);
  EXPECT_EQ(limits.find_bottleneck(), proto::BOTTLENECK_CLIENT_LATENCY);
  for (int index = 0; index < 50; ++index) steps.spawn(hold_admission(limits.admit_outgoing_blobs(kBlockBytes)));
  simulator_.run_for(10ms);
  EXPECT_EQ(limits.find_bottleneck(), proto::BOTTLENECK_TRANSFERS);
  steps.cancel_all();
  EXPECT_EQ(limits.find_bottleneck(), proto::BOTTLENECK_NONE);
}

TEST_F(BackgroundSchedulerTest, BatcherLimitsBatchSizeAndSharesResult) {
  std::vector<std::vector<int>> batches;
  const auto process = [&](std::vector<int> items) -> Task<Status> {
    batches.push_back(items);
    if (items.size() == 1) co_return make_error(ErrorCode::kConflict);
    co_return Status{};
  };
  Batcher<int> batcher(process_, 2, 1ms, process);
  std::vector<Task<Status>> submissions;
  for (const int item : {1, 2, 3}) submissions.push_back(batcher.submit_item(item));
  const std::vector<Status> results = simulator_.run_task(wait_for_all(std::move(submissions)));
  EXPECT_EQ(batches, (std::vector<std::vector<int>>{{1, 2}, {3}}));
  EXPECT_OK(results[0]);
  EXPECT_OK(results[1]);
  EXPECT_ERROR(results[2], ErrorCode::kConflict);
}

TEST_F(BackgroundSchedulerTest, ChargeWaitsForEarlierBytesUpToTimeout) {
  set_bandwidth_limit(1000);
  EXPECT_EQ(measure_charge_seconds(3000), 0);
  EXPECT_NEAR(measure_charge_seconds(100'000), 3, 0.01);
  EXPECT_NEAR(measure_charge_seconds(0, 2s), 2, 0.11);
}

TEST_F(BackgroundSchedulerTest, RemovalOfBandwidthLimitEndsWait) {
  set_bandwidth_limit(1000);
  measure_charge_seconds(100'000);
  Timer timer(process_);
  timer.start(1s, [this] { set_bandwidth_limit(0); });
  EXPECT_NEAR(measure_charge_seconds(0), 1, 0.11);
}

}  // namespace
}  // namespace hlfs
