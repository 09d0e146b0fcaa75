// The timings at which every scenario runs.
#include "simulation/scenarios/scenario.h"

namespace hlfs::history {
namespace {

std::vector<Timing> list_timings(const std::vector<std::string>& steps) {
  std::vector<Timing> timings;
  for (const bool has_lazy_grants : {false, true}) {
    for (const uint64_t seed : {1, 2, 3}) timings.push_back({.seed = seed, .has_lazy_grants = has_lazy_grants});
    for (const std::string& step : steps) timings.push_back({.step = step, .has_lazy_grants = has_lazy_grants});
  }
  return timings;
}

INSTANTIATE_TEST_SUITE_P(, MigrationScenario,
                         testing::ValuesIn(list_timings({"handoff.switched", "handoff.released", "handoff.prepared",
                                                         "handoff.committed", "move.selected", "move.staged",
                                                         "move.locked", "move.prepared", "move.committed",
                                                         "repair.started"})),
                         get_timing_name);
INSTANTIATE_TEST_SUITE_P(, OperationScenario,
                         testing::ValuesIn(list_timings({"operation.prepared", "operation.committed"})),
                         get_timing_name);
INSTANTIATE_TEST_SUITE_P(, LargeScenario, testing::Values(Timing{.step = "move.staged"}), get_timing_name);

}  // namespace
}  // namespace hlfs::history
