#include "runtime/task.h"

#include <gtest/gtest.h>

#include "runtime/synchronization.h"

namespace hlfs {
namespace {

Task<> add_future_value(Future<int> future, int& sum) { sum += co_await future.get_value(); }

TEST(TaskTest, NotifiedCoroutineResumesFromReadyQueue) {
  const Future<int> future;
  int sum = 0;
  TaskScope scope;
  scope.spawn(add_future_value(future, sum));
  future.set_value(3);
  EXPECT_EQ(sum, 0);
  run_ready_coroutines();
  EXPECT_EQ(sum, 3);
  EXPECT_TRUE(scope.empty());
}

TEST(TaskTest, CanceledCoroutineLeavesReadyQueue) {
  const Future<int> future;
  int sum = 0;
  TaskScope scope;
  scope.spawn(add_future_value(future, sum));
  future.set_value(3);
  scope.cancel_all();
  run_ready_coroutines();
  EXPECT_EQ(sum, 0);
}

TEST(TaskTest, WaitForAllKeepsOrder) {
  const Future<int> first;
  const Future<int> second;
  std::vector<Task<int>> tasks;
  tasks.push_back(first.take_value());
  tasks.push_back(second.take_value());
  std::optional<std::vector<int>> results;
  TaskScope scope;
  scope.spawn(store_result(wait_for_all(std::move(tasks)), results));
  second.set_value(2);
  first.set_value(1);
  run_ready_coroutines();
  EXPECT_EQ(results, (std::vector{1, 2}));
}

}  // namespace
}  // namespace hlfs
