#pragma once

#include <optional>

#include "runtime/runtime.h"

namespace hlfs {

// Timestamps near the cluster's wall time that increase along every chain of messages, so that file times follow write
// order. Servers take that wall time from the leader of shard 0, and clients from any server.
class HybridClock {
 public:
  // A timestamp that is further ahead of the wall time comes from a wrong clock, and is discarded.
  static constexpr Duration kMaximumLead = 1h;

  explicit HybridClock(Runtime& runtime) : runtime_(runtime) {}

  // Returns a timestamp above every one that was generated or observed, and not discarded.
  Timestamp generate_timestamp();
  void observe_timestamp(Timestamp timestamp);
  // Like generate_timestamp(), but never decreases. Only a counter until is_synchronized().
  Timestamp generate_request_time();

  // The local wall clock if it agrees with the latest observed wall time, and otherwise that time, extrapolated.
  Timestamp get_wall_time() const;
  // `wall_time` is from the reply to a request that was sent at `send_time`.
  void observe_wall_time(Timestamp wall_time, Instant send_time);
  // Until then, timestamps depend on the local wall clock alone, and no request may carry them.
  bool is_synchronized() const { return sample_.has_value(); }

 private:
  struct Sample {
    Timestamp wall_time;
    Instant send_time;
    Instant receive_time;
  };

  Runtime& runtime_;
  std::optional<Sample> sample_;
  Timestamp latest_ = 0;
  Instant generation_time_;
  Timestamp request_time_ = 1;  // See kOldestPriority.
};

}  // namespace hlfs
