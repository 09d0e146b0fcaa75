#pragma once

#include "shard/shard.h"

namespace hlfs {

// Paces the rebalance work of one shard. Concurrency grows while foreground latency stays near its level without that
// work, and is halved when it does not. At one step at a time, pauses between steps reduce the rate further, down to a
// minimum, so a rebalance always finishes.
class Throttle {
 public:
  explicit Throttle(Shard& shard) : shard_(shard), adjustment_timer_(shard.runtime) {}

  // Records how long a client's metadata request took on this shard.
  void record_latency(Duration latency);

  Semaphore& get_concurrency() { return concurrency_; }
  // Call it before each step, while holding a unit of get_concurrency().
  Task<> wait_for_turn();
  // Waits while the operator's bandwidth limit is exceeded, at most `timeout`, and then charges `byte_count`.
  Task<> charge_bytes(uint64_t byte_count, Duration timeout);
  // Bounds the blob bytes in transit.
  Semaphore& get_transfer_bytes() { return transfer_bytes_; }
  bool is_paused() const { return get_settings().is_paused(); }

 private:
  const proto::RebalanceSettings& get_settings() const { return shard_.router.get_maps().get_map()->rebalance(); }
  void adjust_rate();

  Shard& shard_;
  Semaphore concurrency_{1};
  Semaphore transfer_bytes_{32 << 20};
  Duration step_gap_ = 0s;
  Duration usual_latency_ = 0s;  // An estimate of the 99th percentile without rebalance work.
  size_t request_count_ = 0;
  size_t slow_request_count_ = 0;
  double owed_bytes_ = 0;
  Instant owed_bytes_time_;
  Timer adjustment_timer_;
};

}  // namespace hlfs
