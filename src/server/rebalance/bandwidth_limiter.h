#pragma once

#include <map>

#include "rebalance/wait_counter.h"
#include "shard/shard.h"

namespace hlfs {

// For each shard that a server has led, when its bucket will be empty. Needs a SharedStateLock.
using BandwidthUsers = std::map<ShardId, Instant>;

// A leaky bucket that enforces the operator's bandwidth limit on the moves of one shard. The shards that are
// sending get equal parts of their server's limit.
class BandwidthLimiter {
 public:
  BandwidthLimiter(Shard& shard, BandwidthUsers& users, WaitCounter& waits)
      : shard_(shard), users_(users), waits_(waits) {}
  BandwidthLimiter(const BandwidthLimiter&) = delete;
  ~BandwidthLimiter();

  // Waits until the bucket is empty, at most `timeout`, and then adds `byte_count` to it.
  Task<> charge_bytes(uint64_t byte_count, Duration timeout);
  // Removes charged bytes that needed no transfer.
  void refund_bytes(uint64_t byte_count);

 private:
  double compute_rate() const;
  void publish_usage();

  Shard& shard_;
  BandwidthUsers& users_;
  WaitCounter& waits_;
  double bucket_bytes_ = 0;
  Instant update_time_;
  Notifier refunded_;
};

}  // namespace hlfs
