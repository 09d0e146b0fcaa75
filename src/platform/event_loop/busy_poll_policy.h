// Decides when a thread polls for events instead of sleeping. A wakeup costs its sender up to 15 us and its receiver
// much more; journal/log-latency.md and journal/light-load-cpu.md have the measurements.
#pragma once

#include <algorithm>

#include "runtime/runtime.h"

namespace hlfs {

inline constexpr Duration kBusyPollLimit = 500us;

class BusyPollPolicy {
 public:
  // One wait polls for at most `limit`. Zero disables polling.
  explicit BusyPollPolicy(Duration limit = 0s) : limit_(limit) {}

  // Zero unless the thread's utilization is high without the polling. Under a light load most waits are short too,
  // because events arrive in bursts, but each burst would end with a whole `limit` of polling.
  Duration get_poll_duration(Instant now) const {
    return utilization_ >= kMinimumUtilization && penalty_end_ < now + kToleratedPenalty ? limit_ : 0s;
  }

  // `wait_duration` includes the time spent polling.
  void record_iteration(Duration work_duration, Duration wait_duration) {
    // A wakeup is cheap beside a long iteration, which may also have been preempted.
    const std::chrono::duration<double> work = std::min(work_duration, limit_);
    utilization_ = (utilization_ * kUtilizationWindow + work) / (kUtilizationWindow + work_duration + wait_duration);
  }

  // A thread that polls cannot preempt the one that it has yielded to, but a sleeping one can. So polling pauses while
  // long yields take more than one part in kPenaltyFactor of the time.
  void record_yield(Instant start_time, Instant end_time) {
    const Duration duration = end_time - start_time;
    if (duration < kLongYield) return;
    penalty_end_ = std::max(penalty_end_, end_time) + std::min(kPenaltyFactor * duration, kToleratedPenalty / 2);
  }

 private:
  static constexpr double kMinimumUtilization = 1.0 / 3;
  static constexpr Duration kUtilizationWindow = 100ms;
  static constexpr int kPenaltyFactor = 20;
  static constexpr Duration kLongYield = 500us;
  static constexpr Duration kToleratedPenalty = 200ms;

  Duration limit_;
  double utilization_ = 0;  // A moving average, from 0 to 1.
  Instant penalty_end_;
};

}  // namespace hlfs
