// A request does not tell which system call has caused it. /proc does, at the cost of three system calls.
#pragma once

#include <cstdint>
#include <optional>

#include "runtime/runtime.h"
#include "runtime/task.h"

namespace hlfs {

struct SystemCall {
  bool is_known = false;  // False for thread id 0, and without the permission to trace the thread.
  bool is_rename = false;
  int access_mask = 0;  // What an open or a connection needs to the last component of its path.
};

// Returns nothing if the thread has not blocked yet.
using SystemCallReader = std::optional<SystemCall> (*)(uint32_t thread_id);
std::optional<SystemCall> read_system_call(uint32_t thread_id);

// For a thread that has sent a request.
Task<SystemCall> wait_for_system_call(Runtime& runtime, SystemCallReader reader, uint32_t thread_id);

}  // namespace hlfs
