#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <string_view>
#include <utility>
#include <vector>

#include "fuse/node_table.h"

namespace hlfs {

// The results of a thread's lookups of its last two names, which are the operands of a following RENAME or RMDIR.
class RecentLookups {
 public:
  struct Lookup {
    NodeId parent_id = 0;
    size_t name_hash = 0;
    NodeId node_id = 0;  // 0 if the name was missing.
  };

  void record_lookup(NodeId parent_id, std::string_view name, NodeId node_id) {
    lookups_ = {{{parent_id, compute_hash(name), node_id}, get_previous_lookup(parent_id, name)}};
  }

  // Returns the latest lookup of another name. A failed revalidation makes the kernel look up one name twice.
  Lookup get_previous_lookup(NodeId parent_id, std::string_view name) const {
    return lookups_[find_lookup(parent_id, name) == lookups_.data() ? 1 : 0];
  }

  const Lookup* find_lookup(NodeId parent_id, std::string_view name) const {
    for (const Lookup& lookup : lookups_) {
      if (lookup.parent_id == parent_id && lookup.name_hash == compute_hash(name)) return &lookup;
    }
    return nullptr;
  }

 private:
  static size_t compute_hash(std::string_view name) { return std::hash<std::string_view>()(name); }

  std::array<Lookup, 2> lookups_;  // The latest comes first.
};

// What the earlier requests of a thread's current system call have established.
struct ThreadState {
  uint32_t thread_id = 0;
  NodeId resolved_node_id = 0;  // The latest lookup of a file other than a directory.
  FileId reopened_file_id;      // An open of this file was answered with ESTALE, to repeat it on the shared node.
  RecentLookups recent_lookups;
};

// A direct-mapped table: a collision resets the state, so an empty state must always be safe.
class ThreadHistory {
 public:
  // The reference is valid until the next suspension.
  ThreadState& get_state(uint32_t thread_id) {
    ThreadState& state = states_[thread_id % states_.size()];
    if (state.thread_id != thread_id || thread_id == 0) state = {.thread_id = thread_id};
    return state;
  }

  // Unlike the state of thread id 0, which is always empty, these lookups are shared by all callers that have it.
  RecentLookups& get_recent_lookups(uint32_t thread_id) {
    return thread_id == 0 ? shared_lookups_ : get_state(thread_id).recent_lookups;
  }

  // For a request that ends the path resolution of a system call.
  ThreadState take_state(uint32_t thread_id) {
    if (thread_id == 0) shared_lookups_ = {};
    return std::exchange(get_state(thread_id), {});
  }

 private:
  std::vector<ThreadState> states_{1 << 14};
  RecentLookups shared_lookups_;
};

}  // namespace hlfs
