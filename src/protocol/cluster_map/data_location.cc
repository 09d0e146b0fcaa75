#include "cluster_map/data_location.h"

#include <algorithm>
#include <vector>

#include "cluster_map/map_queries.h"

namespace hlfs {
namespace {

// Returns the number of names in the path of the mount point.
int64_t get_mount_point_depth(const proto::DataLocation& location) {
  return std::ranges::count(location.path(), '/') - static_cast<int64_t>(location.depth());
}

// A missing disk leaves the source of a bind mount as it was, so another source is the operator's choice.
bool has_new_bind_source(const proto::DataLocation& recorded, const proto::DataLocation& location) {
  const auto is_recorded = [&](const std::string& alias) { return std::ranges::count(recorded.aliases(), alias) > 0; };
  // Both lists contain the path itself.
  return location.aliases_size() > 1 && std::ranges::count_if(location.aliases(), is_recorded) == 1;
}

}  // namespace

Status check_member_location(uint32_t id, const proto::DataLocation& location, const proto::ClusterMap& stored_map,
                             const proto::ClusterMap& next_map) {
  const auto is_mounted_in = [&](const proto::ClusterMap& map) {
    const proto::ServerRecord* server = find_server(map, id);
    return server != nullptr && server->location().path() == location.path() &&
           server->location().depth() < location.depth() && !has_new_bind_source(server->location(), location);
  };
  if (!is_mounted_in(next_map) || is_mounted_in(stored_map)) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the disk of server {} is not mounted: {} was at depth {} of its file system, and is now at depth "
                    "{}. Mount the disk or its replacement, or choose another data directory",
                    id, location.path(), find_server(next_map, id)->location().depth(), location.depth());
}

bool is_mount_point_unrecorded(uint32_t id, const proto::DataLocation& location, const proto::ClusterMap& map) {
  const proto::ServerRecord* server = find_server(map, id);
  return server != nullptr && !is_removed(*server) && server->location().path() == location.path() &&
         server->location().depth() > location.depth();
}

Status check_added_locations(const proto::ClusterMap& map, const proto::ServerList& added) {
  std::vector<const proto::ServerRecord*> servers;
  for (const proto::ServerRecord& server : added.servers()) {
    const bool is_new = find_server_by_address(map, server.address()) == nullptr;
    if (is_new && server.has_location()) servers.push_back(&server);
  }
  const size_t new_count = servers.size();
  for (const proto::ServerRecord& server : map.servers()) {
    if (is_usable(server) && server.has_location()) servers.push_back(&server);
  }
  for (size_t index = 0; index < new_count; ++index) {
    const proto::DataLocation& location = servers[index]->location();
    const auto has_further_mount_point = [&](const proto::ServerRecord* other) {
      return other->location().depth() < location.depth() &&
             get_mount_point_depth(other->location()) > get_mount_point_depth(location);
    };
    // The members decide, because all new servers can have the same fault.
    const auto first = servers.size() > new_count ? servers.begin() + new_count : servers.begin();
    if (2 * std::count_if(first, servers.end(), has_further_mount_point) < servers.end() - first) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "the disk of {} is not mounted: unlike the other servers' data directories, {} is not on a file "
                      "system of its own. Mount it and restart that server, or pass --allow-unmounted",
                      servers[index]->address(), location.path());
  }
  return {};
}

}  // namespace hlfs
