#pragma once

#include <string_view>

#include "common/ids.h"
#include "common/result.h"
#include "routing/map_identity.h"

namespace hlfs {

// A lower bound of a server's stored map version, kept outside its data directory. Nothing else distinguishes a disk
// from the time of one server from the disk of a cluster that still has one server. The calls may block; a server
// writes only when it stops being the only one, and when it has been removed.
class MapWitness {
 public:
  virtual ~MapWitness() = default;

  // Returns version 0 if none was written.
  virtual Result<MapIdentity> read_version(ServerId server) = 0;
  // Atomic and durable.
  virtual Status write_version(ServerId server, const MapIdentity& map) = 0;

  // The storage of LastMapRecord. Returns version 0 if nothing was written.
  virtual Result<MapIdentity> read_last_map(std::string_view server_name) = 0;
  // Does not block. Returns false, without effect, while an earlier write is in progress.
  virtual bool start_last_map_write(std::string_view server_name, const MapIdentity& map) = 0;
};

// Returns the version that `witnessed` requires of `map`. It is 0 if they belong to different clusters.
inline uint64_t get_minimum_version(const MapIdentity& witnessed, const proto::ClusterMap& map) {
  // Version 1 may be that of a new cluster with the same keys.
  return map.version() != 1 && may_be_same_cluster(witnessed, get_map_identity(map)) ? witnessed.version : 0;
}

}  // namespace hlfs
