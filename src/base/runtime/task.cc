#include "runtime/task.h"

namespace hlfs {

WaiterList& get_ready_queue() {
  thread_local WaiterList ready_queue;
  return ready_queue;
}

void run_ready_coroutines() {
  WaiterList& ready_queue = get_ready_queue();
  while (!ready_queue.empty()) {
    const std::coroutine_handle<> coroutine = ready_queue.front().coroutine;
    ready_queue.pop_front();
    coroutine.resume();
  }
}

std::exception_ptr capture_interruption() noexcept {
  try {
    throw;
  } catch (const Interruption&) {
    return std::current_exception();
  } catch (...) {
    std::terminate();
  }
}

// The outermost coroutine of a spawned task. It starts at once and frees itself when it ends.
struct TaskScope::Root {
  struct promise_type : Waiter {
    promise_type(TaskScope& scope, Task<>& /*task*/) {
      coroutine = std::coroutine_handle<promise_type>::from_promise(*this);
      scope.tasks_.push_back(*this);
    }
    Root get_return_object() { return {}; }
    std::suspend_never initial_suspend() noexcept { return {}; }
    std::suspend_never final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() { std::terminate(); }
  };
};

TaskScope::Root TaskScope::run_root(Task<> task) {
  bool is_interrupted = false;
  try {
    co_await task;
  } catch (const Interruption&) {
    is_interrupted = true;
  }
  if (is_interrupted) co_await std::suspend_always();
  if (&tasks_.front() == &tasks_.back()) became_empty_.notify_all();
}

void TaskScope::spawn(Task<> task) { run_root(std::move(task)); }

void TaskScope::cancel_all() {
  while (!tasks_.empty()) tasks_.back().coroutine.destroy();
  became_empty_.notify_all();
}

Task<> TaskScope::wait_until_empty() {
  while (!tasks_.empty()) co_await became_empty_.wait();
}

}  // namespace hlfs
