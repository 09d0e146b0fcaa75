#pragma once

#include <cstddef>

namespace hlfs {

struct FileSystemOptions {
  // Above this number, the kernel is asked to forget the least recently used nodes.
  size_t maximum_node_count = 1 << 18;
};

}  // namespace hlfs
