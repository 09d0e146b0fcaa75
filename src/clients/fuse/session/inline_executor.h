#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <semaphore>
#include <thread>
#include <type_traits>
#include <utility>
#include <vector>

#include "event_loop/event_loop.h"
#include "fuse/session/helper_threads.h"

namespace hlfs {

// Runs system calls that take microseconds, but on rare occasions block until the loop has answered a request. The two
// wakeups for a helper thread would cost ten times as much, so the loop's thread makes the calls between two
// iterations. While one blocks, a standby thread runs the loop. See journal/mount-request-cost.md.
class InlineExecutor {
 public:
  // `helpers` run the functions for some seconds after one has blocked, so that no caller can stall the loop often.
  InlineExecutor(EventLoop& loop, HelperThreads& helpers);
  ~InlineExecutor();

  // Like HelperThreads::run.
  template <class Function, class Value = std::invoke_result_t<Function>>
  Task<Value> run(Function function) {
    const auto value = std::make_shared<Value>();
    Task<> task = run_function([value, function = std::move(function)] { *value = function(); });
    co_await task;
    co_return std::move(*value);
  }

  // Waits for the functions that have started. The loop must serve requests meanwhile.
  Task<> stop();

 private:
  struct Call {
    std::function<void()> function;
    Future<bool> is_done;
  };

  Task<> run_function(std::function<void()> function);
  void run_calls();
  void run_standby_thread();

  EventLoop& loop_;
  HelperThreads& helpers_;
  std::vector<Call> calls_;
  FlushHook flush_hook_;
  Notifier finished_;
  bool is_stopped_ = false;
  bool is_running_calls_ = false;
  Instant disabled_until_ = Instant::min();
  Notifier calls_returned_;

  // Shared with the standby thread. Whichever thread resets is_loop_released_ may use the loop and the members above.
  std::atomic<bool> is_loop_released_ = false;
  std::atomic<bool> is_check_scheduled_ = false;
  std::atomic<bool> is_destroyed_ = false;
  std::binary_semaphore loop_returned_{0};
  std::jthread standby_thread_{[this] { run_standby_thread(); }};
};

}  // namespace hlfs
