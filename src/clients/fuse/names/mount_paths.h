// System calls of the mount process on its own mount and on /proc.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <optional>
#include <string>
#include <vector>

#include "common/result.h"
#include "event_loop/file_descriptor.h"
#include "fuse/nodes/node_table.h"

namespace hlfs {

// Sends no request to the file system, and allocates no memory. Returns 0 if `path` cannot be resolved.
dev_t get_device(const char* path);

// Fails if `path` is the root of an hlfs mount. Sends no request for that root.
Status check_not_mounted(const std::string& path);

// Resolves `names` below `mount_point`, if `device` is mounted there. Blocks until the mount has answered the lookups.
bool resolve_directory(const std::string& mount_point, dev_t device, const std::vector<std::string>& names);

// Returns the node that `path` resolves to from the descriptor `directory`, or 0 if that is not on `device`. Sends no
// request for a link of /proc.
NodeId find_node_id(dev_t device, int directory, const char* path);

// Returns the root of a bind mount of `mount_point` that is attached nowhere. The result is invalid without
// CAP_SYS_ADMIN for root, without user namespaces for others, or if `device` is not mounted there.
FileDescriptor clone_mount(const std::string& mount_point, dev_t device);

// Opens a node of `device`, which is mounted on `mount_point`, with O_PATH and without taking the lock of any
// directory. The descriptor is invalid if the kernel has no such inode. Returns nothing after any other failure, as
// without CAP_DAC_READ_SEARCH.
std::optional<FileDescriptor> open_node(const std::string& mount_point, dev_t device, NodeId node_id);
// The same through a descriptor of a thread that the mount may trace. The result is invalid if it has none.
FileDescriptor reopen_node(dev_t device, NodeId node_id, uint32_t thread_id);
// The same through a descriptor of any such process.
FileDescriptor reopen_node(dev_t device, NodeId node_id);

// Resolves the directories of the absolute `path` from `root`, with only the kernel's cached entries, and returns the
// first one on `device`, or 0. Sends no request. `depth_hint` is its depth in the previous path, which is tried first.
NodeId find_first_node_id(dev_t device, const std::string& root, const std::string& path,
                          std::atomic<size_t>& depth_hint);

}  // namespace hlfs
