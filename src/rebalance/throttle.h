#pragma once

#include "rebalance/arrival_throttle.h"
#include "shard/shard.h"

namespace hlfs {

// Paces the rebalance work of one shard. The rate of steps rises while the geometric mean of the foreground latency
// stays near its level without that work, and falls when it does not, down to a minimum, so a rebalance always
// finishes.
class Throttle {
 public:
  explicit Throttle(Shard& shard) : shard_(shard) {}

  // Records how long a client's metadata request took on this shard.
  void record_latency(Duration latency);

  Semaphore& get_concurrency() { return concurrency_; }
  // Call it before each step. The move of a small file costs 1.
  Task<> wait_for_turn(double cost = 1);
  // Waits while the operator's bandwidth limit is exceeded, at most `timeout`, and then charges `byte_count`.
  Task<> charge_bytes(uint64_t byte_count, Duration timeout);
  // Bounds the blob bytes in transit.
  Semaphore& get_transfer_bytes() { return transfer_bytes_; }
  ArrivalThrottle& get_arrivals() { return arrivals_; }
  bool is_paused() const { return get_settings().is_paused(); }

 private:
  const proto::RebalanceSettings& get_settings() const { return shard_.router.get_maps().get_map()->rebalance(); }
  void adjust_rate(Instant now);

  static constexpr double kMinimumStepsPerSecond = 16;

  // The observations since the last adjustment.
  struct Window {
    Instant start_time;
    size_t request_count = 0;
    double log_latency_sum = 0;
    bool has_steps = false;
    bool has_delayed_steps = false;
  };

  Shard& shard_;
  ArrivalThrottle arrivals_{shard_};
  Semaphore concurrency_{64};
  Semaphore transfer_bytes_{32 << 20};
  Semaphore turn_{1};
  Window window_{shard_.runtime.get_time()};
  std::optional<double> usual_log_latency_;
  double smoothed_excess_ = 0;
  double steps_per_second_ = kMinimumStepsPerSecond;
  double owed_steps_ = 0;
  Instant owed_steps_time_;
  double owed_bytes_ = 0;
  Instant owed_bytes_time_;
};

}  // namespace hlfs
