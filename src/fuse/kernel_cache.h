#pragma once

#include <cstdint>
#include <string>
#include <utility>
#include <vector>

#include "fuse/node_table.h"
#include "runtime/task.h"

namespace hlfs {

// Invalidates what the kernel has cached. Each task waits for kernel locks that other requests may hold.
class KernelCache {
 public:
  virtual ~KernelCache() = default;

  // Writes back and drops the pages of a node in a range; a `length` of 0 extends to the end of the file.
  virtual Task<> invalidate_pages(NodeId node_id, uint64_t offset, uint64_t length) = 0;
  // Makes the kernel discard the attributes in the replies to the node's pending requests. stat still returns them.
  virtual void invalidate_attributes(NodeId node_id) = 0;
  // Drops entries, given by parent and name, so that the kernel forgets their nodes once they are unused.
  virtual Task<> invalidate_entries(std::vector<std::pair<NodeId, std::string>> entries) = 0;
};

}  // namespace hlfs
