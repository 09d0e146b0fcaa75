// Log lines with the simulated time.
#pragma once

#include <spdlog/common.h>

#include "simulator/simulator.h"

namespace hlfs {

// Sends spdlog's messages of `level` and above to stdout.
void enable_simulation_log(spdlog::level::level_enum level);
// Until the guard is destroyed, each line starts with the wall time of `simulator`, which a history also uses.
ScopeGuard attach_simulation_log(Simulator& simulator);

}  // namespace hlfs
