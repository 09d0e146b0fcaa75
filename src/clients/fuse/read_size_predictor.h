#pragma once

#include <algorithm>
#include <cstddef>

namespace hlfs {

// Predicts whether the next file will be read in large pieces, from the first READ request of recent opens.
class ReadSizePredictor {
 public:
  // The kernel's readahead also has this size, but it starts with less unless the caller asks for more than 32 KiB.
  static constexpr size_t kLargeReadBytes = 128 << 10;

  void record_first_read(size_t length) {
    score_ = std::clamp(score_ + (length >= kLargeReadBytes ? 1 : -kSmallReadPenalty), 0, kMaximumScore);
  }
  bool expects_large_reads() const { return score_ > kMaximumScore - kSmallReadPenalty; }

 private:
  // A wrong prediction of large reads costs far more than a right one gains.
  static constexpr int kSmallReadPenalty = 8;
  static constexpr int kMaximumScore = 16;

  int score_ = 0;
};

}  // namespace hlfs
