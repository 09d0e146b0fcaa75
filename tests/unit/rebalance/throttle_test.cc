#include "rebalance/throttle.h"

#include <gtest/gtest.h>

#include "simulation/simulator.h"
#include "support/memory_leadership.h"

namespace hlfs {
namespace {

class ThrottleTest : public testing::Test {
 protected:
  Task<> run_steps() {
    while (true) {
      co_await throttle_.wait_for_turn();
      ++step_count_;
    }
  }
  Task<> run_foreground_requests() {
    while (true) {
      co_await sleep_for(process_, 500us);
      throttle_.record_latency(foreground_latency_);
    }
  }
  int count_steps(Duration duration) {
    step_count_ = 0;
    simulator_.run_for(duration);
    return step_count_;
  }
  void set_bandwidth_limit(uint64_t bytes_per_second) {
    proto::ClusterMap map = *maps_.get_map();
    map.set_version(map.version() + 1);
    map.mutable_rebalance()->set_bytes_per_second(bytes_per_second);
    maps_.install_map(std::move(map));
  }
  double measure_charge_seconds(uint64_t byte_count, Duration timeout = 1h) {
    const Instant start_time = simulator_.get_time();
    simulator_.run_task(throttle_.charge_bytes(byte_count, timeout));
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
  Throttle throttle_{shard_};
  Duration foreground_latency_ = 1ms;
  int step_count_ = 0;
  TaskScope tasks_;
};

TEST_F(ThrottleTest, RateRisesQuicklyWithoutForegroundRequests) {
  tasks_.spawn(run_steps());
  simulator_.run_for(1s);
  EXPECT_GT(count_steps(1s), 5000);
}

TEST_F(ThrottleTest, RateFallsWhileLatencyIsHighButNeverToZero) {
  tasks_.spawn(run_foreground_requests());
  simulator_.run_for(2s);
  tasks_.spawn(run_steps());
  simulator_.run_for(10s);
  const int undisturbed_count = count_steps(1s);
  EXPECT_GT(undisturbed_count, 1000);

  foreground_latency_ = 50ms;
  simulator_.run_for(4s);
  const int disturbed_count = count_steps(1s);
  EXPECT_GT(disturbed_count, 0);
  EXPECT_LT(disturbed_count, undisturbed_count / 10);

  foreground_latency_ = 1ms;
  simulator_.run_for(10s);
  EXPECT_GT(count_steps(1s), 1000);
}

TEST_F(ThrottleTest, LastingLatencyIncreaseBecomesNewBaseline) {
  tasks_.spawn(run_foreground_requests());
  simulator_.run_for(2s);
  foreground_latency_ = 5ms;
  tasks_.spawn(run_steps());
  simulator_.run_for(40s);
  EXPECT_GT(count_steps(1s), 1000);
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
