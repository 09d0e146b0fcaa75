#pragma once

#include <algorithm>

#include "runtime/runtime.h"

namespace hlfs {

// Timestamps near the wall clock that increase along every chain of messages, so that file times follow write order.
class HybridClock {
 public:
  // A peer cannot advance the clock further than this beyond the local wall clock.
  static constexpr Duration kMaximumLead = 1h;

  explicit HybridClock(Runtime& runtime) : runtime_(runtime) {}

  // Returns a timestamp above every one that was generated or observed.
  Timestamp generate_timestamp() { return latest_ = std::max(latest_ + 1, runtime_.get_wall_time()); }

  void observe_timestamp(Timestamp timestamp) {
    if (timestamp <= latest_) return;
    latest_ = std::max(latest_, std::min(timestamp, runtime_.get_wall_time() + kMaximumLead.count()));
  }

  void observe_wall_time(Timestamp wall_time) {
    peer_wall_time_ = wall_time;
    observation_time_ = runtime_.get_time();
  }

  // For an event that no server timestamps. The result also follows the wall clock that was observed last, so that it
  // is right between two messages even if the local wall clock is behind.
  Timestamp generate_local_timestamp() {
    if (peer_wall_time_ != 0) observe_timestamp(peer_wall_time_ + (runtime_.get_time() - observation_time_).count());
    return generate_timestamp();
  }

 private:
  Runtime& runtime_;
  Timestamp latest_ = 0;
  Timestamp peer_wall_time_ = 0;
  Instant observation_time_;
};

}  // namespace hlfs
