#include "rebalance/arrival_throttle.h"

#include <algorithm>
#include <cmath>

#include "common/event_counter.h"

namespace hlfs {
namespace {

constexpr Duration kAdjustmentInterval = 100ms;
constexpr double kMinimumWindow = 0.25;
constexpr double kInitialWindow = 0.25;
constexpr double kMaximumWindow = 16;
// The window is stable when this share of the mutations takes over kLatencyFactor times the sources' usual latency.
constexpr double kSlowRequestShare = 0.1;
constexpr double kLatencyFactor = 1.25;
constexpr Duration kLatencyAllowance = 500us;
constexpr Duration kMaximumPause = 2s;
constexpr Duration kIdleDuration = 500ms;
// Well below the source's timeout for the request.
constexpr Duration kAdmissionTimeout = 20s;

}  // namespace

ArrivalThrottle::ArrivalThrottle(Shard& shard)
    : shard_(shard), window_(kInitialWindow), pause_timer_(shard.runtime), adjustment_timer_(shard.runtime) {}

void ArrivalThrottle::record_latency(Duration latency) {
  update_usual_latency(latency);
  last_request_time_ = shard_.runtime.get_time();
  if (!adjustment_timer_.is_running()) return;
  const Duration reference = source_latency_ > 0s ? source_latency_ : usual_latency_;
  ++request_count_;
  slow_request_count_ += size_t{latency > reference * kLatencyFactor + kLatencyAllowance};
}

// Steps up are 9 times as large as steps down, so the estimate settles where 10% of the latencies exceed it.
void ArrivalThrottle::update_usual_latency(Duration latency) {
  if (const Instant now = shard_.runtime.get_time(); now >= next_layout_check_time_) {
    has_layout_work_ = shard_.read_state().layout_misplaced_count() > 0;
    next_layout_check_time_ = now + kAdjustmentInterval;
  }
  if (usual_latency_ == 0s) usual_latency_ = latency;
  if (has_layout_work_ || adjustment_timer_.is_running()) return;
  usual_latency_ = std::max<Duration>(usual_latency_, 100us);
  usual_latency_ += latency > usual_latency_ ? usual_latency_ * 9 / 200 : -usual_latency_ / 200;
}

void ArrivalThrottle::adjust_window() {
  // A few clients leave many intervals without a request, which must not undo their feedback.
  double factor = shard_.runtime.get_time() - last_request_time_ > kIdleDuration ? 2 : 1;
  if (request_count_ > 0) {
    const double slow_share = static_cast<double>(slow_request_count_) / static_cast<double>(request_count_);
    factor = 1 + (kSlowRequestShare - slow_share) / 2;
  }
  if (factor < 1 || !waiters_.empty()) window_ = std::clamp(window_ * factor, kMinimumWindow, kMaximumWindow);
  request_count_ = slow_request_count_ = 0;
  if (transfer_count_ == 0 && waiters_.empty()) return;
  adjustment_timer_.start(kAdjustmentInterval, [this] { adjust_window(); });
  notify_first_waiter();
}

bool ArrivalThrottle::has_free_slot() const {
  return window_ < 1 ? transfer_count_ == 0 && !pause_timer_.is_running()
                     : static_cast<double>(transfer_count_ + 1) <= window_;
}

void ArrivalThrottle::notify_first_waiter() {
  if (!waiters_.empty() && has_free_slot()) waiters_.begin()->second.notify_all();
}

void ArrivalThrottle::finish_transfer(Instant start_time) {
  --transfer_count_;
  if (window_ >= 1) return notify_first_waiter();
  const auto pause = std::chrono::ceil<Duration>((shard_.runtime.get_time() - start_time) * (1 / window_ - 1));
  pause_timer_.start(std::min(pause, kMaximumPause), [this] { notify_first_waiter(); });
}

Task<Result<ScopeGuard>> ArrivalThrottle::admit_transfer(const proto::StageRows& request) {
  if (const Duration latency = std::chrono::microseconds(request.usual_latency_us()); latency > 0s) {
    source_latency_ = source_latency_ == 0s ? latency : source_latency_ + (latency - source_latency_) / 8;
  }
  if (!adjustment_timer_.is_running()) adjustment_timer_.start(kAdjustmentInterval, [this] { adjust_window(); });
  const bool is_first_request = request.sequence() == 0;
  const Instant deadline = shard_.runtime.get_time() + kAdmissionTimeout;
  const auto waiter = waiters_.try_emplace({is_first_request, next_waiter_index_++}).first;
  const ScopeGuard registration([this, waiter] {
    waiters_.erase(waiter);
    notify_first_waiter();
  });
  while (waiter != waiters_.begin() || !has_free_slot()) {
    if (co_await wait_with_timeout(shard_.runtime, waiter->second, deadline - shard_.runtime.get_time())) continue;
    if (!is_first_request) break;  // A refusal would discard the rows that the move has copied.
    count_event<"move.admission_timed_out">();
    co_return make_error(ErrorCode::kConflict, "{} moves wait for shard {}", waiters_.size(), shard_.id);
  }
  ++transfer_count_;
  co_return ScopeGuard([this, start_time = shard_.runtime.get_time()] { finish_transfer(start_time); });
}

}  // namespace hlfs
