#pragma once

#include <optional>

#include "routing/clock_slew.h"
#include "runtime/runtime.h"

namespace hlfs {

struct WallClockReading {
  Timestamp time = 0;
  ClockSlew slew;
};

// Timestamps near the cluster's wall time that increase along every chain of messages, so that file times follow write
// order. Servers take that wall time from the leader of shard 0, and clients from any server.
class HybridClock {
 public:
  // A timestamp that is further ahead of the wall time comes from a wrong clock, and is discarded.
  static constexpr Duration kMaximumLead = 1h;

  // An idle client can miss a whole correction, which its next request must not undo.
  static constexpr Duration kClientReadingLifetime = 1min;

  explicit HybridClock(Runtime& runtime) : runtime_(runtime) {}

  // Returns a timestamp above every one that was generated or observed, and not discarded.
  Timestamp generate_timestamp();
  void observe_timestamp(Timestamp timestamp);
  // Like generate_timestamp(), but never decreases. Only a counter until the first reading.
  Timestamp generate_request_time();

  // The local wall clock if it agrees with the latest observed wall time, and otherwise that time, extrapolated.
  WallClockReading read_wall_clock() const;
  Timestamp get_wall_time() const { return read_wall_clock().time; }
  // For the leader of shard 0: continues the cluster's wall time, and slews it toward the local wall clock. It steps to
  // that clock only if there is no time to continue, as after a stop of all servers, or by at least kMaximumLead.
  WallClockReading publish_wall_clock();
  // `reading` is from the reply to a request that was sent at `send_time`.
  void observe_wall_time(const WallClockReading& reading, Instant send_time, Duration lifetime = Duration::max());
  // Whether a reading is within its lifetime. Otherwise timestamps can be far ahead, and no request may carry them.
  bool is_synchronized() const { return sample_ && runtime_.get_time() - sample_->receive_time < sample_->lifetime; }

 private:
  struct Sample {
    Timestamp wall_time;
    Instant send_time;
    Instant receive_time;
    // The estimated transit time of the reply, if an earlier sample or the local wall clock shows it.
    Duration reply_delay;
    ClockSlew slew;
    Duration lifetime = Duration::max();

    WallClockReading extrapolate_reading(Instant now) const;
  };

  Runtime& runtime_;
  std::optional<Sample> sample_;
  std::optional<Instant> publication_time_;
  Timestamp latest_ = 0;
  Instant generation_time_;
  Timestamp request_time_ = 1;  // See kOldestPriority.
};

}  // namespace hlfs
