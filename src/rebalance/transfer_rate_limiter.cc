#include "rebalance/transfer_rate_limiter.h"

#include <algorithm>
#include <utility>

namespace hlfs {
namespace {

constexpr Duration kAdjustmentInterval = 100ms;
// After this long without a transfer, the rate starts again at a share of its minimum: the first second of a growth has
// the highest latency by itself.
constexpr double kInitialShare = 0.5;
constexpr Duration kRestartInterval = 10s;
// The transfers may catch up this much after a time without requests.
constexpr Duration kBurstDuration = 100ms;
// A mutation is slow above this multiple of the baseline, plus the allowance.
constexpr double kLatencyFactor = 1.25;
constexpr Duration kLatencyAllowance = 500us;
constexpr double kMaximumSlowShare = 0.1;
constexpr double kIncreaseFactor = 1.1;
constexpr double kDecreaseFactor = 0.8;

}  // namespace

TransferRateLimiter::TransferRateLimiter(Runtime& runtime, const ForegroundMonitor& monitor,
                                         double minimum_bytes_per_second)
    : runtime_(runtime),
      monitor_(monitor),
      minimum_bytes_per_second_(minimum_bytes_per_second),
      bytes_per_second_(minimum_bytes_per_second) {}

void TransferRateLimiter::record_mutation(Duration latency) {
  ++mutation_count_;
  if (latency > monitor_.get_baseline() * kLatencyFactor + kLatencyAllowance) ++slow_mutation_count_;
}

Task<> TransferRateLimiter::admit_transfer(uint64_t byte_count, bool is_continuation) {
  ScopeGuard queue_lock;
  if (!is_continuation) queue_lock = co_await queue_mutex_.acquire();
  while (!monitor_.is_idle() && runtime_.get_time() < next_start_time_) {
    has_delayed_transfers_ = true;
    co_await sleep_for(runtime_, next_start_time_ - runtime_.get_time());
  }
  if (monitor_.is_idle()) co_return;
  adjust_rate();
  const std::chrono::duration<double> duration(static_cast<double>(byte_count) / bytes_per_second_);
  next_start_time_ =
      std::max(next_start_time_, runtime_.get_time() - kBurstDuration) + std::chrono::ceil<Duration>(duration);
}

void TransferRateLimiter::adjust_rate() {
  const Instant now = runtime_.get_time();
  // A few clients leave many intervals without a mutation, which must not undo their feedback.
  if (now < last_adjustment_time_ + kAdjustmentInterval || (mutation_count_ == 0 && monitor_.has_recent_mutations()))
    return;
  const auto mutation_count = static_cast<double>(std::exchange(mutation_count_, 0));
  const auto slow_count = static_cast<double>(std::exchange(slow_mutation_count_, 0));
  const bool was_limiting = std::exchange(has_delayed_transfers_, false);
  if (std::exchange(last_adjustment_time_, now) + kRestartInterval < now) {
    bytes_per_second_ = kInitialShare * minimum_bytes_per_second_;
    next_start_time_ = now;
  } else if (bytes_per_second_ < minimum_bytes_per_second_) {
    bytes_per_second_ = std::min(bytes_per_second_ * kIncreaseFactor, minimum_bytes_per_second_);
  } else if (slow_count > kMaximumSlowShare * mutation_count) {
    bytes_per_second_ = std::max(bytes_per_second_ * kDecreaseFactor, minimum_bytes_per_second_);
  } else if (was_limiting) {
    bytes_per_second_ *= kIncreaseFactor;
  }
}

}  // namespace hlfs
