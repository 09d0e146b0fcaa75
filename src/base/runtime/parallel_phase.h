// How code that may run in a parallel phase of a PartitionScheduler reaches the objects that all partitions share.
// Outside of such a phase, nothing here has an effect.
#pragma once

#include <mutex>
#include <vector>

#include "runtime/runtime.h"
#include "runtime/task.h"

namespace hlfs {

// Marks the current thread as running one partition in a parallel phase, until it is destroyed.
class ParallelSection {
 public:
  // `mutex` guards the shared objects. The owner runs `deferred_callbacks` after the phase.
  ParallelSection(std::mutex& mutex, std::vector<Callback>& deferred_callbacks);
  ParallelSection(const ParallelSection&) = delete;
  ~ParallelSection();

 private:
  friend class SharedStateLock;
  friend bool may_access_shared_state();
  friend void run_serially(Callback callback);

  std::mutex& mutex_;
  std::vector<Callback>& deferred_callbacks_;
  bool is_locked_ = false;
};

// Gives exclusive access to the shared objects, the process's Runtime included. Recursive. Its holder must neither
// suspend nor notify a coroutine, which could belong to another partition.
class SharedStateLock {
 public:
  SharedStateLock();
  SharedStateLock(const SharedStateLock&) = delete;
  ~SharedStateLock();

 private:
  ParallelSection* section_ = nullptr;  // Null unless this object has locked the mutex.
  const Waiter* last_ready_waiter_ = nullptr;
};

// Whether this thread is outside of a parallel phase or holds a SharedStateLock.
bool may_access_shared_state();

// Calls `callback` at once, or in a parallel phase after its end. It may use any object and notify any coroutine.
void run_serially(Callback callback);
// Returns outside of a parallel phase. The caller may be back in one after its next suspension.
Task<> leave_parallel_phase();

}  // namespace hlfs
