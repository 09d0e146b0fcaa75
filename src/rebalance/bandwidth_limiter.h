#pragma once

#include "shard/shard.h"

namespace hlfs {

// A leaky bucket that enforces the operator's bandwidth limit on the moves of one shard.
class BandwidthLimiter {
 public:
  explicit BandwidthLimiter(Shard& shard) : shard_(shard) {}

  // Waits until the bucket is empty, at most `timeout`, and then adds `byte_count` to it.
  Task<> charge_bytes(uint64_t byte_count, Duration timeout);

 private:
  Shard& shard_;
  double bucket_bytes_ = 0;
  Instant update_time_;
};

}  // namespace hlfs
