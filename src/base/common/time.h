#pragma once

#include <chrono>
#include <cstdint>

namespace hlfs {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;
// A reading of CLOCK_BOOTTIME or of simulated time. Readings of different machines are not comparable.
using Instant = std::chrono::time_point<std::chrono::steady_clock, Duration>;
// Nanoseconds since the Unix epoch.
using Timestamp = int64_t;

// Leases assume that the rates of any two machines' clocks differ by less than one part in this number.
inline constexpr int kClockRateTolerance = 20;

// Returns how long the holder may use a lease of `duration`, counted from when it sent the request.
constexpr Duration get_usable_lease_duration(Duration duration) { return duration - duration / kClockRateTolerance; }

constexpr double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace hlfs
