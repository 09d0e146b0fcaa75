#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "common/time.h"

namespace hlfs::bench {

// A log-linear histogram of microseconds with a relative error below 1/64. A miss is an infinite latency.
class LatencyHistogram {
 public:
  static constexpr size_t kBucketCount = 64 * 50;

  void add_latency(Duration latency);
  // `index` must be below kBucketCount.
  void add_to_bucket(size_t index, uint64_t count);
  void add_misses(uint64_t count);
  void merge(const LatencyHistogram& other);

  // Misses included.
  uint64_t get_count() const { return count_; }
  uint64_t get_miss_count() const { return miss_count_; }
  const std::vector<uint64_t>& get_buckets() const { return buckets_; }
  // Returns the upper bound of the quantile's bucket: infinity if the quantile is a miss, and 0 without samples.
  double get_quantile_ms(double quantile) const;

 private:
  std::vector<uint64_t> buckets_;
  uint64_t count_ = 0;
  uint64_t miss_count_ = 0;
};

}  // namespace hlfs::bench
