// System calls of the mount process on its own mount and on /proc.
#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "event_loop/file_descriptor.h"
#include "fuse/node_table.h"

namespace hlfs {

// Sends no request to the file system, and allocates no memory. Returns 0 if `path` cannot be resolved.
dev_t get_device(const char* path);

// Resolves `names` below `mount_point`, if `device` is mounted there. Blocks until the mount has answered the lookups.
bool resolve_directory(const std::string& mount_point, dev_t device, const std::vector<std::string>& names);

// Returns the node that `path` resolves to from the descriptor `directory`, or 0 if that is not on `device`. Sends no
// request for a link of /proc.
NodeId find_node_id(dev_t device, int directory, const char* path);

// Opens a node of `device`, which is mounted on `mount_point`, with O_PATH and without taking the lock of any
// directory. The result is invalid without CAP_DAC_READ_SEARCH.
FileDescriptor open_node(const std::string& mount_point, dev_t device, NodeId node_id);

// Resolves `path` from the directory `start`, which is also its root, with only the kernel's cached entries. Returns 0
// unless that leads to a directory of `device` on a writable mount. Sends requests until the mount has refused
// O_TMPFILE.
NodeId find_writable_node_id(dev_t device, const std::string& start, const std::string& path);

// Otherwise the kernel reports thread id 0 for the callers outside the namespace.
bool is_in_initial_pid_namespace();

}  // namespace hlfs
