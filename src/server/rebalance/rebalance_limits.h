#pragma once

#include "cluster_map/map_queries.h"
#include "rebalance/bandwidth_limiter.h"
#include "rebalance/throttle.h"

namespace hlfs {

// The directories of one handoff transaction, and the files of one move transaction.
inline constexpr size_t kRebalanceBatchSize = 16;
// A transfer of blobs counts as at least this, which bounds the number of small ones that the disks sync at a time.
inline constexpr uint64_t kMinimumTransferBytes = 1 << 20;

template <class Blobs>
uint64_t count_blob_bytes(const Blobs& blobs) {
  uint64_t byte_count = 0;
  for (const proto::BlobReference& blob : blobs) byte_count += blob.size();
  return byte_count;
}

// Limits the rebalance work of one shard to its part of a server's. The schedulers of its server's link and disk pace
// the blobs.
struct RebalanceLimits {
  RebalanceLimits(Shard& limited_shard, BandwidthUsers& bandwidth_users)
      : shard(limited_shard), bandwidth(limited_shard, bandwidth_users) {}

  bool is_paused() const {
    return shard.router.get_maps().get_map()->rebalance().is_paused() || shard.awaits_rebuild();
  }

  // Records the latency of a client's mutation without a data transfer.
  void record_mutation(Duration latency) {
    monitor.record_mutation(latency);
    for (Throttle* throttle : {&handoffs, &moves}) throttle->record_mutation(latency);
  }

  Shard& shard;
  const uint32_t shard_count = get_shards_per_server(*shard.router.get_maps().get_map());
  ForegroundMonitor monitor{shard};
  Throttle handoffs{shard.runtime,
                    monitor,
                    {.batch_size = kRebalanceBatchSize,
                     .minimum_window = 0.02,
                     .maximum_window = 2,
                     .batch_timeout = 1s,
                     .latency_factor = 1.2,
                     .minimum_slow_latency = 1ms,
                     .shard_count = shard_count}};
  // For moves from this shard, except their blobs, and for the pointer repair of files with many names.
  Throttle moves{shard.runtime,
                 monitor,
                 {.batch_size = kRebalanceBatchSize,
                  .minimum_window = 0.04,
                  .maximum_window = 3,
                  .batch_timeout = 1s,
                  .latency_factor = 1.2,
                  .minimum_slow_latency = 1ms,
                  .shard_count = shard_count}};
  const size_t transit_bytes = std::max<size_t>((32 << 20) / shard_count, 2 * kBlockBytes);
  // The blobs in transit to and from this shard. Requests wait for incoming_blob_bytes in the order of incoming_queue.
  Semaphore incoming_queue{1};
  Semaphore incoming_blob_bytes{transit_bytes};
  Semaphore outgoing_blob_bytes{transit_bytes};
  BandwidthLimiter bandwidth;
};

}  // namespace hlfs
