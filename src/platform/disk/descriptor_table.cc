#include "disk/descriptor_table.h"

#include <pthread.h>
#include <sched.h>

#include <utility>

namespace hlfs {

DescriptorTable::DescriptorTable() {
  run_function([] {
    pthread_setname_np(pthread_self(), "hlfs-disk");
    // If a seccomp filter refuses this, the threads keep working with the shared table.
    unshare(CLONE_FILES);
  });
}

DescriptorTable::~DescriptorTable() {
  run_function([this] { is_stopping_ = true; });
  thread_.join();
}

void DescriptorTable::run_function(Callback function) {
  std::unique_lock lock(mutex_);
  call_ = std::packaged_task<void()>(std::move(function));
  std::future<void> result = call_.get_future();
  lock.unlock();
  call_available_.notify_one();
  result.get();
}

void DescriptorTable::serve_calls() {
  std::unique_lock lock(mutex_);
  while (!is_stopping_) {
    call_available_.wait(lock, [this] { return call_.valid(); });
    std::exchange(call_, {})();
  }
}

}  // namespace hlfs
