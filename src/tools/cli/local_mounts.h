// Decides whether a local path leads onto an hlfs mount.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "common/result.h"
#include "event_loop/mount_info.h"

namespace hlfs {

// A negative answer means that the path certainly reaches no hlfs mount. Every doubt is an error with the code
// kInvalidArgument. Not thread-safe.
class LocalMounts {
 public:
  // Returns the shortest prefix of `local_path` that is on a mount. That is "." for a relative path in a working
  // directory on one.
  Result<std::optional<std::string>> find_mounted_prefix(const std::string& local_path);
  // The empty path is the working directory, and needs no permission. A missing file is on no mount.
  Result<bool> is_on_mount(const std::string& local_path);
  std::optional<MountInfo> find_hlfs_mount(uint64_t mount_id);
  // Returns the longest mount point, of any file system, that is a prefix of the absolute and normal `local_path`.
  std::string find_mount_point(const std::string& local_path) const;

 private:
  const MountInfo* find_mount(uint64_t mount_id);

  MountsById mounts_ = read_mount_info();
};

}  // namespace hlfs
