#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "fuse/node_table.h"

namespace hlfs {

// What the earlier requests of a thread's current system call have established.
struct ThreadState {
  uint32_t thread_id = 0;
  NodeId resolved_node_id = 0;  // The latest lookup of a file other than a directory.
  FileId reopened_file_id;      // An open of this file was answered with ESTALE, to repeat it on the shared node.
  // The result of that lookup, if FileSystemOptions::reuses_lookups is set.
  std::shared_ptr<const Attributes> resolved_attributes;
  Instant resolved_at;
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

  // For a request that ends the path resolution of a system call.
  ThreadState take_state(uint32_t thread_id) { return std::exchange(get_state(thread_id), {}); }

 private:
  std::vector<ThreadState> states_{1 << 14};
};

}  // namespace hlfs
