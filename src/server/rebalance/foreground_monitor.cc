#include "rebalance/foreground_monitor.h"

#include <algorithm>
#include <utility>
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
// Under a load of large files, a server of a large cluster gets only a few small mutations per second.
constexpr Duration kFeedbackTimeout = 5s;
// Probes start at the multiples of this interval on the wall clock, while the median latency exceeds the next value.
constexpr Duration kProbeInterval = 15s;
constexpr Duration kMaximumTrustedLatency = 6ms;
constexpr Duration kProbeDuration = 1200ms;
constexpr Duration kProbeSamplingDuration = 800ms;  // At its end, when the running batches have finished.
constexpr size_t kMinimumProbeSampleCount = 4;

Duration compute_percentile(std::vector<Duration> latencies, int percent) {
  const auto position = latencies.begin() + std::ssize(latencies) * percent / 100;
  std::ranges::nth_element(latencies, position);
  return *position;
}

}  // namespace

ForegroundMonitor::ForegroundMonitor(Runtime& runtime) : runtime_(runtime), samples_(kSampleCount) {}

void ForegroundMonitor::record_mutation(Duration latency, const std::function<bool()>& has_layout_work) {
  const Instant now = runtime_.get_time();
  last_request_time_ = last_mutation_time_ = now;
  latest_latency_ = latency;
  if (const Duration delay = get_probe_delay(); delay == 0s) {
    if (probe_latencies_.size() >= kMinimumProbeSampleCount) evaluate_probe();
  } else if (delay < kProbeSamplingDuration && probe_latencies_.size() < kBlockSampleCount) {
    probe_latencies_.push_back(latency);
  }
  if (samples_.empty() || now >= next_sample_time_) {
    next_sample_time_ = std::max(next_sample_time_, now + kSampleInterval);
    if (samples_.empty() || !has_layout_work()) sample_latest_latency();
  }
}

void ForegroundMonitor::sample_latest_latency() {
  if (last_mutation_time_ < last_overload_time_ + kFreezeDuration && !samples_.empty()) return;
  samples_.push_back(latest_latency_);
  if (++new_sample_count_ > samples_.size() / 32) update_baseline();
}

void ForegroundMonitor::update_baseline() {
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
  median_ = compute_percentile({samples_.begin(), samples_.end()}, 50);
}

void ForegroundMonitor::sample_throttled_latency() {
  for (int index = 0; index < kThrottledSampleWeight; ++index) sample_latest_latency();
}

Duration ForegroundMonitor::get_probe_delay() const {
  if (median_ <= kMaximumTrustedLatency) return 0s;
  const Duration elapsed = std::chrono::abs(Duration(runtime_.get_wall_time()) % kProbeInterval);
  return std::max<Duration>(kProbeDuration - elapsed, 0s);
}

void ForegroundMonitor::evaluate_probe() {
  const std::vector<Duration> latencies = std::exchange(probe_latencies_, {});
  if (compute_percentile(latencies, 50) >= median_ / 2) return;
  samples_.assign(samples_.capacity(), latencies.begin(), latencies.end());
  update_baseline();
}

void ForegroundMonitor::freeze_baseline() { next_sample_time_ = runtime_.get_time() + kFreezeDuration; }

bool ForegroundMonitor::is_idle() const { return last_request_time_ + kIdleTimeout <= runtime_.get_time(); }

bool ForegroundMonitor::has_recent_mutations() const {
  return last_mutation_time_ + kFeedbackTimeout > runtime_.get_time();
}

}  // namespace hlfs
