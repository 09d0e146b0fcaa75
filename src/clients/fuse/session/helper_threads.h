#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <type_traits>
#include <utility>

#include "event_loop/event_loop.h"
#include "runtime/synchronization.h"

namespace hlfs {

// Runs system calls that may block until the loop has answered a request.
class HelperThreads {
 public:
  enum class DescriptorTable : uint8_t {
    kShared,
    // A blocked thread keeps no file of the process open. A function reaches those through /proc/self/fd, and must
    // neither receive nor return a descriptor.
    kPrivate,
  };

  // Like std::thread, it throws without resources.
  explicit HelperThreads(EventLoop& loop, DescriptorTable descriptor_table = DescriptorTable::kShared);
  ~HelperThreads();

  // Returns the result of `function`, or the default value of its type after stop. The function outlives a canceled
  // task.
  template <class Function, class Value = std::invoke_result_t<Function>>
  Task<Value> run(Function function) {
    if constexpr (std::is_void_v<Value>) {
      co_await run_function(std::move(function));
    } else {
      const auto value = std::make_shared<Value>();
      Task<> task = run_function([value, function = std::move(function)] { *value = function(); });
      co_await task;
      co_return std::move(*value);
    }
  }

  // Otherwise every function that has started and not finished is blocked.
  bool has_runnable_thread() const;
  // Whether a function is queued because the process is at its limit of threads.
  bool lacks_threads() const;

  // Waits for the functions that have started. The loop must serve requests meanwhile.
  Task<> stop();

 private:
  struct ThreadPool;

  Task<> run_function(std::function<void()> function);
  void schedule_check();
  void add_thread();
  void add_threads(size_t maximum_thread_count);

  EventLoop& loop_;
  DescriptorTable descriptor_table_;
  bool is_stopped_ = false;
  bool is_at_thread_limit_ = false;
  size_t running_count_ = 0;
  Notifier finished_;
  Timer check_timer_{loop_};
  std::unique_ptr<ThreadPool> threads_;
};

}  // namespace hlfs
