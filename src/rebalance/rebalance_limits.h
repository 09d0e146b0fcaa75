#pragma once

#include "rebalance/bandwidth_limiter.h"
#include "rebalance/throttle.h"

namespace hlfs {

// The directories of one handoff transaction, and the files of one move transaction.
inline constexpr size_t kRebalanceBatchSize = 16;

// Everything that paces the rebalance work of one shard.
struct RebalanceLimits {
  explicit RebalanceLimits(Shard& limited_shard) : shard(limited_shard) {}

  bool is_paused() const { return shard.router.get_maps().get_map()->rebalance().is_paused(); }

  Shard& shard;
  ForegroundMonitor monitor{shard};
  Throttle handoffs{
      shard.runtime,
      monitor,
      {.batch_size = kRebalanceBatchSize, .minimum_window = 0.02, .maximum_window = 2, .batch_timeout = 1s}};
  // For moves from this shard, except their blobs, and for the pointer repair of files with many names.
  Throttle moves{shard.runtime,
                 monitor,
                 {.batch_size = kRebalanceBatchSize, .minimum_window = 0.04, .maximum_window = 3, .batch_timeout = 1s}};
  // For the blobs that other shards move to this one. A source cannot pace them: many sources send to each new server,
  // and their own latency stays normal while it saturates.
  Throttle incoming_blobs{
      shard.runtime, monitor, {.batch_size = 1, .minimum_window = 0.25, .maximum_window = 16, .batch_timeout = 1min}};
  Semaphore outgoing_blob_bytes{32 << 20};
  BandwidthLimiter bandwidth{shard};
};

}  // namespace hlfs
