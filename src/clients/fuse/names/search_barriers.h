// A lookup that overlaps the creation or rename of its name makes the kernel unhash the entry, which /proc/PID/fd then
// shows as deleted. The GETATTR for the search permission precedes that lookup, so this delays it. No answer depends on
// a barrier, and each wait has a timeout. See journal/bugs/open-file-shown-as-deleted.md.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <string>

#include "fuse/names/leased_paths.h"
#include "fuse/session/kernel_cache.h"

namespace hlfs {

class SearchBarriers {
 public:
  SearchBarriers(Runtime& runtime, KernelCache& kernel_cache, ProcessInspector& processes, LeasedPaths& paths)
      : runtime_(runtime), kernel_cache_(kernel_cache), processes_(processes), paths_(paths) {}

  // For each GETATTR that has succeeded with `file`. Waits if the caller may next look up a name with a barrier.
  Task<> admit_search(const Caller& caller, const Node& node, const Attributes& file);
  // For the end of each LOOKUP.
  void finish_search(uint32_t thread_id);

  // For a thread that holds the directory's lock. Returns once the admitted searches for `name` can do no harm.
  Task<> raise_barrier(uint32_t thread_id, NodeId directory_id, std::string name);
  // For the duration of the thread's CREATE or RENAME.
  ScopeGuard hold_barrier(uint32_t thread_id);

 private:
  struct Search {
    NodeId directory_id = 0;
    Instant expiry;
    bool is_pending = true;  // Its LOOKUP has not been answered.
  };
  // Lasts until its thread's next GETATTR, or until the directory's lock has been free.
  struct Barrier {
    uint64_t id = 0;
    NodeId directory_id = 0;
    std::string name;
    Instant expiry;
    bool is_held = false;
    bool has_waiter = false;
  };

  Barrier* find_barrier(uint32_t thread_id, NodeId directory_id, bool requires_held);
  bool has_running_search(uint32_t thread_id, NodeId directory_id, const std::string& name);
  Task<> remove_finished_barriers();

  Runtime& runtime_;
  KernelCache& kernel_cache_;
  ProcessInspector& processes_;
  LeasedPaths& paths_;
  uint64_t barrier_count_ = 0;
  // Both by thread id.
  boost::unordered_flat_map<uint32_t, Search> searches_;
  boost::unordered_flat_map<uint32_t, Barrier> barriers_;
  Notifier barrier_changed_;
  TaskScope removal_;
};

}  // namespace hlfs
