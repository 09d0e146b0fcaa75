#include "rebalance/bandwidth_limiter.h"

#include "runtime/parallel_phase.h"

namespace hlfs {
namespace {

constexpr double kMaximumDrainSeconds = 1e6;

}  // namespace

BandwidthLimiter::~BandwidthLimiter() {
  const SharedStateLock lock;
  users_.erase(shard_.id);
}

double BandwidthLimiter::compute_rate() const {
  const uint64_t limit = shard_.router.get_maps().get_map()->rebalance().bytes_per_second();
  if (limit == 0) return 0;
  const Instant now = shard_.runtime.get_time();
  const auto is_competitor = [&](const auto& user) { return user.first != shard_.id && user.second >= now; };
  const SharedStateLock lock;
  return static_cast<double>(limit) / static_cast<double>(1 + std::ranges::count_if(users_, is_competitor));
}

void BandwidthLimiter::publish_usage() {
  const double rate = compute_rate();
  const std::chrono::duration<double> duration(rate == 0 ? 0 : std::min(bucket_bytes_ / rate, kMaximumDrainSeconds));
  const SharedStateLock lock;
  users_[shard_.id] = update_time_ + std::chrono::ceil<Duration>(duration);
}

Task<> BandwidthLimiter::charge_bytes(uint64_t byte_count, Duration timeout) {
  const Instant start_time = shard_.runtime.get_time();
  while (true) {
    const Instant now = shard_.runtime.get_time();
    const double rate = compute_rate();
    const double drained_bytes = rate * to_seconds(now - std::exchange(update_time_, now));
    bucket_bytes_ = rate == 0 ? 0 : std::max(bucket_bytes_ - drained_bytes, 0.0);
    if (bucket_bytes_ == 0 || now - start_time >= timeout) break;
    publish_usage();
    // The limit may change meanwhile.
    const std::chrono::duration<double> delay(std::min(bucket_bytes_ / rate, 0.1));
    const ScopeGuard wait = waits_.register_wait(proto::BOTTLENECK_BANDWIDTH_LIMIT);
    co_await wait_with_timeout(shard_.runtime, refunded_, std::chrono::ceil<Duration>(delay));
  }
  bucket_bytes_ += static_cast<double>(byte_count);
  publish_usage();
}

void BandwidthLimiter::refund_bytes(uint64_t byte_count) {
  bucket_bytes_ = std::max(bucket_bytes_ - static_cast<double>(byte_count), 0.0);
  publish_usage();
  refunded_.notify_all();
}

}  // namespace hlfs
