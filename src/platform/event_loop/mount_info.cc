#include "event_loop/mount_info.h"

#include <fstream>
#include <sstream>

namespace hlfs {
namespace {

// The kernel writes spaces, tabs, newlines and backslashes as a backslash and three octal digits. A carriage return is
// not escaped, so only a space ends a path.
std::string read_escaped_path(std::istream& fields) {
  std::string field;
  std::getline(fields, field, ' ');
  std::string path;
  for (size_t index = 0; index < field.size(); ++index) {
    if (field[index] == '\\') {
      path.push_back(static_cast<char>(std::stoi(field.substr(index + 1, 3), nullptr, 8)));
      index += 3;
    } else {
      path.push_back(field[index]);
    }
  }
  return path;
}

}  // namespace

MountsById parse_mount_info(std::istream& table) {
  MountsById mounts;
  for (std::string line; std::getline(table, line);) {
    std::istringstream fields(line);
    uint64_t id = 0;
    MountInfo mount;
    (fields >> id >> mount.parent_id >> mount.device).ignore();
    mount.root = read_escaped_path(fields);
    mount.mount_point = read_escaped_path(fields);
    if (!fields) continue;
    std::string field;
    while (fields && field != "-") fields >> field;
    fields >> mount.type;
    mounts[id] = std::move(mount);
  }
  return mounts;
}

MountsById read_mount_info() {
  std::ifstream table("/proc/self/mountinfo");
  return parse_mount_info(table);
}

}  // namespace hlfs
