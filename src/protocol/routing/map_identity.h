// Distinguishes the clusters with the same keys, and the histories of one cluster. See docs/internals/history.md.
#pragma once

#include <algorithm>
#include <cstdint>

#include "proto/cluster_map.pb.h"
#include "proto/management.pb.h"

namespace hlfs {

struct MapIdentity {
  uint64_t version = 0;
  uint64_t history_id = 0;
  uint64_t creation_version = 0;  // The cluster's first version with a history id.

  bool operator==(const MapIdentity&) const = default;
};

// Returns 0 for version 1, and for a map of disk format 1.
inline uint64_t get_history_id(const proto::ClusterMap& map) {
  return map.history_id() != 0 ? map.history_id() : map.creation_id();
}

inline MapIdentity get_map_identity(const proto::ClusterMap& map) {
  return {map.version(), get_history_id(map), map.creation_version()};
}

inline MapIdentity get_map_identity(const proto::ServerStatus& status) {
  return {status.map_version(), status.history_id(), status.creation_version()};
}

// The versions of two maps are comparable only if this is true.
inline bool may_be_same_history(const MapIdentity& first, const MapIdentity& second) {
  if ((first.history_id == 0) == (second.history_id == 0)) return first.history_id == second.history_id;
  return first.history_id == 0 ? first.version < second.creation_version : second.version < first.creation_version;
}

// Whether a restore has replaced `history_id` by the history of `holder`, a ClusterMap or a ServerStatus.
template <class Holder>
bool has_abandoned(const Holder& holder, uint64_t history_id) {
  return std::ranges::count(holder.abandoned_history_ids(), history_id) > 0;
}

}  // namespace hlfs
