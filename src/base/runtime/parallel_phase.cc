#include "runtime/parallel_phase.h"

#include "common/check.h"
#include "runtime/synchronization.h"

namespace hlfs {
namespace {

// The lock is held for about a microsecond, and a thread that sleeps on it loses 50 or more.
constexpr int kSpinCount = 2000;

constinit thread_local ParallelSection* current_section = nullptr;

const Waiter* find_last_ready_waiter() { return get_ready_queue().empty() ? nullptr : &get_ready_queue().back(); }

}  // namespace

ParallelSection::ParallelSection(std::mutex& mutex, std::vector<Callback>& deferred_callbacks)
    : mutex_(mutex), deferred_callbacks_(deferred_callbacks) {
  HLFS_CHECK(current_section == nullptr && get_ready_queue().empty());
  current_section = this;
}

ParallelSection::~ParallelSection() {
  HLFS_CHECK(!is_locked_ && get_ready_queue().empty());
  current_section = nullptr;
}

SharedStateLock::SharedStateLock() {
  if (may_access_shared_state()) return;
  section_ = current_section;
  section_->is_locked_ = true;
  last_ready_waiter_ = find_last_ready_waiter();
  for (int count = 0; count < kSpinCount; ++count) {
    if (section_->mutex_.try_lock()) return;
  }
  section_->mutex_.lock();
}

SharedStateLock::~SharedStateLock() {
  if (section_ == nullptr) return;
  section_->is_locked_ = false;
  section_->mutex_.unlock();
  HLFS_CHECK(find_last_ready_waiter() == last_ready_waiter_, "a shared object has notified a coroutine");
}

bool may_access_shared_state() { return current_section == nullptr || current_section->is_locked_; }

void run_serially(Callback callback) {
  if (current_section == nullptr) return callback();
  current_section->deferred_callbacks_.push_back(std::move(callback));
}

Task<> leave_parallel_phase() {
  const Future<bool> is_serial;
  run_serially([is_serial] { is_serial.set_value(true); });
  co_await is_serial.get_value();
}

}  // namespace hlfs
