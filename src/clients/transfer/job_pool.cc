#include "transfer/job_pool.h"

#include <system_error>

#include "common/thread_start.h"

namespace hlfs {

JobPool::~JobPool() {
  finish_jobs();
  const std::lock_guard lock(mutex_);
  is_stopping_ = true;
  state_changed_.notify_all();
}

void JobPool::finish_jobs() {
  std::unique_lock lock(mutex_);
  while (unfinished_count_ > 0) {
    state_changed_.wait(lock, [this] { return unfinished_count_ == 0 || !jobs_.empty(); });
    if (!jobs_.empty()) run_newest_job(lock);
  }
}

void JobPool::add_job(std::function<void()> job) {
  const std::lock_guard lock(mutex_);
  jobs_.push_back(std::move(job));
  try {
    if (threads_.size() + 1 < std::min(++unfinished_count_, thread_limit_)) {
      threads_.push_back(start_thread([this] { run_jobs(); }));
    }
  } catch (const std::system_error&) {  // RLIMIT_NPROC or pids.max.
    thread_limit_ = threads_.size() + 1;
  }
  state_changed_.notify_one();
}

void JobPool::run_jobs() {
  std::unique_lock lock(mutex_);
  while (true) {
    state_changed_.wait(lock, [this] { return is_stopping_ || !jobs_.empty(); });
    if (jobs_.empty()) return;
    run_newest_job(lock);
  }
}

void JobPool::run_newest_job(std::unique_lock<std::mutex>& lock) {
  std::function<void()> job = std::move(jobs_.back());
  jobs_.pop_back();
  lock.unlock();
  job();
  job = nullptr;  // The destructors of its captures may block.
  lock.lock();
  if (--unfinished_count_ == 0) state_changed_.notify_all();
}

}  // namespace hlfs
