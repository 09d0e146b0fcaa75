#include "recorder.h"

#include <algorithm>
#include <bit>
#include <string>

namespace hlfs::workflow {
namespace {

constexpr int64_t kMissBucket = -1;
constexpr int kSignificantBits = 7;

// Rounds up by at most 1 microsecond or 1/64.
int64_t get_bucket_end_microseconds(Duration latency) {
  const uint64_t microseconds = std::max(latency, Duration{0}) / 1us;
  const int shift = std::max(static_cast<int>(std::bit_width(microseconds)) - kSignificantBits, 0);
  return ((microseconds >> shift) + 1) << shift;
}

}  // namespace

void Recorder::add_latency(std::string_view name, Clock::time_point time, Duration latency) {
  const std::lock_guard lock(mutex_);
  ++get_interval(time).histograms[name][get_bucket_end_microseconds(latency)];
}

void Recorder::add_miss(std::string_view name, Clock::time_point time) {
  const std::lock_guard lock(mutex_);
  ++get_interval(time).histograms[name][kMissBucket];
}

void Recorder::add_to_counter(std::string_view name, Clock::time_point time, uint64_t increment) {
  const std::lock_guard lock(mutex_);
  get_interval(time).counters[name] += increment;
}

nlohmann::json Recorder::format_timeline() const {
  const std::lock_guard lock(mutex_);
  nlohmann::json timeline = nlohmann::json::object();
  for (const auto& [second, interval] : intervals_) {
    nlohmann::json histograms = nlohmann::json::object();
    for (const auto& [name, buckets] : interval.histograms) {
      for (const auto& [microseconds, count] : buckets) {
        histograms[name].push_back(microseconds);
        histograms[name].push_back(count);
      }
    }
    timeline[std::to_string(second)] = {{"histograms", histograms}, {"counters", interval.counters}};
  }
  return timeline;
}

Recorder::Interval& Recorder::get_interval(Clock::time_point time) {
  return intervals_[(time.time_since_epoch() + unix_offset_) / 1s];
}

}  // namespace hlfs::workflow
