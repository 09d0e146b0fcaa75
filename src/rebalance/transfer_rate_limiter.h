#pragma once

#include "rebalance/foreground_monitor.h"

namespace hlfs {

// Spaces the blobs that move to one shard evenly. The rate rises above a minimum only while the foreground mutations
// keep their usual latency; an idle shard has no limit. See journal/blob-moves.md.
class TransferRateLimiter {
 public:
  TransferRateLimiter(Runtime& runtime, const ForegroundMonitor& monitor, double minimum_bytes_per_second);

  // Call it after ForegroundMonitor::record_mutation().
  void record_mutation(Duration latency);
  // Waits until `byte_count` bytes may be copied. A continuation of earlier transfers does not queue behind new ones.
  Task<> admit_transfer(uint64_t byte_count, bool is_continuation);

 private:
  void adjust_rate();

  Runtime& runtime_;
  const ForegroundMonitor& monitor_;
  const double minimum_bytes_per_second_;
  double bytes_per_second_;
  Semaphore queue_mutex_{1};
  Instant next_start_time_ = Instant::min();
  Instant last_adjustment_time_ = Instant::min();
  // Since the last adjustment:
  bool has_delayed_transfers_ = false;
  size_t mutation_count_ = 0;
  size_t slow_mutation_count_ = 0;
};

}  // namespace hlfs
