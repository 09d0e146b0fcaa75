#pragma once

#include <cstddef>

#include "common/time.h"

namespace hlfs {

// `lease_duration` must be equal on all members of a group.
struct RaftOptions {
  // The interval at which the owner calls RaftNode::tick(). Unanswered probes and vote requests repeat at this rate.
  Duration tick_interval = 50ms;
  // For a follower that lacks entries or does not answer. An answered append replaces a heartbeat.
  Duration heartbeat_interval = 150ms;
  // A follower supports no candidate for this long after a message of the leader.
  Duration lease_duration = 900ms;
  // A follower campaigns after `lease_duration` plus a random part of this.
  Duration election_jitter = 300ms;
  // A leader excludes a member that has not answered for this long. journal/member-exclusion.md compares the values.
  Duration exclusion_delay = 5s;
  size_t maximum_append_bytes = 1 << 20;    // A larger entry travels alone.
  size_t maximum_inflight_bytes = 8 << 20;  // Unacknowledged entries per follower.

  Duration get_idle_heartbeat_interval() const { return 2 * heartbeat_interval; }
};

}  // namespace hlfs
