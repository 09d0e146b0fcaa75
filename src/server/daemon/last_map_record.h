// Remembers the last stored map outside the data directory, so that it outlives a restored or replaced disk.
#pragma once

#include <string>
#include <vector>

#include "daemon/map_witness.h"

namespace hlfs {

// The record lags behind the stored map, and may be missing. So it proves that a disk is old, never that it is current.
class LastMapRecord {
 public:
  // `listen_address` distinguishes the servers that share `witness` while they have no id.
  LastMapRecord(MapWitness& witness, const std::string& listen_address);

  // Adds the copy of the record that is stored under `id`, which a data directory finds at any listen address.
  void set_server_id(ServerId id, const proto::ClusterMap& stored_map);
  // Whether the server has stored a later map than `stored_map`, or one of another cluster.
  bool supersedes(const proto::ClusterMap& stored_map) const;
  // Fails if an empty server must not take `id` from `map`, because it was last in another cluster.
  Status check_adoption(ServerId id, const proto::ClusterMap& map);
  // Makes `stored_map` the recorded one. Each call starts the write of at most one outdated copy.
  void record_map(const proto::ClusterMap& stored_map);

 private:
  MapWitness& witness_;
  std::vector<std::string> server_names_;  // One for each copy.
  MapIdentity map_;
  size_t started_write_count_ = 0;
  size_t outdated_copy_count_ = 0;
  bool has_logged_refusal_ = false;
};

}  // namespace hlfs
