#include "rebalance/bandwidth_limiter.h"

namespace hlfs {

Task<> BandwidthLimiter::charge_bytes(uint64_t byte_count, Duration timeout) {
  const Instant start_time = shard_.runtime.get_time();
  while (true) {
    const Instant now = shard_.runtime.get_time();
    const auto rate = static_cast<double>(shard_.router.get_maps().get_map()->rebalance().bytes_per_second());
    const double drained_bytes = rate * to_seconds(now - std::exchange(update_time_, now));
    bucket_bytes_ = rate == 0 ? 0 : std::max(bucket_bytes_ - drained_bytes, 0.0);
    if (bucket_bytes_ == 0 || now - start_time >= timeout) break;
    // The limit may change meanwhile.
    const std::chrono::duration<double> delay(std::min(bucket_bytes_ / rate, 0.1));
    co_await sleep_for(shard_.runtime, std::chrono::ceil<Duration>(delay));
  }
  bucket_bytes_ += static_cast<double>(byte_count);
}

}  // namespace hlfs
