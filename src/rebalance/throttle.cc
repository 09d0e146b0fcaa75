#include "rebalance/throttle.h"

#include <cmath>

namespace hlfs {
namespace {

constexpr double kMaximumStepsPerSecond = 20000;
// The minimum rate while the latency exceeds its usual level by this ratio. On a nearly saturated cluster, the normal
// minimum alone is an overload.
constexpr double kOverloadStepsPerSecond = 4;
constexpr double kOverloadLatencyRatio = 1.6;
constexpr Duration kMinimumWindow = 50ms;
constexpr Duration kMaximumWindow = 500ms;
constexpr size_t kWindowRequestCount = 64;
// Added to every latency, so that a change of a very short one is no reason to slow down.
constexpr Duration kLatencyAllowance = 500us;
constexpr double kToleratedLatencyRatio = 1.2;
// The rate falls only after several slow windows, because single ones occur without any rebalance work too.
constexpr double kSmoothingWeight = 0.25;
constexpr double kRateIncrease = 1.1;
constexpr double kRateDecrease = 0.8;
constexpr double kIdleRateIncrease = 4;
// The shares of a window in the usual latency: of one without steps, and of one at the minimum rate. The latter lets
// the estimate follow a foreground load that grows during a long rebalance.
constexpr double kUndisturbedWeight = 0.05;
constexpr double kMinimumRateWeight = 0.01;

}  // namespace

void Throttle::record_latency(Duration latency) {
  arrivals_.record_latency(latency);
  ++window_.request_count;
  window_.log_latency_sum += std::log(to_seconds(latency + kLatencyAllowance));
  if (window_.request_count % kWindowRequestCount == 0) adjust_rate(shard_.runtime.get_time());
}

void Throttle::adjust_rate(Instant now) {
  const bool is_conclusive = window_.request_count == 0 || window_.request_count >= kWindowRequestCount;
  if (now - window_.start_time < (is_conclusive ? kMinimumWindow : kMaximumWindow)) return;
  const Window window = std::exchange(window_, {now});
  if (window.request_count == 0) {
    steps_per_second_ *= window.has_delayed_steps ? kIdleRateIncrease : 1;
  } else {
    const double log_latency = window.log_latency_sum / static_cast<double>(window.request_count);
    const double excess = log_latency - usual_log_latency_.value_or(log_latency);
    const double tolerance = std::log(kToleratedLatencyRatio);
    double weight = steps_per_second_ <= kMinimumStepsPerSecond ? kMinimumRateWeight : 0;
    if (!window.has_steps || excess < -tolerance) weight = kUndisturbedWeight;
    usual_log_latency_ = log_latency - (1 - weight) * excess;
    smoothed_excess_ += kSmoothingWeight * (std::clamp(excess, -3 * tolerance, 3 * tolerance) - smoothed_excess_);
    if (std::min(excess, smoothed_excess_) > tolerance || !window.has_steps) {
      steps_per_second_ *= kRateDecrease;
    } else if (window.has_delayed_steps && excess < tolerance) {
      steps_per_second_ *=
          std::pow(kRateIncrease, std::min(to_seconds(now - window.start_time) / to_seconds(kMinimumWindow), 4.0));
    }
  }
  const bool is_overloaded = window.request_count > 0 && smoothed_excess_ > std::log(kOverloadLatencyRatio);
  steps_per_second_ = std::clamp(steps_per_second_, is_overloaded ? kOverloadStepsPerSecond : kMinimumStepsPerSecond,
                                 kMaximumStepsPerSecond);
}

Task<> Throttle::wait_for_turn(double cost) {
  const ScopeGuard turn = co_await turn_.acquire();
  while (true) {
    const Instant now = shard_.runtime.get_time();
    adjust_rate(now);
    window_.has_steps = true;
    const double rate = steps_per_second_;
    // A timer expires late, so a millisecond's worth of steps may be saved up.
    owed_steps_ = std::max(owed_steps_ - rate * to_seconds(now - std::exchange(owed_steps_time_, now)), -rate / 1000);
    if (owed_steps_ <= 0) break;
    window_.has_delayed_steps = true;
    const auto delay = std::chrono::ceil<Duration>(std::chrono::duration<double>(owed_steps_ / rate));
    co_await sleep_for(shard_.runtime, std::clamp<Duration>(delay, 100us, kMinimumWindow));
  }
  owed_steps_ += cost;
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
