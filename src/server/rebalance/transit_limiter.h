#pragma once

#include <cstddef>
#include <cstdint>

#include "runtime/synchronization.h"

namespace hlfs {

// Limits the bytes of the blobs that are in transit in one direction of one shard. The shards that are transferring
// get equal parts of their server's limit, so the last ones of a rebalance can still fill its link. See
// journal/precopy-rate.md.
class TransitLimiter {
 public:
  static constexpr size_t kServerBytes = 32 << 20;
  // A shard keeps at least this part, which is two blocks.
  static constexpr size_t kMaximumPartCount = 4;

  // The limiters of one server and direction share `active_shard_count`, under a SharedStateLock.
  explicit TransitLimiter(size_t& active_shard_count) : active_shard_count_(active_shard_count) {}
  TransitLimiter(const TransitLimiter&) = delete;

  // Waits until `byte_count` fits into the shard's part, or nothing is in transit. Hold the result during the transfer.
  Task<ScopeGuard> acquire_bytes(uint64_t byte_count);

 private:
  size_t get_limit_bytes() const;
  void set_used_bytes(uint64_t byte_count);

  size_t& active_shard_count_;  // Of the limiters whose used_bytes_ is not 0.
  uint64_t used_bytes_ = 0;
  Notifier released_;
};

}  // namespace hlfs
