#pragma once

#include <atomic>
#include <cstddef>
#include <functional>
#include <thread>
#include <vector>

namespace hlfs {

// The deterministic JobRunner (runtime/partition_scheduler.h): one job after the other.
inline void run_jobs_in_order(size_t job_count, const std::function<void(size_t)>& job) {
#if __has_feature(thread_sanitizer)
  // ThreadSanitizer derives no order from relaxed accesses, so it reports the races that real threads could have.
  if (job_count == 1) return job(0);
  std::atomic<size_t> next_index = 0;
  std::vector<std::jthread> threads;
  while (threads.size() < job_count) {
    threads.emplace_back([&, index = threads.size()] {
      while (next_index.load(std::memory_order_relaxed) != index) std::this_thread::yield();
      job(index);
      next_index.store(index + 1, std::memory_order_relaxed);
    });
  }
#else
  for (size_t index = 0; index < job_count; ++index) job(index);
#endif
}

}  // namespace hlfs
