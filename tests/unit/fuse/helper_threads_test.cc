#include "fuse/session/helper_threads.h"

#include <gtest/gtest.h>

#include <future>

namespace hlfs {
namespace {

TEST(HelperThreadsTest, FunctionStartsWhileManyEarlierOnesWaitForIt) {
  EventLoop loop;
  HelperThreads helpers(loop);
  std::promise<void> start;
  const auto wait_for_start = [future = start.get_future().share(),
                               deadline = std::chrono::steady_clock::now() + 1min] {
    return future.wait_until(deadline) == std::future_status::ready;
  };
  std::vector<Task<bool>> tasks;
  while (tasks.size() < 200) tasks.push_back(helpers.run(wait_for_start));
  tasks.push_back(helpers.run([&start] {
    start.set_value();
    return true;
  }));
  EXPECT_EQ(loop.run_task(wait_for_all(std::move(tasks))), std::vector<bool>(201, true));
  loop.run_task(helpers.stop());
}

}  // namespace
}  // namespace hlfs
