#pragma once

#include "rebalance/bandwidth_limiter.h"
#include "rebalance/throttle.h"
#include "rebalance/transfer_rate_limiter.h"

namespace hlfs {

// The directories of one handoff transaction, and the files of one move transaction.
inline constexpr size_t kRebalanceBatchSize = 16;

// Everything that paces the rebalance work of one shard.
struct RebalanceLimits {
  explicit RebalanceLimits(Shard& limited_shard) : shard(limited_shard) {}

  bool is_paused() const { return shard.router.get_maps().get_map()->rebalance().is_paused(); }

  // Records the latency of a client's mutation without a data transfer.
  void record_mutation(Duration latency) {
    monitor.record_mutation(latency);
    for (Throttle* throttle : {&handoffs, &moves, &incoming_blobs}) throttle->record_mutation(latency);
    incoming_bytes.record_mutation(latency);
  }

  Shard& shard;
  ForegroundMonitor monitor{shard};
  Throttle handoffs{shard.runtime,
                    monitor,
                    {.batch_size = kRebalanceBatchSize,
                     .minimum_window = 0.02,
                     .maximum_window = 2,
                     .batch_timeout = 1s,
                     .latency_factor = 1.2,
                     .minimum_slow_latency = 1ms}};
  // For moves from this shard, except their blobs, and for the pointer repair of files with many names.
  Throttle moves{shard.runtime,
                 monitor,
                 {.batch_size = kRebalanceBatchSize,
                  .minimum_window = 0.04,
                  .maximum_window = 3,
                  .batch_timeout = 1s,
                  .latency_factor = 1.2,
                  .minimum_slow_latency = 1ms}};
  // For the blobs that other shards move to this one. A source cannot pace them: many sources send to each new server,
  // and their own latency stays normal while it saturates. Any bulk write delays a log's sync by milliseconds, so a
  // purely relative limit would keep a fast cluster at the minimum window.
  Throttle incoming_blobs{shard.runtime,
                          monitor,
                          {.batch_size = 1,
                           .minimum_window = 0.25,
                           .maximum_window = 16,
                           .batch_timeout = 1min,
                           .latency_factor = 1.25,
                           .minimum_slow_latency = 20ms,
                           .resting_window = 2}};
  // Keeps those blobs at a moderate rate while they slow the mutations by less than that.
  TransferRateLimiter incoming_bytes{shard.runtime, monitor, /*minimum_bytes_per_second=*/64e6};
  Semaphore outgoing_blob_bytes{32 << 20};
  BandwidthLimiter bandwidth{shard};
};

}  // namespace hlfs
