#include "fuse/caller/file_mappings.h"

#include <fmt/format.h>
#include <sys/sysmacros.h>

#include <fstream>
#include <sstream>
#include <string>

namespace hlfs {

std::vector<FileMapping> read_writable_mappings(uint32_t thread_id, dev_t device) {
  const std::string device_field = fmt::format("{:02x}:{:02x}", major(device), minor(device));
  std::vector<FileMapping> mappings;
  std::ifstream table(fmt::format("/proc/{}/maps", thread_id));
  // A line is "BEGIN-END rwxs OFFSET MAJOR:MINOR INODE PATH".
  for (std::string line; std::getline(table, line);) {
    if (line.find(device_field) == std::string::npos) continue;
    std::istringstream fields(line);
    uint64_t begin_address = 0;
    uint64_t end_address = 0;
    char separator = 0;
    std::string permissions;
    std::string mapped_device;
    FileMapping mapping;
    fields >> std::hex >> begin_address >> separator >> end_address >> permissions >> mapping.begin >> mapped_device >>
        std::dec >> mapping.inode_number;
    if (!fields || mapped_device != device_field || permissions[1] != 'w' || !permissions.ends_with('s')) continue;
    mapping.end = mapping.begin + (end_address - begin_address);
    mappings.push_back(mapping);
  }
  return mappings;
}

}  // namespace hlfs
