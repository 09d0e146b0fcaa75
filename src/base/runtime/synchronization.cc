#include "runtime/synchronization.h"

namespace hlfs {
namespace {

Task<bool> wait_for_notification(Notifier::Awaiter awaiter) {
  co_await awaiter;
  co_return true;
}

}  // namespace

Task<> sleep_for(Runtime& runtime, Duration duration) {
  Notifier expired;
  Timer timer(runtime);
  timer.start(duration, [&expired] { expired.notify_all(); });
  co_await expired.wait();
}

Task<bool> wait_with_timeout(Runtime& runtime, Notifier& notifier, Duration timeout) {
  co_return (co_await run_with_timeout(runtime, timeout, wait_for_notification(notifier.wait()))).has_value();
}

Task<ScopeGuard> Semaphore::acquire(size_t count) {
  while (used_count_ > 0 && used_count_ + count > capacity_) co_await released_.wait();
  used_count_ += count;
  co_return ScopeGuard([this, count] {
    used_count_ -= count;
    released_.notify_all();
  });
}

}  // namespace hlfs
