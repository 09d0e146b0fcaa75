#include "runtime/timer_queue.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace hlfs {
namespace {

TEST(TimerQueueTest, MatchesOrderedMapUnderRandomOperations) {
  std::mt19937 generator(1);
  TimerQueue<int> queue;
  std::multimap<Instant, std::pair<TimerQueue<int>::Id, int>> model;
  for (int step = 0; step < 20000; ++step) {
    const Instant deadline{Duration(generator() % 50)};
    const unsigned operation = generator() % 5;
    if (model.empty() || operation < 2) {
      model.emplace(deadline, std::pair(queue.insert(deadline, step), step));
    } else {
      const auto [id, value] = model.extract(std::next(model.begin(), generator() % model.size())).mapped();
      if (operation == 2) {
        queue.set_deadline(id, deadline);
        model.emplace(deadline, std::pair(id, value));
      } else {
        ASSERT_EQ(queue.remove(id), value);
        ASSERT_FALSE(queue.contains(id));
      }
    }
    ASSERT_EQ(queue.get_first_deadline(), model.empty() ? Instant::max() : model.begin()->first);
    if (!model.empty()) ASSERT_EQ(queue.get_first_id(), model.begin()->second.first);
  }
}

TEST(TimerQueueTest, DoesNotContainIdBeforeItIsIssued) {
  TimerQueue<int> first;
  TimerQueue<int> second;
  first.remove(first.insert({}, 1));
  second.remove(second.insert({}, 1));
  EXPECT_FALSE(second.contains(first.insert({}, 2)));
  EXPECT_FALSE(second.contains(0));
}

}  // namespace
}  // namespace hlfs
