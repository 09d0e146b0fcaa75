// One run of the campaign.
#pragma once

#include <cstdint>

#include "common/result.h"
#include "common/time.h"
#include "history/history.h"

namespace hlfs {

struct SeedResult {
  Status status;
  uint64_t trace_hash = 0;
  uint64_t event_count = 0;
  Duration simulated_time{};
  history::History history;
};

// Runs the random cluster, workload and faults of `seed`, heals the faults, and checks every promise.
SeedResult run_seed(uint64_t seed);

}  // namespace hlfs
