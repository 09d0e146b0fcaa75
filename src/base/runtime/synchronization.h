// Timeouts, futures, semaphores and joins for the coroutines of one thread.
#pragma once

#include <algorithm>
#include <cstddef>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "common/result.h"
#include "runtime/runtime.h"
#include "runtime/task.h"

namespace hlfs {

Task<> sleep_for(Runtime& runtime, Duration duration);

template <class T>
Task<T> make_ready_task(T value) {
  co_return value;
}

// Returns false if `timeout` elapses before `notifier` is notified.
Task<bool> wait_with_timeout(Runtime& runtime, Notifier& notifier, Duration timeout);

// A value that a callback delivers to coroutines. Copies share the value, so the callback may outlive the waiters.
template <class T>
class Future {
 public:
  // Ignores every value after the first.
  void set_value(T value) const {
    if (is_ready()) return;
    state_->value.emplace(std::move(value));
    state_->became_ready.notify_all();
  }
  bool is_ready() const { return state_->value.has_value(); }

  // Moves the value out; for a single waiter.
  Task<T> take_value() const { return wait_for_value<T&&>(state_); }
  Task<T> get_value() const { return wait_for_value<const T&>(state_); }

 private:
  struct State {
    std::optional<T> value;
    Notifier became_ready;
  };

  template <class Reference>
  static Task<T> wait_for_value(std::shared_ptr<State> state) {
    if (!state->value) co_await state->became_ready.wait();
    co_return static_cast<Reference>(*state->value);
  }

  std::shared_ptr<State> state_ = std::make_shared<State>();
};

// Calls a function when it is destroyed, which includes the cancellation of the coroutine that owns it.
class [[nodiscard]] ScopeGuard {
 public:
  ScopeGuard() = default;
  explicit ScopeGuard(Callback release) : release_(std::move(release)) {}
  ScopeGuard(ScopeGuard&& other) noexcept : release_(std::exchange(other.release_, {})) {}
  ScopeGuard& operator=(ScopeGuard&& other) noexcept {
    std::swap(release_, other.release_);
    return *this;
  }
  ~ScopeGuard() {
    if (release_) release_();
  }

 private:
  Callback release_;
};

// Limits concurrency. Must outlive the guards that it returns.
class Semaphore {
 public:
  explicit Semaphore(size_t capacity) : capacity_(capacity) {}

  // Waits until `count` units are free, or all of them if `count` exceeds the capacity.
  Task<ScopeGuard> acquire(size_t count = 1);
  size_t get_used_count() const { return used_count_; }

 private:
  size_t capacity_;
  size_t used_count_ = 0;
  Notifier released_;
};

// Randomized exponential delays between the attempts of one operation.
class Backoff {
 public:
  Backoff(Runtime& runtime, Duration initial_delay, Duration maximum_delay)
      : runtime_(runtime), delay_(initial_delay), maximum_delay_(maximum_delay) {}

  Task<> wait() {
    return sleep_for(runtime_, runtime_.add_jitter(std::exchange(delay_, std::min(2 * delay_, maximum_delay_))));
  }

 private:
  Runtime& runtime_;
  Duration delay_;
  Duration maximum_delay_;
};

template <class T>
Task<> store_result(Task<T> task, std::optional<T>& result, Notifier* finished = nullptr) {
  result.emplace(co_await task);
  if (finished != nullptr) finished->notify_all();
}

// Runs `tasks` concurrently and returns their results in the same order.
template <class T>
Task<std::vector<T>> wait_for_all(std::vector<Task<T>> tasks) {
  std::vector<std::optional<T>> slots(tasks.size());
  TaskScope scope;
  for (size_t index = 0; index < tasks.size(); ++index)
    scope.spawn(store_result(std::move(tasks[index]), slots[index]));
  co_await scope.wait_until_empty();
  std::vector<T> results;
  results.reserve(slots.size());
  for (std::optional<T>& slot : slots) results.push_back(std::move(*slot));
  co_return results;
}

// Like wait_for_all, but returns the values, or the error of the first task in order that failed.
template <class T>
Task<Result<std::vector<T>>> wait_for_all_values(std::vector<Task<Result<T>>> tasks) {
  std::vector<Result<T>> results = co_await wait_for_all(std::move(tasks));
  std::vector<T> values;
  values.reserve(results.size());
  for (Result<T>& result : results) {
    if (!result) co_return Failure(std::move(result.error()));
    values.push_back(std::move(*result));
  }
  co_return values;
}

// Returns the result of `task`, or cancels it and returns nullopt after `timeout`.
template <class T>
Task<std::optional<T>> run_with_timeout(Runtime& runtime, Duration timeout, Task<T> task) {
  std::optional<T> result;
  Notifier finished;
  Timer timer(runtime);
  TaskScope scope;
  scope.spawn(store_result(std::move(task), result, &finished));
  if (!result) {
    timer.start(timeout, [&finished] { finished.notify_all(); });
    co_await finished.wait();
  }
  co_return result;
}

}  // namespace hlfs
