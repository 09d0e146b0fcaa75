#include "rebalance/throttle.h"

#include <algorithm>
#include <vector>

namespace hlfs {
namespace {

constexpr Duration kAdjustmentInterval = 100ms;
// The window is stable when this share of the mutations is slow.
constexpr double kTargetSlowShare = 0.1;
// Per interval in which the window delays no step, so that later work starts slowly again.
constexpr double kUnusedWindowDecay = 0.95;
constexpr Duration kMaximumPause = 2s;
// The part of a mutation's median latency above this is time in the network, which costs a server nothing. A batch is
// charged for the same share of its duration.
constexpr Duration kMaximumChargedLatency = 1500us;

}  // namespace

// Counts against the window until its last step has ended.
class Throttle::ActiveBatch {
 public:
  ActiveBatch(Throttle& throttle, size_t cost)
      : registration_(
            [&throttle, cost, start_time = throttle.runtime_.get_time()] { throttle.finish_batch(start_time, cost); }),
        timer_(throttle.runtime_) {
    ++throttle.batch_count_;
    timer_.start(throttle.settings_.batch_timeout, [this] { registration_ = {}; });
  }

 private:
  ScopeGuard registration_;
  Timer timer_;
};

Throttle::Throttle(Runtime& runtime, ForegroundMonitor& monitor, Settings settings)
    : runtime_(runtime), monitor_(monitor), settings_(settings), window_(settings.minimum_window) {}

void Throttle::record_mutation(Duration latency) {
  if (!adjustment_timer_.is_running()) return;
  ++mutation_count_;
  if (latency > settings_.minimum_slow_latency && latency > monitor_.get_baseline() * settings_.latency_factor) {
    ++slow_mutation_count_;
  }
}

Task<ScopeGuard> Throttle::admit_step(size_t cost, bool is_continuation) {
  WaitingStep step{.cost = cost};
  const QueuePosition position{!is_continuation, next_step_index_++};
  waiting_steps_.emplace(position, &step);
  const ScopeGuard registration([this, position] { waiting_steps_.erase(position); });
  if (!adjustment_timer_.is_running()) adjustment_timer_.start(kAdjustmentInterval, [this] { adjust_window(); });
  if (!start_timer_.is_running()) schedule_batches();
  co_await step.admitted.wait();
  co_return ScopeGuard([batch = std::move(step.batch)] {});
}

void Throttle::delay_batches(Duration delay) {
  if (!monitor_.is_idle()) earliest_start_time_ = runtime_.get_time() + delay;
}

// The timer also lets the steps that arrive during this iteration of the event loop join the batch.
void Throttle::schedule_batches() {
  if (!waiting_steps_.empty()) start_timer_.start(0s, [this] { start_batches(); });
}

void Throttle::start_batches() {
  const double window = get_window();
  const auto pause = std::chrono::ceil<Duration>(last_batch_duration_ * std::max(1 / window - 1, 0.0));
  const Instant start_time = std::max(last_batch_end_time_ + std::min(pause, kMaximumPause), earliest_start_time_);
  const Duration remaining_pause =
      std::max(start_time - runtime_.get_time(), monitor_.has_recent_mutations() ? monitor_.get_probe_delay() : 0s);
  if (remaining_pause > 0s) start_timer_.start(remaining_pause, [this] { start_batches(); });
  while (remaining_pause <= 0s && !waiting_steps_.empty() &&
         static_cast<double>(batch_count_ + 1) <= std::max(window, 1.0)) {
    start_batch();
  }
  has_delayed_steps_ |= !waiting_steps_.empty();
}

void Throttle::start_batch() {
  std::vector<WaitingStep*> steps;
  size_t cost = 0;
  while (cost < settings_.batch_size && !waiting_steps_.empty()) {
    steps.push_back(waiting_steps_.extract(waiting_steps_.begin()).mapped());
    cost += steps.back()->cost;
  }
  const auto batch = std::make_shared<ActiveBatch>(*this, std::min(cost, settings_.batch_size));
  for (WaitingStep* step : steps) {
    step->batch = batch;
    step->admitted.notify_all();
  }
}

void Throttle::finish_batch(Instant start_time, size_t cost) {
  --batch_count_;
  last_batch_end_time_ = runtime_.get_time();
  last_batch_duration_ = (last_batch_end_time_ - start_time) * cost / settings_.batch_size;
  if (const Duration latency = monitor_.get_median_latency(); latency > kMaximumChargedLatency) {
    last_batch_duration_ = last_batch_duration_ * kMaximumChargedLatency.count() / latency.count();
  }
  schedule_batches();
}

void Throttle::adjust_window() {
  const auto mutation_count = static_cast<double>(std::exchange(mutation_count_, 0));
  const auto slow_count = static_cast<double>(std::exchange(slow_mutation_count_, 0));
  double factor = 1 + (kTargetSlowShare - slow_count / std::max(mutation_count, 1.0)) / 2;
  // A few clients leave many intervals without a mutation, which must not undo their feedback.
  if (mutation_count == 0 && (monitor_.has_recent_mutations() || monitor_.is_idle())) factor = 1;
  double window_limit = settings_.maximum_window;
  if (std::exchange(has_delayed_steps_, false)) {
    monitor_.freeze_baseline();
    // The baseline follows a foreground load that grows during a long rebalance.
    if (window_ <= settings_.minimum_window && mutation_count > 0) monitor_.sample_throttled_latency();
  } else {
    window_limit = std::max(window_ * kUnusedWindowDecay, settings_.minimum_window);
  }
  window_ = std::clamp(window_ * factor, settings_.minimum_window, window_limit);
  if (batch_count_ == 0 && waiting_steps_.empty() && window_ <= settings_.minimum_window) return;
  adjustment_timer_.start(kAdjustmentInterval, [this] { adjust_window(); });
  schedule_batches();
}

}  // namespace hlfs
