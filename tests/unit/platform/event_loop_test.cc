#include "event_loop/event_loop.h"

#include <gmock/gmock.h>
#include <sys/eventfd.h>

#include <csignal>
#include <thread>

#include "event_loop/file_descriptor.h"
#include "event_loop/loop_thread.h"

namespace hlfs {
namespace {

using testing::ElementsAre;

TEST(EventLoopTest, IterationRunsEventsThenTimersThenFlushHooks) {
  EventLoop loop;
  std::vector<std::string> order;
  FlushHook hook{.callback = [&] { order.emplace_back("flush"); }};
  loop.start_timer(0s, [&] {
    loop.schedule_flush(hook);
    loop.schedule_flush(hook);
  });
  loop.start_timer(0s, [&] { order.emplace_back("timer"); });
  loop.cancel_timer(loop.start_timer(0s, [&] { order.emplace_back("canceled"); }));
  const FileDescriptor descriptor(eventfd(1, 0));
  const auto watch = loop.watch_descriptor(descriptor.get_value(), [&] { order.emplace_back("readable"); });
  loop.stop();
  loop.run();
  EXPECT_THAT(order, ElementsAre("readable", "timer", "flush"));
}

TEST(EventLoopTest, TimerWaitsForItsDelay) {
  EventLoop loop;
  const Instant start_time = loop.get_time();
  loop.run_task(sleep_for(loop, 5ms));
  EXPECT_GE(loop.get_time() - start_time, 5ms);
}

TEST(EventLoopTest, CallbackMayDestroyWatchesThatAreReady) {
  EventLoop loop;
  const FileDescriptor descriptors[] = {FileDescriptor(eventfd(1, 0)), FileDescriptor(eventfd(1, 0))};
  std::vector<std::unique_ptr<DescriptorWatch>> watches;
  int call_count = 0;
  for (const FileDescriptor& descriptor : descriptors) {
    watches.push_back(loop.watch_descriptor(descriptor.get_value(), [&] {
      watches.clear();
      ++call_count;
    }));
  }
  loop.run_task(sleep_for(loop, 1ms));
  EXPECT_EQ(call_count, 1);
}

TEST(EventLoopTest, PostsFromSeveralThreadsRunInOrder) {
  constexpr int kPostCount = 20000;
  std::array<int, 4> next_values{};
  {
    LoopThread loop_thread;
    std::vector<std::jthread> threads;
    threads.reserve(next_values.size());
    for (int& next_value : next_values) {
      threads.emplace_back([&] {
        for (int value = 0; value < kPostCount; ++value) {
          loop_thread.get_loop().post([&next_value, value] { EXPECT_EQ(next_value++, value); });
        }
      });
    }
  }
  EXPECT_THAT(next_values, testing::Each(kPostCount));
}

// A lost wakeup makes this test hang.
TEST(EventLoopTest, TwoLoopsWakeEachOther) {
  EventLoop loop;
  LoopThread other;
  int exchange_count = 0;
  Callback start_exchange = [&] {
    if (++exchange_count == 5000) return loop.stop();
    other.get_loop().post([&] { loop.post(start_exchange); });
  };
  start_exchange();
  loop.run();
  EXPECT_EQ(exchange_count, 5000);
}

TEST(EventLoopTest, TerminationSignalsReachCallback) {
  EventLoop loop;
  int signal_count = 0;
  loop.handle_termination_signals([&] {
    ++signal_count;
    loop.stop();
  });
  for (const int signal_number : {SIGTERM, SIGINT}) {
    ASSERT_EQ(raise(signal_number), 0);
    loop.run();
    std::signal(signal_number, SIG_DFL);
  }
  EXPECT_EQ(signal_count, 2);
}

}  // namespace
}  // namespace hlfs
