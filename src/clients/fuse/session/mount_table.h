#pragma once

#include <sys/types.h>

#include <istream>
#include <string>
#include <vector>

namespace hlfs {

// Parses `table`, which has the format of /proc/PID/mountinfo. Returns, for each mount on a file of `device`, the names
// from the root of that file system to the file.
std::vector<std::vector<std::string>> find_mount_points(std::istream& table, dev_t device);

}  // namespace hlfs
