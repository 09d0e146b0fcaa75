// System calls of the mount process on its own mount and on /proc.
#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "fuse/node_table.h"

namespace hlfs {

// Sends no request to the file system, and allocates no memory. Returns 0 if `path` cannot be resolved.
dev_t get_device(const char* path);

// Resolves `names` below `mount_point`, if `device` is mounted there. Blocks until the mount has answered the lookups.
bool resolve_directory(const std::string& mount_point, dev_t device, const std::vector<std::string>& names);

// Returns the node that is the working directory of /proc/`process_name`, or 0 if that is not on `device`.
NodeId find_working_directory(dev_t device, const std::string& process_name);
std::vector<NodeId> find_working_directories(dev_t device);

// Otherwise the kernel reports thread id 0 for the callers outside the namespace.
bool is_in_initial_pid_namespace();

}  // namespace hlfs
