#pragma once

#include <cstdint>
#include <functional>

#include "common/time.h"

namespace hlfs {

struct ClusterOptions {
  // A server that does not answer for this long is replaced. ClusterMap.replacement_timeout_ms overrides it.
  Duration replacement_timeout = 5min;
  // The same for a server that the operator is removing.
  Duration removal_timeout = 5s;
  // The map leader polls every server at this interval, but at most `maximum_poll_count` idle servers per interval.
  Duration poll_interval = 1s;
  int maximum_poll_count = 32;
  // A server compares its map with those of the unresponsive members of its groups at this interval.
  Duration peer_repair_interval = 300ms;
  Duration request_timeout = 3s;
  // A growth that moves less than this to each new server publishes its layout table without a precopy.
  uint64_t minimum_precopy_bytes = 256 << 20;
  // Called at the instant of each attempt of a snapshot, with its id. For tests.
  std::function<void(uint64_t snapshot_id)> snapshot_hook;
};

}  // namespace hlfs
