#pragma once

#include <optional>
#include <string>

#include "client/types.h"
#include "common/result.h"
#include "fuse/session/file_system_options.h"
#include "runtime/runtime.h"

namespace hlfs {

struct MountOptions {
  std::string config_path;  // Empty: $HLFS_CONFIG.
  std::string mount_point;
  std::optional<std::string> snapshot_name;
  std::string kernel_options;  // Comma-separated, as for mount.fuse3.
  bool disables_busy_polling = false;
  Duration connect_timeout = ClientOptions{}.connect_timeout;
  FileSystemOptions file_system;
};

// Connects, mounts, calls `on_mounted` once the mount is usable, and serves requests until the file system is unmounted
// or the process receives SIGTERM, SIGINT or SIGHUP, which unmount it. Returns once all buffered writes are flushed, or
// with their error.
Status run_mount(const MountOptions& options, const Callback& on_mounted);

}  // namespace hlfs
