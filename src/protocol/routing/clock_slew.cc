#include "routing/clock_slew.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace hlfs {

ClockSlew ClockSlew::compute_state_after(Duration elapsed) const {
  if (!is_active()) return {};
  // The course is mirrored so that it accelerates, keeps its peak rate, and decelerates.
  const double direction = to_seconds(remaining) >= rate * std::abs(rate) / (2 * kAcceleration) ? 1 : -1;
  double distance = direction * to_seconds(remaining);
  double velocity = direction * rate;
  const double squared_peak = std::max(kAcceleration * distance + velocity * velocity / 2, 0.0);
  const double peak = std::min(std::sqrt(squared_peak), kMaximumRate);
  double seconds = to_seconds(elapsed);
  for (const auto& [phase_seconds, acceleration] :
       {std::pair((peak - velocity) / kAcceleration, kAcceleration),
        std::pair((squared_peak - peak * peak) / (kAcceleration * kMaximumRate), 0.0),
        std::pair(peak / kAcceleration, -kAcceleration)}) {
    const double duration = std::max(std::min(seconds, phase_seconds), 0.0);
    distance -= (velocity + acceleration * duration / 2) * duration;
    velocity += acceleration * duration;
    seconds -= duration;
  }
  if (seconds > 0) return {};
  return {std::chrono::round<Duration>(std::chrono::duration<double>(direction * distance)), direction * velocity};
}

}  // namespace hlfs
