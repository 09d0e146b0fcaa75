#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "simulation/campaign/seed_run.h"

namespace hlfs {
namespace {

TEST(DeterminismTest, SameSeedGivesSameTraceAndHistory) {
  spdlog::set_level(spdlog::level::critical);
  uint64_t previous_trace_hash = 0;
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    const SeedResult first = run_seed(seed);
    const SeedResult second = run_seed(seed);
    EXPECT_EQ(first.trace_hash, second.trace_hash) << "seed=" << seed;
    EXPECT_TRUE(
        std::ranges::equal(first.history, second.history, {}, history::format_operation, history::format_operation))
        << "seed=" << seed;
    EXPECT_NE(first.trace_hash, std::exchange(previous_trace_hash, first.trace_hash));
  }
}

}  // namespace
}  // namespace hlfs
