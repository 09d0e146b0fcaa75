// Limits how long a copy of a change can execute, so that none takes effect long after its caller has given up.
//
// Each copy names a term of its shard, and a time on the monotonic clock of that term's leader. The estimate of that
// clock is never ahead of it, so a copy expires no later than its sender assumes.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "common/ids.h"
#include "proto/shard.pb.h"
#include "rpc/traffic_class.h"
#include "runtime/runtime.h"
#include "runtime/task.h"

namespace hlfs {

inline constexpr Duration kRequestLifetime = 2s;

// The transfer of a large payload can outlast any lifetime, so its sender renews the request while it waits. A write
// with a predecessor may queue behind such a payload.
inline bool is_renewable(const proto::ShardRequest& request, size_t payload_bytes) {
  return payload_bytes > kMetadataPayloadBytes || request.write().predecessor_id() != 0;
}

class RequestExpiry {
 public:
  explicit RequestExpiry(Runtime& runtime) : runtime_(runtime) {}

  void record_reply(const proto::ShardReply& reply);
  // `expiry` is on this machine's clock. The request has expired already if its shard has never replied.
  // An exactly-once request also gets its `sender`.
  void set_expiry(proto::ShardRequest& request, Instant expiry) const;
  // For an unanswered copy for which nobody waits any more.
  void record_abandonment(Instant expiry) { abandoned_expiry_ = std::max(abandoned_expiry_, expiry); }
  // Returns once the copies that were abandoned so far have expired.
  Task<> wait_for_expiry();

 private:
  struct Reading {
    uint64_t term = 0;
    int64_t clock_ns = 0;
    Instant receive_time;
  };

  void set_sender(proto::ShardRequest& request) const;

  Runtime& runtime_;
  boost::unordered_flat_map<ShardId, Reading> readings_;
  Instant abandoned_expiry_ = Instant::min();
};

}  // namespace hlfs
