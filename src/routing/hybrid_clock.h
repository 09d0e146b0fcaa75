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

 private:
  Runtime& runtime_;
  Timestamp latest_ = 0;
};

}  // namespace hlfs
