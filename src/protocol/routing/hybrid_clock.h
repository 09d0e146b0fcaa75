#pragma once

#include <optional>

#include "runtime/runtime.h"
#include "runtime/task.h"

namespace hlfs {

// The cluster's wall time changes by `amount` when it reaches `time`.
struct ClockStep {
  Timestamp time = 0;
  Duration amount{};
};

struct WallClockReading {
  Timestamp time = 0;
  std::optional<ClockStep> pending_step;
};

// Timestamps near the cluster's wall time that increase along every chain of messages, so that file times follow write
// order. Servers take that wall time from the leader of shard 0, and clients from any server.
class HybridClock {
 public:
  // A timestamp that is further ahead of the wall time comes from a wrong clock, and is discarded.
  static constexpr Duration kMaximumLead = 1h;

  explicit HybridClock(Runtime& runtime) : runtime_(runtime) {}

  // Returns a timestamp above every one that was generated or observed, and not discarded.
  Timestamp generate_timestamp();
  void observe_timestamp(Timestamp timestamp);
  // Like generate_timestamp(), but never decreases. Only a counter until is_synchronized().
  Timestamp generate_request_time();

  // The local wall clock if it agrees with the latest observed wall time, and otherwise that time, extrapolated.
  WallClockReading read_wall_clock() const;
  Timestamp get_wall_time() const { return read_wall_clock().time; }
  // For the leader of shard 0: the local wall clock. If that differs from the cluster's wall time, the difference
  // becomes a step that is pending for `step_delay`, so that all machines apply it together.
  WallClockReading publish_wall_clock(Duration step_delay);
  // `reading` is from the reply to a request that was sent at `send_time`.
  void observe_wall_time(const WallClockReading& reading, Instant send_time);
  // Ends at the next observation of a reading with a pending step.
  Notifier::Awaiter wait_for_pending_step() { return step_observed_.wait(); }
  // Until then, timestamps depend on the local wall clock alone, and no request may carry them.
  bool is_synchronized() const { return sample_.has_value(); }

 private:
  struct Sample {
    Timestamp wall_time;
    Instant send_time;
    Instant receive_time;
    // The estimated transit time of the reply, if an earlier sample or the local wall clock shows it.
    Duration reply_delay;
    std::optional<ClockStep> step;  // Not included in `wall_time`.

    Timestamp extrapolate_time(Instant now) const { return wall_time + (now - receive_time + reply_delay).count(); }
  };

  Runtime& runtime_;
  std::optional<Sample> sample_;
  Notifier step_observed_;
  Timestamp latest_ = 0;
  Instant generation_time_;
  Timestamp request_time_ = 1;  // See kOldestPriority.
};

}  // namespace hlfs
