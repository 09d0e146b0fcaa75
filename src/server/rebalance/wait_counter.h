#pragma once

#include <algorithm>
#include <array>

#include "proto/shard.pb.h"
#include "runtime/synchronization.h"

namespace hlfs {

// Counts the steps of one shard's rebalance work that are waiting, by cause. The longest queue is at the bottleneck.
class WaitCounter {
 public:
  // Counts one step until the result is destroyed.
  ScopeGuard register_wait(proto::Bottleneck cause) {
    ++step_counts_.at(cause);
    return ScopeGuard([this, cause] { --step_counts_[cause]; });
  }

  // Returns BOTTLENECK_NONE if no step waits.
  proto::Bottleneck find_bottleneck() const {
    return static_cast<proto::Bottleneck>(std::ranges::max_element(step_counts_) - step_counts_.begin());
  }

 private:
  std::array<size_t, proto::Bottleneck_ARRAYSIZE> step_counts_{};
};

}  // namespace hlfs
