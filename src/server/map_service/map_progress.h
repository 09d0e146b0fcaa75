// The changes that the map leader makes by itself, from what the servers report. Pure functions.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "cluster_map/status_queries.h"
#include "map_service/options.h"

namespace hlfs {

// Both vectors are indexed by server id. A status may be old.
struct Observations {
  StatusIndex statuses;
  std::vector<Duration> downtimes;  // How long each server has not answered, or has had no disk for blobs.
  // For the replacement timeout of a server that is down: the downtime under earlier leaders, minus the part up to the
  // end of the server's maintenance and during suspensions of replacements.
  std::map<uint32_t, Duration> downtime_corrections;
  std::set<uint32_t> blocked_servers;  // is_bootstrap_blocked() has held for ClusterOptions::removal_timeout.
};

// Whether server `id` lacks a working replica of a new shard because of a full or hung disk.
bool is_bootstrap_blocked(const proto::ClusterMap& map, uint32_t id, const proto::ServerStatus& status);

bool is_replacement_suspended(const proto::ClusterMap& map, const Observations& observations);

// Records created groups, finished drains and replica moves, failed and returned servers and changed capacities, and
// plans the consequences. `map` is a copy of the committed map with the next version number.
void advance_map(proto::ClusterMap& map, const Observations& observations, const ClusterOptions& options);

}  // namespace hlfs
