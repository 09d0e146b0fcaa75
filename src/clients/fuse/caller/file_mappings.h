#pragma once

#include <sys/types.h>

#include <cstdint>
#include <vector>

namespace hlfs {

// The bytes [begin, end) of a file, which a process has mapped.
struct FileMapping {
  ino_t inode_number = 0;
  uint64_t begin = 0;
  uint64_t end = 0;
};

// Returns the shared writable mappings of the thread's process on `device`, or none if the mount may not trace it.
// Blocks while that process is in execve, or changes its address space.
std::vector<FileMapping> read_writable_mappings(uint32_t thread_id, dev_t device);

}  // namespace hlfs
