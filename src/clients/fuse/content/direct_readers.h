#pragma once

#include <sys/types.h>

#include <cstdint>
#include <vector>

#include "fuse/caller/process_inspector.h"
#include "runtime/runtime.h"

namespace hlfs {

// The threads that have recently used O_DIRECT on the mount. Their reads pin the pages of a buffer without a request,
// and are lost if the kernel drops those. See journal/bugs/direct-read-into-mapping-is-lost.md.
class DirectReaders {
 public:
  DirectReaders(Runtime& runtime, ProcessInspector& processes) : runtime_(runtime), processes_(processes) {}

  // For each open and each READ with O_DIRECT.
  void record_use(uint32_t thread_id);
  bool has_recent_use() const;
  // Whether the process of one of the latest threads has a writable mapping of the file.
  Task<bool> has_mapping(ino_t inode_number);

 private:
  Runtime& runtime_;
  ProcessInspector& processes_;
  Instant use_time_ = Instant::min();
  std::vector<uint32_t> thread_ids_;  // The latest one is the first.
};

}  // namespace hlfs
