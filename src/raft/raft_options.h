#pragma once

#include <cstddef>

#include "common/time.h"

namespace hlfs {

// `lease_duration` must be equal on all members of a group.
struct RaftOptions {
  // The interval at which the owner calls RaftNode::tick(). Unanswered probes and vote requests repeat at this rate.
  Duration tick_interval = 50ms;
  Duration heartbeat_interval = 150ms;
  // A follower supports no candidate for this long after a message of the leader.
  Duration lease_duration = 900ms;
  // A follower campaigns after `lease_duration` plus a random part of this.
  Duration election_jitter = 300ms;
  size_t maximum_append_bytes = 1 << 20;    // A larger entry travels alone.
  size_t maximum_inflight_bytes = 8 << 20;  // Unacknowledged entries per follower.
};

}  // namespace hlfs
