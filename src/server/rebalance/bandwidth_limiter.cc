#include "rebalance/bandwidth_limiter.h"

#include "cluster_map/map_queries.h"

namespace hlfs {

Task<> BandwidthLimiter::charge_bytes(uint64_t byte_count, Duration timeout) {
  const Instant start_time = shard_.runtime.get_time();
  while (true) {
    const Instant now = shard_.runtime.get_time();
    const ClusterMapHandle map = shard_.router.get_maps().get_map();
    const double rate = static_cast<double>(map->rebalance().bytes_per_second()) / get_shards_per_server(*map);
    const double drained_bytes = rate * to_seconds(now - std::exchange(update_time_, now));
    bucket_bytes_ = rate == 0 ? 0 : std::max(bucket_bytes_ - drained_bytes, 0.0);
    if (bucket_bytes_ == 0 || now - start_time >= timeout) break;
    // The limit may change meanwhile.
    const std::chrono::duration<double> delay(std::min(bucket_bytes_ / rate, 0.1));
    co_await wait_with_timeout(shard_.runtime, refunded_, std::chrono::ceil<Duration>(delay));
  }
  bucket_bytes_ += static_cast<double>(byte_count);
}

void BandwidthLimiter::refund_bytes(uint64_t byte_count) {
  bucket_bytes_ = std::max(bucket_bytes_ - static_cast<double>(byte_count), 0.0);
  refunded_.notify_all();
}

}  // namespace hlfs
