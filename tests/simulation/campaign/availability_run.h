// The availability invariant: under the faults that five voters tolerate, every shard serves before any of them heals.
#pragma once

#include <cstdint>

#include "simulation/campaign/seed_run.h"

namespace hlfs {

SeedResult run_availability_seed(uint64_t seed);

}  // namespace hlfs
