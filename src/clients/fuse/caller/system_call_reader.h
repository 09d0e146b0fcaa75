#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "event_loop/file_descriptor.h"
#include "fuse/caller/system_call.h"

namespace hlfs {

// Reads /proc/TID/syscall. The files of recent callers stay open, because opening one costs more than reading it. The
// kernel checks the permission to trace in each read.
class SystemCallReader {
 public:
  // Returns nothing if the thread has not blocked yet.
  std::optional<SystemCall> read_call(uint32_t thread_id);

 private:
  struct ThreadFile {
    uint32_t thread_id = 0;
    FileDescriptor descriptor;
  };

  std::array<ThreadFile, 127> files_;  // By the remainder of the thread id.
};

}  // namespace hlfs
