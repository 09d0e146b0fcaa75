#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "common/time.h"
#include "storage/disk_set.h"

namespace hlfs {

// Tells whether a server could run out of space while files wait for a regular flush.
class SpaceTrend {
 public:
  explicit SpaceTrend(Duration flush_interval) : flush_interval_(flush_interval) {}

  // Call it at short intervals.
  void add_sample(const BlobSpace& space, Instant now) {
    if (now >= interval_end_) {
      previous_peak_bytes_ = std::exchange(peak_bytes_, 0);
      interval_end_ = now + flush_interval_;
    }
    peak_bytes_ = std::max(peak_bytes_, space.available_bytes);
    const uint64_t threshold_bytes = std::max(kMinimumBytes, std::max(peak_bytes_, previous_peak_bytes_) / 4 * 3);
    is_short_of_space_ = space.available_bytes < threshold_bytes ||
                         (space.inode_count != 0 && space.available_inode_count < kMinimumInodeCount);
  }
  // Whether little space is left, or a quarter of it was used within the last two flush intervals.
  bool is_short_of_space() const { return is_short_of_space_; }

 private:
  static constexpr uint64_t kMinimumBytes = uint64_t{2} << 30;
  static constexpr uint64_t kMinimumInodeCount = 1 << 16;

  Duration flush_interval_;
  Instant interval_end_ = Instant::min();
  uint64_t peak_bytes_ = 0;
  uint64_t previous_peak_bytes_ = 0;
  bool is_short_of_space_ = false;
};

}  // namespace hlfs
