#include "rebalance/background_scheduler.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include "runtime/parallel_phase.h"

namespace hlfs {
namespace {

constexpr Duration kAdjustmentInterval = 100ms;
// The window is stable when this share of the mutations is slow.
constexpr double kTargetSlowShare = 0.1;
// An interval without a slow mutation multiplies the window by 1.16, and one with only slow ones by 0.26.
constexpr double kGain = 1.5;
// An interval with fewer mutations changes the window proportionally less.
constexpr double kFullSampleCount = 10;
// Per interval in which the window delays no step, so that later work starts at the initial window again.
constexpr double kUnusedWindowDecay = 0.95;
constexpr Duration kMaximumPause = 100ms;
// The transaction of a batch costs as much as this share of a full one, however few steps it has.
constexpr size_t kMinimumCostDivisor = 4;
// The part of a mutation's median latency above this is time in the network, which costs a server nothing. A batch is
// charged for the same share of its duration.
constexpr Duration kMaximumChargedLatency = 1500us;

}  // namespace

// Counts against the window until its last step has ended. Is destroyed outside of a parallel phase.
class BackgroundScheduler::ActiveBatch {
 public:
  ActiveBatch(BackgroundScheduler& scheduler, size_t cost)
      : registration_([&scheduler, cost, start_time = scheduler.runtime_.get_time()] {
          scheduler.finish_batch(start_time, cost);
        }),
        timer_(scheduler.runtime_) {
    scheduler.active_cost_ += cost;
    timer_.start(scheduler.settings_.batch_timeout, [this] { registration_ = {}; });
  }

