#pragma once

#include "common/time.h"

namespace hlfs {

// A gradual correction of the cluster's wall time. Every machine computes the same course from these two values. Its
// acceleration is bounded, so a machine that has missed a new correction for t seconds is wrong by at most
// kAcceleration * t^2 seconds, whatever its size. journal/cluster-time.md compares the constants.
struct ClockSlew {
  static constexpr double kAcceleration = 1e-4;  // Per second.
  static constexpr double kMaximumRate = 1.0 / 16;

  Duration remaining{};  // Still to be added to the time.
  double rate = 0;       // Seconds that are added per second.

  bool is_active() const { return remaining != 0s || rate != 0; }
  // Returns the state after `elapsed` on the fastest course that ends with both values at 0.
  ClockSlew compute_state_after(Duration elapsed) const;
};

}  // namespace hlfs
