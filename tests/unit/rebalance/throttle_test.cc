#include <gtest/gtest.h>

#include "rebalance/batcher.h"
#include "rebalance/rebalance_limits.h"
#include "simulation/simulator.h"
#include "support/assertions.h"
#include "support/memory_leadership.h"

namespace hlfs {
namespace {

constexpr size_t kBatchSize = 4;
constexpr double kMinimumWindow = 0.1;
constexpr double kMaximumWindow = 4;

class ThrottleTest : public testing::Test {
 protected:
  Task<> run_steps(Duration step_duration) {
    while (true) {
      const ScopeGuard admission = co_await throttle_.admit_step();
      ++step_count_;
      co_await sleep_for(process_, step_duration);
    }
  }
  void start_steps(Duration step_duration = 10ms) {
    for (size_t index = 0; index < 5 * kBatchSize; ++index) tasks_.spawn(run_steps(step_duration));
  }
  Task<> run_mutations(Duration interval) {
    while (true) {
      co_await sleep_for(process_, interval);
      monitor_.record_mutation(foreground_latency_);
      throttle_.record_mutation(foreground_latency_);
      rate_limiter_.record_mutation(foreground_latency_);
    }
  }
  Task<> run_reads() {
    while (true) {
      monitor_.record_request(simulator_.get_time());
      co_await sleep_for(process_, 100ms);
    }
  }
  Task<> report_source_baseline(Duration baseline) {
    while (true) {
      monitor_.record_source_baseline(baseline);
      co_await sleep_for(process_, 100ms);
    }
  }
  // Returns the mean number of batches in progress during the next 4 s, for steps of 10 ms.
  double measure_window() {
    step_count_ = 0;
    simulator_.run_for(4s);
    return static_cast<double>(step_count_) / kBatchSize / 400;
  }
  // Returns the bytes per second of the next 4 s, for one sender that could reach 1,000,000.
  double measure_transfer_rate() {
    const Instant end_time = simulator_.get_time() + 4s;
    double byte_count = 0;
    for (; simulator_.get_time() < end_time; byte_count += 1000) {
      simulator_.run_task(rate_limiter_.admit_transfer(1000, /*is_continuation=*/false));
      simulator_.run_for(1ms);
    }
    return byte_count / 4;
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
  Shard shard_{leadership_, rpc_, router_, options_};
  ForegroundMonitor monitor_{shard_};
  Throttle throttle_{process_,
                     monitor_,
                     {.batch_size = kBatchSize,
                      .minimum_window = kMinimumWindow,
                      .maximum_window = kMaximumWindow,
                      .batch_timeout = 1s,
                      .latency_factor = 1.25,
                      .minimum_slow_latency = 3ms}};
  BandwidthLimiter bandwidth_{shard_};
  TransferRateLimiter rate_limiter_{process_, monitor_, /*minimum_bytes_per_second=*/100'000};
  Duration foreground_latency_ = 1ms;
  size_t step_count_ = 0;
  TaskScope tasks_;
};

TEST_F(ThrottleTest, WindowIsMaximalWithoutForegroundRequests) {
  start_steps();
  EXPECT_NEAR(measure_window(), kMaximumWindow, 0.1);
}

TEST_F(ThrottleTest, WindowShrinksWhileLatencyIsHighButNeverToZero) {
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

TEST_F(ThrottleTest, LastingLatencyIncreaseBecomesNewBaseline) {
  tasks_.spawn(run_mutations(500us));
  simulator_.run_for(6s);
  foreground_latency_ = 5ms;
  start_steps();
  simulator_.run_for(40s);
  EXPECT_NEAR(measure_window(), kMaximumWindow, 0.1);
}

TEST_F(ThrottleTest, BurstDoesNotRaiseBaseline) {
  tasks_.spawn(run_mutations(500us));
  simulator_.run_for(5s);
  foreground_latency_ = 50ms;
  simulator_.run_for(1s);
  foreground_latency_ = 1ms;
  simulator_.run_for(1s);
  EXPECT_EQ(monitor_.get_baseline(), 1ms);
}

TEST_F(ThrottleTest, LatencyBelowAbsoluteThresholdIsNeverSlow) {
  tasks_.spawn(run_mutations(500us));
  simulator_.run_for(6s);
  foreground_latency_ = 2ms;
  start_steps();
  simulator_.run_for(10s);
  EXPECT_NEAR(measure_window(), kMaximumWindow, 0.1);
}

TEST_F(ThrottleTest, RareSlowMutationsKeepWindowAtMinimum) {
  tasks_.spawn(run_mutations(1500ms));
  simulator_.run_for(1min);
  foreground_latency_ = 50ms;
  start_steps();
  EXPECT_NEAR(measure_window(), kMinimumWindow, 0.01);
}

TEST_F(ThrottleTest, WindowGrowsGraduallyUnderReadsAlone) {
  tasks_.spawn(run_reads());
  start_steps();
  EXPECT_LT(measure_window(), 0.5);
  simulator_.run_for(10s);
  EXPECT_NEAR(measure_window(), kMaximumWindow, 0.1);
}

TEST_F(ThrottleTest, NewShardComparesWithBaselineOfSources) {
  monitor_.record_source_baseline(1ms);
  EXPECT_FALSE(monitor_.is_idle());
  foreground_latency_ = 50ms;
  tasks_.spawn(run_mutations(500us));
  start_steps();
  EXPECT_NEAR(measure_window(), kMinimumWindow, 0.01);
}

TEST_F(ThrottleTest, ShardThatIsAlwaysSlowerThanItsSourcesLeavesMinimumWindow) {
  tasks_.spawn(report_source_baseline(1ms));
  foreground_latency_ = 50ms;
  tasks_.spawn(run_mutations(500us));
  start_steps();
  simulator_.run_for(20s);
  EXPECT_NEAR(measure_window(), kMaximumWindow, 0.1);
}

TEST_F(ThrottleTest, StalledBatchLeavesWindowAfterTimeout) {
  start_steps(1h);
  simulator_.run_for(500ms);
  EXPECT_EQ(step_count_, 4 * kBatchSize);
  simulator_.run_for(1s);
  EXPECT_EQ(step_count_, 5 * kBatchSize);
}

TEST_F(ThrottleTest, UnusedWindowDecaysToRestingWindow) {
  Throttle throttle(process_, monitor_,
                    {.batch_size = 1,
                     .minimum_window = 0.1,
                     .maximum_window = 8,
                     .batch_timeout = 1h,
                     .latency_factor = 1.25,
                     .minimum_slow_latency = 3ms,
                     .resting_window = 2});
  tasks_.spawn(run_reads());
  std::vector<ScopeGuard> admissions;
  const auto admit_step_within = [&](Duration timeout) {
    std::optional<ScopeGuard> admission =
        simulator_.run_task(run_with_timeout(process_, timeout, throttle.admit_step()));
    if (admission) admissions.push_back(std::move(*admission));
    return admission.has_value();
  };
  for (int round = 0; round < 2; ++round) {
    while (admit_step_within(1ms)) continue;
    EXPECT_EQ(admissions.size(), 2);
    while (admit_step_within(5s)) continue;
    EXPECT_EQ(admissions.size(), 8);
    admissions.clear();
    simulator_.run_for(1min);
  }
}

TEST_F(ThrottleTest, TransferRateIsUnlimitedWithoutForegroundRequests) {
  EXPECT_NEAR(measure_transfer_rate(), 1e6, 1e4);
}

TEST_F(ThrottleTest, TransferRateExceedsItsMinimumOnlyWhileLatencyIsUsual) {
  tasks_.spawn(run_mutations(500us));
  simulator_.run_for(6s);
  const auto settle_rate = [&](Duration latency) {
    foreground_latency_ = latency;
    monitor_.record_source_baseline(1ms);
    measure_transfer_rate();
    monitor_.record_source_baseline(1ms);
    return measure_transfer_rate();
  };
  EXPECT_NEAR(settle_rate(5ms), 1e5, 1e3);
  EXPECT_NEAR(settle_rate(1ms), 1e6, 1e4);
  EXPECT_NEAR(settle_rate(5ms), 1e5, 1e3);
}

TEST_F(ThrottleTest, BatcherLimitsBatchSizeAndSharesResult) {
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

TEST_F(ThrottleTest, ChargeWaitsForEarlierBytesUpToTimeout) {
  set_bandwidth_limit(1000);
  EXPECT_EQ(measure_charge_seconds(3000), 0);
  EXPECT_NEAR(measure_charge_seconds(100'000), 3, 0.01);
  EXPECT_NEAR(measure_charge_seconds(0, 2s), 2, 0.11);
}

TEST_F(ThrottleTest, RemovalOfBandwidthLimitEndsWait) {
  set_bandwidth_limit(1000);
  measure_charge_seconds(100'000);
  Timer timer(process_);
  timer.start(1s, [this] { set_bandwidth_limit(0); });
  EXPECT_NEAR(measure_charge_seconds(0), 1, 0.11);
}

}  // namespace
}  // namespace hlfs
