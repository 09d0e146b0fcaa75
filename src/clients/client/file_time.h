// Converts between timestamps and struct timespec.
#pragma once

#include <algorithm>
#include <ctime>
#include <limits>

#include "common/time.h"

namespace hlfs {

inline constexpr int64_t kNanosecondsPerSecond = 1'000'000'000;

// Clamps `time` to the range of a Timestamp, the years 1678 to 2262.
constexpr Timestamp to_timestamp(const timespec& time) {
  constexpr int64_t kMaximumSeconds = std::numeric_limits<Timestamp>::max() / kNanosecondsPerSecond - 1;
  return std::clamp<int64_t>(time.tv_sec, -kMaximumSeconds, kMaximumSeconds) * kNanosecondsPerSecond + time.tv_nsec;
}

constexpr timespec to_timespec(Timestamp timestamp) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(Duration(timestamp));
  return {.tv_sec = seconds.count(), .tv_nsec = (Duration(timestamp) - seconds).count()};
}

}  // namespace hlfs
