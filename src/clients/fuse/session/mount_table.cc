#include "fuse/session/mount_table.h"

#include <fmt/format.h>
#include <sys/sysmacros.h>

#include <boost/algorithm/string.hpp>

#include "event_loop/mount_info.h"

namespace hlfs {

std::vector<std::vector<std::string>> find_mount_points(std::istream& table, dev_t device) {
  const MountsById rows = parse_mount_info(table);
  const std::string device_name = fmt::format("{}:{}", major(device), minor(device));
  std::vector<std::vector<std::string>> mount_points;
  for (const auto& [id, row] : rows) {
    const auto parent = rows.find(row.parent_id);
    if (parent == rows.end() || parent->second.device != device_name) continue;
    if (!row.mount_point.starts_with(parent->second.mount_point)) continue;  // Renamed between the two rows.
    std::vector<std::string>& names = mount_points.emplace_back();
    boost::split(names, parent->second.root + "/" + row.mount_point.substr(parent->second.mount_point.size()),
                 boost::is_any_of("/"));
    std::erase(names, "");
  }
  return mount_points;
}

}  // namespace hlfs