 private:
  ScopeGuard registration_;
  Timer timer_;
};

BackgroundScheduler::BackgroundScheduler(Runtime& runtime, SchedulerSettings settings)
    : runtime_(runtime), settings_(settings) {}

void BackgroundScheduler::record_request() {
  const SharedStateLock lock;
  monitor_.record_request();
}

void BackgroundScheduler::record_overload() {
  const SharedStateLock lock;
  monitor_.record_overload();
}

void BackgroundScheduler::record_mutation(Duration latency, const std::function<bool()>& has_layout_work) {
  const SharedStateLock lock;
  monitor_.record_mutation(latency, has_layout_work);
  ++mutation_count_;
  if (latency > settings_.minimum_slow_latency && latency > monitor_.get_baseline() * settings_.latency_factor) {
    ++slow_mutation_count_;
  }
}

Task<ScopeGuard> BackgroundScheduler::admit_step(BatchKey key, size_t cost, bool is_continuation) {
  const auto step = std::make_shared<WaitingStep>(key, cost, is_continuation);
  // The caller may be canceled in a parallel phase, in which it must not change the queue.
  const ScopeGuard registration([&step] { step->is_canceled = true; });
  run_serially([this, step] { enqueue_step(step); });
  co_await step->admitted.wait();
  co_return std::move(step->admission);
}

void BackgroundScheduler::enqueue_step(std::shared_ptr<WaitingStep> step) {
  step->arrival_time = runtime_.get_time();
  const auto position = step->is_continuation ? std::ranges::find(waiting_steps_, false, &WaitingStep::is_continuation)
                                              : waiting_steps_.end();
  waiting_steps_.insert(position, std::move(step));
  if (!adjustment_timer_.is_running()) {
    mutation_count_ = slow_mutation_count_ = 0;
    adjustment_timer_.start(kAdjustmentInterval, [this] { adjust_window(); });
  }
  if (!start_timer_.is_running()) schedule_batches();
}

void BackgroundScheduler::delay_batches(Duration delay) {
  const SharedStateLock lock;
  if (!monitor_.is_idle()) earliest_start_time_ = runtime_.get_time() + delay;
}

bool BackgroundScheduler::has_maximum_window() const {
  const SharedStateLock lock;
  return get_window() >= settings_.maximum_window;
}

// The timer also lets the steps that arrive during this iteration of the event loop join the batch.
void BackgroundScheduler::schedule_batches() {
  if (!waiting_steps_.empty()) start_timer_.start(0s, [this] { start_batches(); });
}

void BackgroundScheduler::start_batches() {
  waiting_steps_.remove_if([](const auto& step) { return step->is_canceled; });
  const Instant now = runtime_.get_time();
  const Duration pause = std::max(std::max(earliest_start_time_, now) - now,
                                  monitor_.has_recent_mutations() ? monitor_.get_probe_delay() : 0s);
  if (pause > 0s) start_timer_.start(pause, [this] { start_batches(); });
  const double cost_limit = std::max(std::floor(get_window()), 1.0) * static_cast<double>(settings_.batch_size);
  while (pause <= 0s && !waiting_steps_.empty() && static_cast<double>(active_cost_) < cost_limit) start_batch();
  has_delayed_steps_ |= !waiting_steps_.empty();
}

void BackgroundScheduler::start_batch() {
  const BatchKey key = waiting_steps_.front()->key;
  std::vector<std::shared_ptr<WaitingStep>> steps;
  size_t cost = 0;
  for (auto step = waiting_steps_.begin(); step != waiting_steps_.end() && cost < settings_.batch_size;) {
    if ((*step)->key != key) {
      ++step;
      continue;
    }
    cost += steps.emplace_back(std::move(*step))->cost;
    step = waiting_steps_.erase(step);
  }
  cost = std::clamp(cost, settings_.batch_size / kMinimumCostDivisor, settings_.batch_size);
  const auto active_batch = std::make_shared<ActiveBatch>(*this, cost);
  for (const std::shared_ptr<WaitingStep>& step : steps) {
    step->admission = ScopeGuard([batch = active_batch]() mutable { run_serially([reference = std::move(batch)] {}); });
    step->admitted.notify_all();
  }
}

void BackgroundScheduler::finish_batch(Instant start_time, size_t cost) {
  active_cost_ -= cost;
  const Instant now = runtime_.get_time();
  Duration duration = (now - start_time) * cost / settings_.batch_size;
  if (const Duration latency = monitor_.get_median_latency(); latency > kMaximumChargedLatency) {
    duration = duration * kMaximumChargedLatency.count() / latency.count();
  }
  const auto pause = std::chrono::ceil<Duration>(duration * std::max(1 / get_window() - 1, 0.0));
  const Instant pause_end_time = std::min(std::max(earliest_start_time_, now) + pause, now + kMaximumPause);
  earliest_start_time_ = std::max(earliest_start_time_, pause_end_time);
  schedule_batches();
}

void BackgroundScheduler::adjust_window() {
  const auto mutation_count = static_cast<double>(std::exchange(mutation_count_, 0));
  const auto slow_count = static_cast<double>(std::exchange(slow_mutation_count_, 0));
  double factor =
      std::exp(kGain * (kTargetSlowShare * mutation_count - slow_count) / std::max(mutation_count, kFullSampleCount));
  // Reads give no feedback. A few writers leave many intervals without a mutation, which must not undo theirs.
  if (!monitor_.has_recent_mutations() && !monitor_.is_idle()) factor = 2;
  double window_limit = settings_.maximum_window;
  if (std::exchange(has_delayed_steps_, false)) {
    // The moves that follow renames are a part of the usual load, unless they form a backlog.
    if (!waiting_steps_.empty() &&
        waiting_steps_.front()->arrival_time + kAdjustmentInterval / 4 <= runtime_.get_time())
      monitor_.freeze_baseline();
    // The baseline follows a foreground load that grows during a long rebalance.
    if (window_ <= settings_.minimum_window && mutation_count > 0) monitor_.sample_throttled_latency();
  } else {
    window_limit = std::max(window_ * kUnusedWindowDecay, settings_.initial_window);
  }
  window_ = std::clamp(window_ * factor, settings_.minimum_window, window_limit);
  const bool is_settled =
      window_ == settings_.initial_window || (monitor_.is_idle() && window_ < settings_.initial_window);
  if (active_cost_ == 0 && waiting_steps_.empty() && is_settled) {
    window_ = settings_.initial_window;
    return;
  }
  adjustment_timer_.start(kAdjustmentInterval, [this] { adjust_window(); });
  schedule_batches();
}

}  // namespace hlfs
