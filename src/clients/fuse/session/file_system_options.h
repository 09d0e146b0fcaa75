#pragma once

#include <cstddef>
#include <cstdint>

namespace hlfs {

struct FileSystemOptions {
  // Above this number of entries, the kernel is asked to drop the least recently used ones.
  size_t maximum_node_count = 1 << 18;
  // A file handle is a node id, and can outlive the mount. So each process numbers its nodes from a random value.
  uint64_t node_id_offset = 0;
};

}  // namespace hlfs
