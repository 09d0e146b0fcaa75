// The changes that the map leader makes by itself, from what the servers report. Pure functions.
#pragma once

#include <optional>
#include <vector>

#include "cluster/options.h"
#include "cluster/status_queries.h"

namespace hlfs {

// Both vectors are indexed by server id. A status may be old.
struct Observations {
  StatusIndex statuses;
  std::vector<Duration> downtimes;  // How long each server has not answered; 0 if it answers.
};

// Records created groups, finished drains and replica moves, failed and returned servers and changed capacities, and
// plans the consequences. `map` is a copy of the committed map with the next version number.
void advance_map(proto::ClusterMap& map, const Observations& observations, const ClusterOptions& options);

}  // namespace hlfs
