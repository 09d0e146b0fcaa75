#include "event_loop/fork_join_pool.h"

#include <pthread.h>

#include <chrono>

namespace hlfs {

ForkJoinPool::~ForkJoinPool() {
  unclaimed_count_ = -1;
  unclaimed_count_.notify_all();
}

void ForkJoinPool::run_jobs(size_t job_count, const std::function<void(size_t)>& job) {
  while (threads_.size() + 1 < thread_count_) threads_.emplace_back([this] { run_worker(); });
  job_ = &job;
  job_count_ = job_count;
  unfinished_count_ = static_cast<int>(job_count);
  unclaimed_count_ = static_cast<int>(job_count);
  unclaimed_count_.notify_all();
  run_unclaimed_jobs();
  const auto deadline = std::chrono::steady_clock::now() + poll_duration_;
  while (unfinished_count_ > 0 && std::chrono::steady_clock::now() < deadline) std::this_thread::yield();
  for (int count = unfinished_count_; count > 0; count = unfinished_count_) unfinished_count_.wait(count);
}

void ForkJoinPool::run_worker() {
  pthread_setname_np(pthread_self(), "hlfs-protocol");
  while (unclaimed_count_ >= 0) {
    unclaimed_count_.wait(0);
    run_unclaimed_jobs();
  }
}

void ForkJoinPool::run_unclaimed_jobs() {
  for (int count = unclaimed_count_; count > 0; count = unclaimed_count_) {
    if (!unclaimed_count_.compare_exchange_weak(count, count - 1)) continue;
    (*job_)(job_count_ - count);
    if (--unfinished_count_ == 0) unfinished_count_.notify_one();
  }
}

}  // namespace hlfs
