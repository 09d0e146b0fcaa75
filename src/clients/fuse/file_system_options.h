#pragma once

#include <cstddef>

namespace hlfs {

struct FileSystemOptions {
  // Above this number of entries, the kernel is asked to drop the least recently used ones.
  size_t maximum_node_count = 1 << 18;
  // Whether the process has the privilege for KernelCache::refresh_attributes.
  bool can_refresh_attributes = true;
};

}  // namespace hlfs
