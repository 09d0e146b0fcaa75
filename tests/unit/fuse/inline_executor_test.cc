#include "fuse/session/inline_executor.h"

#include <gtest/gtest.h>

#include <semaphore>
#include <thread>

namespace hlfs {
namespace {

class InlineExecutorTest : public testing::Test {
 protected:
  void TearDown() override {
    loop_.run_task(executor_.stop());
    loop_.run_task(helpers_.stop());
  }
  Task<std::thread::id> get_executing_thread() {
    return executor_.run([] { return std::this_thread::get_id(); });
  }

  EventLoop loop_;
  HelperThreads helpers_{loop_};
  InlineExecutor executor_{loop_, helpers_};
};

TEST_F(InlineExecutorTest, RunsAFunctionOnTheThreadOfTheLoop) {
  EXPECT_EQ(loop_.run_task(get_executing_thread()), std::this_thread::get_id());
}

TEST_F(InlineExecutorTest, TimersAndOtherFunctionsRunWhileOneIsBlocked) {
  std::binary_semaphore is_answered(0);
  const Future<bool> is_blocked;
  const auto answer_function = [&]() -> Task<> {
    co_await is_blocked.take_value();
    co_await sleep_for(loop_, 1ms);
    co_await get_executing_thread();
    is_answered.release();
  };
  TaskScope tasks;
  tasks.spawn(answer_function());
  EXPECT_TRUE(loop_.run_task(executor_.run([&] {
    loop_.post([&is_blocked] { is_blocked.set_value(true); });
    return is_answered.try_acquire_for(1min);
  })));
}

}  // namespace
}  // namespace hlfs
