// Each function reports no free space if the file system does not answer.
#pragma once

#include <sys/statvfs.h>

#include <filesystem>

#include "storage/file_system.h"

namespace hlfs {

inline DiskSpace convert_disk_space(const struct statvfs& usage) {
  return {usage.f_blocks * usage.f_frsize, usage.f_bavail * usage.f_frsize, usage.f_files, usage.f_favail};
}

inline DiskSpace read_disk_space(int descriptor) {
  struct statvfs usage{};
  fstatvfs(descriptor, &usage);
  return convert_disk_space(usage);
}

inline DiskSpace read_disk_space(const std::filesystem::path& path) {
  struct statvfs usage{};
  statvfs(path.c_str(), &usage);
  return convert_disk_space(usage);
}

}  // namespace hlfs
