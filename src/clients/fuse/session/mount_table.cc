#include "fuse/session/mount_table.h"

#include <fmt/format.h>
#include <sys/sysmacros.h>

#include <map>
#include <sstream>

namespace hlfs {
namespace {

struct MountRow {
  int parent_id = 0;
  std::string device;
  std::string root;  // Within the file system.
  std::string mount_point;
};

// The kernel writes white space and backslashes as a backslash and three octal digits.
std::vector<std::string> split_escaped_path(const std::string& path) {
  std::vector<std::string> names(1);
  for (size_t index = 0; index < path.size(); ++index) {
    if (path[index] == '/') {
      names.emplace_back();
    } else if (path[index] == '\\') {
      names.back().push_back(static_cast<char>(std::stoi(path.substr(index + 1, 3), nullptr, 8)));
      index += 3;
    } else {
      names.back().push_back(path[index]);
    }
  }
  std::erase(names, "");
  return names;
}

}  // namespace

std::vector<std::vector<std::string>> find_mount_points(std::istream& table, dev_t device) {
  std::map<int, MountRow> rows;
  for (std::string line; std::getline(table, line);) {
    std::istringstream fields(line);
    int id = 0;
    MountRow row;
    (fields >> id >> row.parent_id >> row.device).ignore();
    // A carriage return is not escaped, so only a space ends a path.
    if (std::getline(fields, row.root, ' ') && std::getline(fields, row.mount_point, ' ')) rows[id] = std::move(row);
  }
  const std::string device_name = fmt::format("{}:{}", major(device), minor(device));
  std::vector<std::vector<std::string>> mount_points;
  for (const auto& [id, row] : rows) {
    const auto parent = rows.find(row.parent_id);
    if (parent == rows.end() || parent->second.device != device_name) continue;
    if (!row.mount_point.starts_with(parent->second.mount_point)) continue;  // Renamed between the two rows.
    mount_points.push_back(
        split_escaped_path(parent->second.root + "/" + row.mount_point.substr(parent->second.mount_point.size())));
  }
  return mount_points;
}

}  // namespace hlfs
