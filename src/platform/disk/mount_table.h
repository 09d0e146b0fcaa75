#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <set>

#include "common/result.h"

namespace hlfs {

struct DirectoryLocation {
  std::filesystem::path path;  // Absolute and without symlinks.
  uint32_t depth = 0;          // The number of names below the root of its file system, also through a bind mount.
  // `path`, and if that is a bind mount of another directory, the paths of that directory.
  std::set<std::filesystem::path> aliases;
};

// `directory` need not exist. Fails if /etc/fstab lists a file system for it that is not mounted. Returns nullopt if
// the process cannot see the directory's mount point, as after chroot().
Result<std::optional<DirectoryLocation>> locate_directory(const std::filesystem::path& directory);

}  // namespace hlfs
