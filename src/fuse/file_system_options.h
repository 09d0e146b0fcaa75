#pragma once

#include <cstddef>

namespace hlfs {

struct FileSystemOptions {
  // Above this number, the kernel is asked to forget the least recently used nodes.
  size_t maximum_node_count = 1 << 18;
  // Answers the GETATTR or OPEN that directly follows a thread's LOOKUP from that lookup, which saves one of the two
  // round trips of stat and open (journal/fuse-caching.md). Off because the two requests may belong to two system
  // calls: an fstat within 5 ms of open(O_PATH) then returns the attributes as of the open, which is not linearizable.
  // Turn it on if no program relies on that case.
  bool reuses_lookups = false;
};

}  // namespace hlfs
