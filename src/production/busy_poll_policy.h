// Decides when a thread polls for events instead of sleeping. A wakeup costs its sender up to 15 us and its receiver
// much more; journal/log-latency.md has the measurements.
#pragma once

#include <algorithm>

#include "runtime/runtime.h"

namespace hlfs {

inline constexpr Duration kBusyPollLimit = 500us;

class BusyPollPolicy {
 public:
  // One wait polls for at most `limit`. Zero disables polling.
  explicit BusyPollPolicy(Duration limit = 0s) : limit_(limit), average_wait_(kOutlierFactor * limit) {}

  // Zero unless an event is expected or the recent waits were shorter than the limit on average, so an idle thread uses
  // no processor.
  Duration get_poll_duration(Instant now) const {
    if (penalty_end_ >= now + kToleratedPenalty) return 0s;
    return std::max<Duration>(average_wait_ < limit_ ? limit_ : 0s, expectation_end_ - now);
  }

  // The thread has started something whose result is due soon, such as a log write.
  void expect_event(Instant now) { expectation_end_ = now + kExpectationFactor * limit_; }

  // `duration` includes the time spent polling.
  void record_wait(Duration duration) {
    average_wait_ += (std::min(duration, kOutlierFactor * limit_) - average_wait_) / kSmoothingFactor;
  }

  // A thread that polls cannot preempt the one that it has yielded to, but a sleeping one can. So polling pauses while
  // long yields take more than one part in kPenaltyFactor of the time.
  void record_yield(Instant start_time, Instant end_time) {
    const Duration duration = end_time - start_time;
    if (duration < kLongYield) return;
    penalty_end_ = std::max(penalty_end_, end_time) + std::min(kPenaltyFactor * duration, kToleratedPenalty / 2);
  }

 private:
  static constexpr int kOutlierFactor = 8;
  static constexpr int kExpectationFactor = 2;
  static constexpr int kSmoothingFactor = 16;
  static constexpr int kPenaltyFactor = 20;
  static constexpr Duration kLongYield = 500us;
  static constexpr Duration kToleratedPenalty = 200ms;

  Duration limit_;
  Duration average_wait_;
  Instant penalty_end_;
  Instant expectation_end_;
};

}  // namespace hlfs
