// Linux has no SOCK_CLOFORK.
#pragma once

#include <functional>

#include "common/result.h"
#include "event_loop/file_descriptor.h"

namespace hlfs {

// Returns the socket of `create_socket`, which every child of fork() closes. Thread-safe.
Result<FileDescriptor> create_close_on_fork_socket(const std::function<Result<FileDescriptor>()>& create_socket);

}  // namespace hlfs
