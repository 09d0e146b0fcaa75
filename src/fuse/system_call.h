// A request does not tell which system call has caused it. /proc does, at the cost of three system calls.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "runtime/runtime.h"
#include "runtime/task.h"

namespace hlfs {

// The defaults describe an unknown call: the mount may lack the permission to trace the thread.
struct SystemCall {
  bool may_open = true;            // The call may return a descriptor.
  bool has_unknown_flags = false;  // It does so with an access mode that is not among its arguments.
  int access_mask = 0;             // What an open or a connection needs to the last component of its path.
};

bool has_parent_component(std::string_view path);
// Returns whether a relative path in the thread's system call contains "..", or false if the arguments are unreadable.
// Returns true if the thread does not block within a second. May block on a page of the mount.
bool read_parent_component(uint32_t thread_id);

// Returns nothing if the thread has not blocked yet.
using SystemCallReader = std::optional<SystemCall> (*)(uint32_t thread_id);
std::optional<SystemCall> read_system_call(uint32_t thread_id);

// For a thread that has sent a request.
Task<SystemCall> wait_for_system_call(Runtime& runtime, SystemCallReader reader, uint32_t thread_id);

}  // namespace hlfs
