// Lets a process send and receive the changes of a cluster map instead of all its records.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "common/result.h"
#include "proto/cluster_map.pb.h"

namespace hlfs {

// Describes one map: for each server, shard and table, the first version in which this process saw its content.
class MapChangeIndex {
 public:
  // `map` is the described one. Returns the map that `update` makes of it, and describes that one instead. Fails with
  // kConflict if the changes do not yield the sender's map; the index is then invalid.
  Result<proto::ClusterMap> apply_update(const proto::ClusterMap& map, proto::MapUpdate update);
  // `map` is the described one. Returns the update for a receiver with at least `base_version`, which may be 0.
  proto::MapUpdate make_update(const proto::ClusterMap& map, uint64_t base_version) const;

 private:
  struct RecordState {
    uint64_t hash = 0;
    uint64_t version = 0;
  };

  uint64_t compute_checksum() const;

  proto::ClusterMap other_fields_;                  // The map without its records.
  std::array<std::vector<RecordState>, 3> states_;  // Of the servers, the shards and the tables.
};

}  // namespace hlfs
