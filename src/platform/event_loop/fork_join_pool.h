#pragma once

#include <atomic>
#include <cstddef>
#include <functional>
#include <thread>
#include <vector>

#include "common/time.h"

namespace hlfs {

// The production JobRunner (runtime/partition_scheduler.h). For one calling thread.
class ForkJoinPool {
 public:
  // `thread_count` includes the caller's thread. The others start with the first jobs.
  // The caller polls for the end of the last job for `poll_duration` before it sleeps.
  ForkJoinPool(size_t thread_count, Duration poll_duration)
      : thread_count_(thread_count), poll_duration_(poll_duration) {}
  ~ForkJoinPool();

  // The caller runs jobs too, so it never waits for a thread that has not started one.
  void run_jobs(size_t job_count, const std::function<void(size_t)>& job);

 private:
  void run_worker();
  void run_unclaimed_jobs();

  const size_t thread_count_;
  const Duration poll_duration_;
  // Read only after claiming a job.
  const std::function<void(size_t)>* job_ = nullptr;
  size_t job_count_ = 0;
  std::atomic<int> unclaimed_count_ = 0;  // Negative once the threads must end.
  std::atomic<int> unfinished_count_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace hlfs
