// The format of /proc/PID/mountinfo.
#pragma once

#include <cstdint>
#include <istream>
#include <map>
#include <string>

namespace hlfs {

struct MountInfo {
  uint64_t parent_id = 0;
  std::string device;  // MAJOR:MINOR.
  std::string root;    // The mounted path within its file system.
  std::string mount_point;
  std::string type;

  bool is_hlfs() const { return type == "fuse.hlfs"; }
};

// By the id that statx() reports as stx_mnt_id.
using MountsById = std::map<uint64_t, MountInfo>;

MountsById parse_mount_info(std::istream& table);
// The mounts of this process. The result is empty without /proc.
MountsById read_mount_info();

}  // namespace hlfs
