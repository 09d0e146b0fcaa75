// Recognizes a server whose disk is not mounted. Its data directory is then a part of the file system below the mount
// point, and so further from the root of its file system. See journal/operator-input.md.
#pragma once

#include <cstdint>

#include "common/result.h"
#include "proto/management.pb.h"

namespace hlfs {

// Fails if `next_map` records the path of `location` for server `id` at a smaller depth. The exception is a directory
// whose own `stored_map` has that record: it has been copied from that disk.
Status check_member_location(uint32_t id, const proto::DataLocation& location, const proto::ClusterMap& stored_map,
                             const proto::ClusterMap& next_map);

// Whether `map` records the path of `location` for member `id` at a greater depth, so a disk has been mounted since.
bool is_mount_point_unrecorded(uint32_t id, const proto::DataLocation& location, const proto::ClusterMap& map);

// Fails if a server of `added` that is no member yet lacks a mount point that at least half of the servers have.
Status check_added_locations(const proto::ClusterMap& map, const proto::ServerList& added);

}  // namespace hlfs
