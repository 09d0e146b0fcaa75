#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "simulation/campaign/seed_run.h"

namespace hlfs {
namespace {

constexpr uint64_t kSeedsPerTest = 4;

using DeterminismTest = testing::TestWithParam<uint64_t>;

TEST_P(DeterminismTest, SameSeedGivesSameTraceAndHistory) {
  spdlog::set_level(spdlog::level::critical);
  uint64_t previous_trace_hash = 0;
  for (uint64_t seed = GetParam(); seed < GetParam() + kSeedsPerTest; ++seed) {
    const SeedResult first = run_seed(seed);
    const SeedResult second = run_seed(seed);
    EXPECT_EQ(first.trace_hash, second.trace_hash) << "seed=" << seed;
    EXPECT_TRUE(
        std::ranges::equal(first.history, second.history, {}, history::format_operation, history::format_operation))
        << "seed=" << seed;
    EXPECT_NE(first.trace_hash, std::exchange(previous_trace_hash, first.trace_hash));
  }
}

INSTANTIATE_TEST_SUITE_P(FirstSeeds, DeterminismTest, testing::Range<uint64_t>(1, 21, kSeedsPerTest));

}  // namespace
}  // namespace hlfs
