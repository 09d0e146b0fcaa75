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

  // Zero unless the recent waits were shorter than the limit on average, so an idle thread uses no processor.
  Duration get_poll_duration(Instant now) const { return average_wait_ < limit_ && now >= resume_time_ ? limit_ : 0s; }

  // `duration` includes the time spent polling.
  void record_wait(Duration duration) {
    average_wait_ += (std::min(duration, kOutlierFactor * limit_) - average_wait_) / kSmoothingFactor;
  }

  // A thread that polls cannot preempt the one that it has yielded to, but a sleeping one can. So polling pauses after
  // a long yield, for long enough to bound the share of the time that is lost in this way.
  void record_yield(Instant start_time, Instant end_time) {
    const Duration duration = end_time - start_time;
    if (duration > kLongYield) resume_time_ = end_time + std::min(kPauseFactor * duration, kMaximumPause);
  }

 private:
  static constexpr int kOutlierFactor = 8;
  static constexpr int kSmoothingFactor = 16;
  static constexpr int kPauseFactor = 16;
  static constexpr Duration kLongYield = 500us;
  static constexpr Duration kMaximumPause = 100ms;

  Duration limit_;
  Duration average_wait_;
  Instant resume_time_;
};

}  // namespace hlfs
