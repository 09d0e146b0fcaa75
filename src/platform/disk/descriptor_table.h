// A separate table of file descriptors, for the threads of one disk.
//
// A killed process keeps each table in which a thread waits for a hung disk. With a single table, that would include
// the listening socket and the locks of the other directories.
#pragma once

#include <condition_variable>
#include <future>
#include <mutex>
#include <thread>

#include "runtime/runtime.h"

namespace hlfs {

// The table starts as a copy of the caller's, so create it before any socket or lock. A descriptor that is opened
// afterwards, in either table, is meaningless in the other one.
class DescriptorTable {
 public:
  DescriptorTable();
  DescriptorTable(const DescriptorTable&) = delete;
  DescriptorTable& operator=(const DescriptorTable&) = delete;
  ~DescriptorTable();

  // Runs `function` on a thread with this table, and waits for it. The threads that it starts inherit the table. Not
  // thread-safe.
  void run_function(Callback function);

 private:
  void serve_calls();

  std::mutex mutex_;
  std::condition_variable call_available_;
  std::packaged_task<void()> call_;
  bool is_stopping_ = false;
  std::thread thread_{&DescriptorTable::serve_calls, this};
};

}  // namespace hlfs
