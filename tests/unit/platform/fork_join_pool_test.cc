#include "event_loop/fork_join_pool.h"

#include <gtest/gtest.h>

#include <latch>

namespace hlfs {
namespace {

TEST(ForkJoinPoolTest, EachJobRunsOnceBeforeTheCallReturns) {
  for (const Duration poll_duration : {0us, 50us}) {
    ForkJoinPool pool(4, poll_duration);
    for (int round = 0; round < 2000; ++round) {
      std::vector<int> counts(round % 9);
      pool.run_jobs(counts.size(), [&counts](size_t index) { ++counts[index]; });
      ASSERT_EQ(counts, std::vector<int>(counts.size(), 1));
    }
  }
}

TEST(ForkJoinPoolTest, AllThreadsRunJobsAtTheSameTime) {
  ForkJoinPool pool(3, 0s);
  for (int round = 0; round < 20; ++round) {
    std::latch all_started(3);
    pool.run_jobs(3, [&all_started](size_t /*index*/) { all_started.arrive_and_wait(); });
    ASSERT_TRUE(all_started.try_wait());
  }
}

}  // namespace
}  // namespace hlfs
