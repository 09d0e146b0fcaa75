#include "rebalance/throttle.h"

namespace hlfs {
namespace {

constexpr Duration kAdjustmentInterval = 50ms;
constexpr size_t kMaximumConcurrency = 64;
constexpr Duration kMinimumStepGap = 1ms;
constexpr Duration kMaximumStepGap = 16ms;
constexpr Duration kLatencyAllowance = 500us;
constexpr size_t kRequestsPerSlowRequest = 100;

}  // namespace

void Throttle::record_latency(Duration latency) {
  if (adjustment_timer_.is_running()) {
    ++request_count_;
    slow_request_count_ += size_t{latency > usual_latency_ + usual_latency_ / 4 + kLatencyAllowance};
    return;
  }
  // Steps up are 99 times as large as steps down, so the estimate settles where 1% of the latencies exceed it.
  usual_latency_ = std::max<Duration>(usual_latency_, 100us);
  usual_latency_ += latency > usual_latency_ ? usual_latency_ * 99 / 2000 : -usual_latency_ / 2000;
}

void Throttle::adjust_rate() {
  const size_t capacity = concurrency_.get_capacity();
  if (slow_request_count_ * kRequestsPerSlowRequest > request_count_ && slow_request_count_ > 1) {
    concurrency_.set_capacity(std::max<size_t>(capacity / 2, 1));
    if (capacity == 1) step_gap_ = std::clamp(2 * step_gap_, kMinimumStepGap, kMaximumStepGap);
  } else if (step_gap_ > 0s) {
    step_gap_ = step_gap_ > kMinimumStepGap ? step_gap_ / 2 : 0s;
  } else if (concurrency_.get_used_count() >= capacity) {
    concurrency_.set_capacity(std::min(request_count_ == 0 ? 2 * capacity : capacity + 1, kMaximumConcurrency));
  }
  request_count_ = slow_request_count_ = 0;
  if (concurrency_.get_used_count() > 0) adjustment_timer_.start(kAdjustmentInterval, [this] { adjust_rate(); });
}

Task<> Throttle::wait_for_turn() {
  if (!adjustment_timer_.is_running()) adjustment_timer_.start(kAdjustmentInterval, [this] { adjust_rate(); });
  if (step_gap_ > 0s) co_await sleep_for(shard_.runtime, shard_.runtime.add_jitter(step_gap_));
}

Task<> Throttle::charge_bytes(uint64_t byte_count, Duration timeout) {
  const Instant start_time = shard_.runtime.get_time();
  while (true) {
    const Instant now = shard_.runtime.get_time();
    const auto rate = static_cast<double>(get_settings().bytes_per_second());
    const double paid_bytes = rate * to_seconds(now - std::exchange(owed_bytes_time_, now));
    owed_bytes_ = rate == 0 ? 0 : std::max(owed_bytes_ - paid_bytes, 0.0);
    if (owed_bytes_ == 0 || now - start_time >= timeout) break;
    // The limit may change meanwhile.
    const std::chrono::duration<double> delay(std::min(owed_bytes_ / rate, 0.1));
    co_await sleep_for(shard_.runtime, std::chrono::ceil<Duration>(delay));
  }
  owed_bytes_ += static_cast<double>(byte_count);
}

}  // namespace hlfs
