#include "fuse/session/inline_executor.h"

#include "common/check.h"

namespace hlfs {
namespace {

// The longest time for which a blocked function stalls the loop.
constexpr Duration kCheckDelay = 50ms;
// A shorter takeover has only coincided with a function that was running or preempted.
constexpr Duration kMinimumBlockedDuration = 20ms;
constexpr Duration kDisabledDuration = 2s;

Task<> wait_for_notification(Notifier& notifier) { co_await notifier.wait(); }

}  // namespace

InlineExecutor::InlineExecutor(EventLoop& loop, HelperThreads& helpers) : loop_(loop), helpers_(helpers) {
  flush_hook_.callback = [this] { run_calls(); };
}

InlineExecutor::~InlineExecutor() {
  is_destroyed_ = true;
  is_check_scheduled_ = true;
  is_check_scheduled_.notify_one();
}

Task<> InlineExecutor::stop() {
  is_stopped_ = true;
  while (!calls_.empty()) co_await finished_.wait();
}

Task<> InlineExecutor::run_function(std::function<void()> function) {
  if (is_stopped_ || is_running_calls_ || loop_.get_time() < disabled_until_) {
    co_return co_await helpers_.run(std::move(function));
  }
  loop_.schedule_flush(flush_hook_);
  co_await calls_.emplace_back(std::move(function)).is_done.take_value();
}

void InlineExecutor::run_calls() {
  HLFS_CHECK(get_ready_queue().empty(), "the standby thread would not resume this thread's ready coroutines");
  const Instant start_time = loop_.get_time();
  is_running_calls_ = true;
  is_loop_released_ = true;
  if (!is_check_scheduled_.exchange(true)) is_check_scheduled_.notify_one();
  for (const Call& call : calls_) call.function();
  if (!is_loop_released_.exchange(false)) {
    loop_.post([this] { calls_returned_.notify_all(); });
    loop_returned_.acquire();
  }
  is_running_calls_ = false;
  if (const Instant now = loop_.get_time(); now >= start_time + kMinimumBlockedDuration) {
    disabled_until_ = now + kDisabledDuration;
  }
  for (const Call& call : calls_) call.is_done.set_value(true);
  calls_.clear();
  finished_.notify_all();
}

void InlineExecutor::run_standby_thread() {
  while (!is_destroyed_) {
    is_check_scheduled_.wait(false);
    if (is_destroyed_) return;
    std::this_thread::sleep_for(kCheckDelay);
    is_check_scheduled_ = false;
    if (!is_loop_released_.exchange(false)) continue;
    loop_.run_task(wait_for_notification(calls_returned_));
    loop_returned_.release();
  }
}

}  // namespace hlfs
