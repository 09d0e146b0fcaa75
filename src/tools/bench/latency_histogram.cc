#include "bench/latency_histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>

namespace hlfs::bench {
namespace {

// Values below 128 have a bucket each. Each further power of two has 64 buckets.
size_t get_bucket_index(uint64_t microseconds) {
  const int shift = std::max(static_cast<int>(std::bit_width(microseconds)), 7) - 7;
  return 64 * shift + (microseconds >> shift);
}

double get_bucket_end_ms(size_t index) {
  const size_t shift = std::max<size_t>(index / 64, 1) - 1;
  return static_cast<double>((index - 64 * shift + 1) << shift) / 1000;
}

}  // namespace

void LatencyHistogram::add_latency(Duration latency) {
  add_to_bucket(get_bucket_index(std::max(latency, Duration{0}) / 1us), 1);
}

void LatencyHistogram::add_to_bucket(size_t index, uint64_t count) {
  if (index >= buckets_.size()) buckets_.resize(index + 1);
  buckets_[index] += count;
  count_ += count;
}

void LatencyHistogram::add_misses(uint64_t count) {
  miss_count_ += count;
  count_ += count;
}

void LatencyHistogram::merge(const LatencyHistogram& other) {
  for (size_t index = other.buckets_.size(); index-- > 0;) add_to_bucket(index, other.buckets_[index]);
  add_misses(other.miss_count_);
}

double LatencyHistogram::get_quantile_ms(double quantile) const {
  if (count_ == 0) return 0;
  const auto rank = std::max<uint64_t>(1, static_cast<uint64_t>(std::ceil(quantile * static_cast<double>(count_))));
  uint64_t cumulative_count = 0;
  for (size_t index = 0; index < buckets_.size(); ++index) {
    cumulative_count += buckets_[index];
    if (cumulative_count >= rank) return get_bucket_end_ms(index);
  }
  return std::numeric_limits<double>::infinity();
}

}  // namespace hlfs::bench
