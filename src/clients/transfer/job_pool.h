#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace hlfs {

// Runs jobs, which may add jobs, on threads that start on demand. The newest job runs first, which keeps a tree walk
// depth-first and its queue short.
class JobPool {
 public:
  explicit JobPool(size_t thread_limit) : thread_limit_(thread_limit) {}
  ~JobPool();

  void add_job(std::function<void()> job);
  // Runs jobs as one of the `thread_limit` threads, until every job has finished. The destructor does that too.
  void finish_jobs();

 private:
  void run_jobs();
  void run_newest_job(std::unique_lock<std::mutex>& lock);

  size_t thread_limit_;
  std::mutex mutex_;
  std::condition_variable state_changed_;
  std::vector<std::function<void()>> jobs_;
  size_t unfinished_count_ = 0;
  bool is_stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace hlfs
