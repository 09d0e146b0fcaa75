#include "transfer/job_pool.h"

namespace hlfs {

JobPool::~JobPool() {
  std::unique_lock lock(mutex_);
  all_finished_.wait(lock, [this] { return unfinished_count_ == 0; });
  is_stopping_ = true;
  job_added_.notify_all();
}

void JobPool::add_job(std::function<void()> job) {
  const std::lock_guard lock(mutex_);
  jobs_.push_back(std::move(job));
  if (threads_.size() < std::min(++unfinished_count_, thread_limit_)) threads_.emplace_back([this] { run_jobs(); });
  job_added_.notify_one();
}

void JobPool::run_jobs() {
  std::unique_lock lock(mutex_);
  while (true) {
    job_added_.wait(lock, [this] { return is_stopping_ || !jobs_.empty(); });
    if (jobs_.empty()) return;
    std::function<void()> job = std::move(jobs_.back());
    jobs_.pop_back();
    lock.unlock();
    job();
    job = nullptr;  // The destructors of its captures may block.
    lock.lock();
    if (--unfinished_count_ == 0) all_finished_.notify_all();
  }
}

}  // namespace hlfs
