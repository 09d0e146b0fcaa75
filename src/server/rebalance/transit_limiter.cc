#include "rebalance/transit_limiter.h"

#include <algorithm>

#include "runtime/parallel_phase.h"

namespace hlfs {

size_t TransitLimiter::get_limit_bytes() const {
  const SharedStateLock lock;
  return kServerBytes / std::min(active_shard_count_, kMaximumPartCount);
}

void TransitLimiter::set_used_bytes(uint64_t byte_count) {
  if ((byte_count == 0) != (used_bytes_ == 0)) {
    const SharedStateLock lock;
    byte_count == 0 ? --active_shard_count_ : ++active_shard_count_;
  }
  used_bytes_ = byte_count;
}

Task<ScopeGuard> TransitLimiter::acquire_bytes(uint64_t byte_count) {
  while (used_bytes_ > 0 && used_bytes_ + byte_count > get_limit_bytes()) co_await released_.wait();
  set_used_bytes(used_bytes_ + byte_count);
  co_return ScopeGuard([this, byte_count] {
    set_used_bytes(used_bytes_ - byte_count);
    released_.notify_all();
  });
}

}  // namespace hlfs
