// The kernel opens FIFOs and devices and connects to sockets without a request, so only the lookup can check them.
#pragma once

#include "fuse/node_table.h"
#include "fuse/permissions.h"
#include "runtime/runtime.h"
#include "runtime/task.h"

namespace hlfs {

inline bool is_special_file(const Attributes& file) {
  return !is_regular_file(file) && !is_directory(file) && !is_symlink(file);
}

// Fails with kAccessDenied if the caller's system call needs a permission that it lacks. Not every call is recognized,
// so a caller without any permission gets a private node, through which it reaches no other process.
Task<Result<NodeVisibility>> authorize_special_file(Runtime& runtime, const Caller& caller, const Attributes& file);

}  // namespace hlfs
