// Distinguishes the clusters that were created with the same keys. See docs/internals/replication.md#cluster-identity.
#pragma once

#include <cstdint>

#include "proto/cluster_map.pb.h"
#include "proto/management.pb.h"

namespace hlfs {

// The fields of the same names in proto::ClusterMap.
struct MapIdentity {
  uint64_t version = 0;
  uint64_t creation_id = 0;
  uint64_t creation_version = 0;
};

inline MapIdentity get_map_identity(const proto::ClusterMap& map) {
  return {map.version(), map.creation_id(), map.creation_version()};
}

inline MapIdentity get_map_identity(const proto::ServerStatus& status) {
  return {status.map_version(), status.creation_id(), status.creation_version()};
}

// The versions of two maps are comparable only if this is true.
inline bool may_be_same_cluster(const MapIdentity& first, const MapIdentity& second) {
  if ((first.creation_id == 0) == (second.creation_id == 0)) return first.creation_id == second.creation_id;
  return first.creation_id == 0 ? first.version < second.creation_version : second.version < first.creation_version;
}

}  // namespace hlfs
