// Single-threaded coroutines. A coroutine is canceled by destroying it: every awaiter unregisters in its destructor.
//
// A coroutine's reference parameters must outlive it. That holds for `co_await function(arguments)`; a task that is
// stored or spawned takes its parameters by value. A lambda coroutine must outlive its task, or have no captures.
#pragma once

#include <boost/intrusive/list.hpp>
#include <concepts>
#include <coroutine>
#include <exception>
#include <memory>
#include <optional>
#include <type_traits>
#include <utility>

namespace hlfs {

// A suspended coroutine in a WaiterList.
struct Waiter : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
  std::coroutine_handle<> coroutine;
};
using WaiterList = boost::intrusive::list<Waiter, boost::intrusive::constant_time_size<false>>;

// Returns this thread's queue of coroutines that can resume.
WaiterList& get_ready_queue();
// Resumes coroutines until the ready queue is empty. An event loop calls it after every event.
void run_ready_coroutines();

// The only exception that passes from a task to its awaiter; any other ends the process. It is for synchronous code
// that can neither continue nor return an error. Uncaught, it leaves the spawned task suspended until its TaskScope
// cancels it, so the thrower must have that scope destroyed.
struct Interruption {
  std::shared_ptr<const void> token;  // Each such task holds a reference.
};

// Calls `function`. Returns false if an Interruption has ended it.
template <class Function>
bool run_interruptible(Function&& function) {
  try {
    std::forward<Function>(function)();
    return true;
  } catch (const Interruption&) {
    return false;
  }
}

// Returns the current exception. Ends the process unless that is an Interruption.
std::exception_ptr capture_interruption() noexcept;

template <class T>
struct TaskResult {
  std::optional<T> value;
  template <std::convertible_to<T> Value = T>
  void return_value(Value&& result) {
    value.emplace(std::forward<Value>(result));
  }
};
template <>
struct TaskResult<void> {
  void return_void() {}
};

// A coroutine that starts when it is awaited.
template <class T = void>
class [[nodiscard]] Task {
 public:
  struct promise_type : TaskResult<T> {
    struct FinalAwaiter : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> self) noexcept {
        return self.promise().continuation;
      }
    };
    std::coroutine_handle<> continuation;
    std::exception_ptr interruption;
    Task get_return_object() { return Task(std::coroutine_handle<promise_type>::from_promise(*this)); }
    std::suspend_always initial_suspend() noexcept { return {}; }
    FinalAwaiter final_suspend() noexcept { return {}; }
    void unhandled_exception() { interruption = capture_interruption(); }
  };

  Task(Task&& other) noexcept : coroutine_(std::exchange(other.coroutine_, {})) {}
  Task& operator=(Task&& other) noexcept {
    std::swap(coroutine_, other.coroutine_);
    return *this;
  }
  ~Task() {
    if (coroutine_) coroutine_.destroy();
  }

  bool await_ready() const { return false; }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> continuation) {
    coroutine_.promise().continuation = continuation;
    return coroutine_;
  }
  T await_resume() {
    if (coroutine_.promise().interruption) std::rethrow_exception(coroutine_.promise().interruption);
    if constexpr (!std::is_void_v<T>) return std::move(*coroutine_.promise().value);
  }

 private:
  explicit Task(std::coroutine_handle<promise_type> coroutine) : coroutine_(coroutine) {}

  std::coroutine_handle<promise_type> coroutine_;
};

// A condition variable for coroutines. Notified coroutines resume from the ready queue, never within the call.
class Notifier {
 public:
  class [[nodiscard]] Awaiter : public std::suspend_always {
   public:
    explicit Awaiter(WaiterList& list) : list_(list) {}
    void await_suspend(std::coroutine_handle<> coroutine) {
      waiter_.coroutine = coroutine;
      list_.push_back(waiter_);
    }

   private:
    WaiterList& list_;
    Waiter waiter_;
  };

  Awaiter wait() { return Awaiter(waiters_); }
  void notify_all() { get_ready_queue().splice(get_ready_queue().end(), waiters_); }
  void notify_one() {
    if (has_waiters()) get_ready_queue().splice(get_ready_queue().end(), waiters_, waiters_.begin());
  }
  // The waiters resume before the coroutines that are ready already.
  void notify_all_first() { get_ready_queue().splice(get_ready_queue().begin(), waiters_); }
  bool has_waiters() const { return !waiters_.empty(); }

 private:
  WaiterList waiters_;
};

// Owns concurrent tasks, and cancels the unfinished ones when it is destroyed. Declare it after the members that
// its tasks use. None of its own tasks may destroy it.
class TaskScope {
 public:
  TaskScope() = default;
  TaskScope(const TaskScope&) = delete;
  TaskScope& operator=(const TaskScope&) = delete;
  ~TaskScope() { cancel_all(); }

  // Runs `task` up to its first suspension before it returns.
  void spawn(Task<> task);
  void cancel_all();
  Task<> wait_until_empty();
  bool empty() const { return tasks_.empty(); }

 private:
  struct Root;
  Root run_root(Task<> task);

  WaiterList tasks_;
  Notifier became_empty_;
};

}  // namespace hlfs
