#pragma once

#include "shard/shard.h"

namespace hlfs {

// A leaky bucket that enforces the operator's bandwidth limit on the moves of one shard, which gets an equal part of
// its server's.
class BandwidthLimiter {
 public:
  explicit BandwidthLimiter(Shard& shard) : shard_(shard) {}

  // Waits until the bucket is empty, at most `timeout`, and then adds `byte_count` to it.
  Task<> charge_bytes(uint64_t byte_count, Duration timeout);
  // Removes charged bytes that needed no transfer.
  void refund_bytes(uint64_t byte_count);

 private:
  Shard& shard_;
  double bucket_bytes_ = 0;
  Instant update_time_;
  Notifier refunded_;
};

}  // namespace hlfs
