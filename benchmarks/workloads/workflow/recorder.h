#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <mutex>
#include <nlohmann/json.hpp>
#include <string_view>

#include "common/time.h"

namespace hlfs::workflow {

using Clock = std::chrono::steady_clock;

// Histograms and counters by Unix second and name, which can be added across processes. Thread-safe. Each `name` must
// outlive the recorder.
class Recorder {
 public:
  void add_latency(std::string_view name, Clock::time_point time, Duration latency);
  void add_miss(std::string_view name, Clock::time_point time);
  void add_to_counter(std::string_view name, Clock::time_point time, uint64_t increment);

  // Returns {SECOND: {"histograms": {NAME: [MICROSECONDS, COUNT, ...]}, "counters": {NAME: VALUE}}}. MICROSECONDS is a
  // bucket's upper bound, or -1 for misses.
  nlohmann::json format_timeline() const;

 private:
  struct Interval {
    std::map<std::string_view, std::map<int64_t, uint64_t>> histograms;
    std::map<std::string_view, uint64_t> counters;
  };

  Interval& get_interval(Clock::time_point time);

  const Duration unix_offset_ = std::chrono::system_clock::now().time_since_epoch() - Clock::now().time_since_epoch();
  mutable std::mutex mutex_;
  std::map<int64_t, Interval> intervals_;
};

}  // namespace hlfs::workflow
