#pragma once

#include <cstdint>
#include <string>
#include <utility>
#include <vector>

#include "fuse/node_table.h"
#include "runtime/task.h"

namespace hlfs {

// Inspects and changes what the kernel has cached. Each task waits for kernel locks that other requests may hold.
class KernelCache {
 public:
  virtual ~KernelCache() = default;

  // Writes back and drops the pages of a node in a range; a `length` of 0 extends to the end of the file.
  virtual Task<> invalidate_pages(NodeId node_id, uint64_t offset, uint64_t length) = 0;
  // Makes the kernel discard the attributes in the replies to the node's pending requests. stat still returns them.
  virtual void invalidate_attributes(NodeId node_id) = 0;
  // Drops entries, given by parent and name, so that the kernel forgets their nodes once they are unused.
  virtual Task<> invalidate_entries(std::vector<std::pair<NodeId, std::string>> entries) = 0;
  // Drops an entry, and marks its inode as removed if that is `node_id`.
  virtual Task<> delete_entry(NodeId parent_id, std::string name, NodeId node_id) = 0;
  // Returns true as soon as no system call holds the lock of a directory.
  virtual Task<bool> wait_for_lock(NodeId directory_id) = 0;

  // Resolves the names from the root to a directory on a thread of this process. Returns whether that succeeded.
  virtual Task<bool> resolve_path(std::vector<std::string> names) = 0;
  virtual bool is_resolving_thread(uint32_t thread_id) const = 0;
  // Returns 0 if the thread's working directory is elsewhere or unknown.
  virtual NodeId get_working_directory(uint32_t thread_id) const = 0;
  // Whether a relative path in the thread's current system call contains "..". False if it cannot be read.
  virtual Task<bool> uses_parent_component(uint32_t thread_id) = 0;
  // Returns the nodes that are the working directory of a visible process.
  virtual Task<std::vector<NodeId>> list_working_directories() = 0;
};

}  // namespace hlfs
