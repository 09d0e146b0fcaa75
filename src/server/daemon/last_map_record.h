// Remembers the last stored map outside the data directory, so that it outlives a restored or replaced disk.
#pragma once

#include <string>

#include "daemon/map_witness.h"

namespace hlfs {

// The record lags behind the stored map, and may be missing. So it proves that a disk is old, never that it is current.
class LastMapRecord {
 public:
  // `server_name` distinguishes the servers that share `witness`, also while they have no id.
  LastMapRecord(MapWitness& witness, std::string server_name);

  // Whether the server has stored a later map than `stored_map`, or one of another cluster.
  bool supersedes(const proto::ClusterMap& stored_map) const;
  // Fails if an empty server must not take `id` from `map`, because it was last in another cluster.
  Status check_adoption(ServerId id, const proto::ClusterMap& map);
  // Makes `stored_map` the recorded one. A later call starts the write if an earlier write is still in progress.
  void record_map(const proto::ClusterMap& stored_map);

 private:
  MapWitness& witness_;
  std::string server_name_;
  MapIdentity map_;
  bool needs_write_ = false;
  bool has_logged_refusal_ = false;
};

}  // namespace hlfs
