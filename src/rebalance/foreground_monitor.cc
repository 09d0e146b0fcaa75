#include "rebalance/foreground_monitor.h"

#include <algorithm>
#include <vector>

namespace hlfs {
namespace {

// The samples span at least 5 s. The baseline is the median over blocks of them, so that neither a stall nor a burst of
// load raises it: a window would then grow until every second was as slow as that one.
constexpr size_t kSampleCount = 1024;
constexpr size_t kBlockSampleCount = 128;
constexpr Duration kSampleInterval = 5ms;
// With one such sample per adjustment of a window, a lasting increase becomes the baseline after about 10 s.
constexpr int kThrottledSampleWeight = 5;
constexpr Duration kFreezeDuration = 1s;
constexpr Duration kIdleTimeout = 2s;
// Under a load of large files, a shard of a large cluster gets only a few small mutations per second.
constexpr Duration kFeedbackTimeout = 5s;
// A shard that stays at a minimum window for this many adjustments is slower than its sources for reasons of its own.
constexpr size_t kMinimumThrottledSampleCount = 50;

Duration compute_percentile(std::vector<Duration> latencies, int percent) {
  const auto position = latencies.begin() + std::ssize(latencies) * percent / 100;
  std::ranges::nth_element(latencies, position);
  return *position;
}

}  // namespace

ForegroundMonitor::ForegroundMonitor(Shard& shard) : shard_(shard), samples_(kSampleCount) {}

void ForegroundMonitor::record_mutation(Duration latency) {
  const Instant now = shard_.runtime.get_time();
  last_request_time_ = last_mutation_time_ = now;
  latest_latency_ = latency;
  if (samples_.empty() || now >= next_sample_time_) {
    next_sample_time_ = std::max(next_sample_time_, now + kSampleInterval);
    if (samples_.empty() || shard_.read_state().layout_misplaced_count() == 0) sample_latest_latency();
  }
}

void ForegroundMonitor::record_source_baseline(Duration baseline) {
  if (baseline == 0s) return;
  if (last_source_time_ + kFeedbackTimeout <= shard_.runtime.get_time()) throttled_sample_count_ = 0;
  source_baseline_ += source_baseline_ == 0s ? baseline : (baseline - source_baseline_) / 8;
  last_source_time_ = shard_.runtime.get_time();
}

void ForegroundMonitor::sample_latest_latency() {
  samples_.push_back(latest_latency_);
  if (++new_sample_count_ <= samples_.size() / 32) return;
  new_sample_count_ = 0;
  const size_t block_count = std::max<size_t>(samples_.size() / kBlockSampleCount, 1);
  const auto get_block_start = [&](size_t index) {
    return samples_.begin() + static_cast<ptrdiff_t>(index * samples_.size() / block_count);
  };
  std::vector<Duration> percentiles(block_count);
  for (size_t index = 0; index < block_count; ++index) {
    percentiles[index] = compute_percentile({get_block_start(index), get_block_start(index + 1)}, 90);
  }
  percentile_ = compute_percentile(std::move(percentiles), 50);
}

void ForegroundMonitor::sample_throttled_latency() {
  ++throttled_sample_count_;
  for (int index = 0; index < kThrottledSampleWeight; ++index) sample_latest_latency();
}

void ForegroundMonitor::freeze_baseline() { next_sample_time_ = shard_.runtime.get_time() + kFreezeDuration; }

Duration ForegroundMonitor::get_baseline() const {
  if (last_source_time_ + kFeedbackTimeout <= shard_.runtime.get_time()) return percentile_;
  return throttled_sample_count_ < kMinimumThrottledSampleCount ? source_baseline_
                                                                : std::max(source_baseline_, percentile_);
}

Duration ForegroundMonitor::get_own_baseline() const {
  return last_request_time_ + kIdleTimeout > shard_.runtime.get_time() ? percentile_ : 0s;
}

bool ForegroundMonitor::is_idle() const {
  return std::max(last_request_time_, last_source_time_) + kIdleTimeout <= shard_.runtime.get_time();
}

bool ForegroundMonitor::has_recent_mutations() const {
  return last_mutation_time_ + kFeedbackTimeout > shard_.runtime.get_time();
}

}  // namespace hlfs
