#pragma once

#include <filesystem>
#include <future>
#include <utility>

#include "daemon/map_witness.h"

namespace hlfs {

// Stores each server's MapIdentity as three decimal lines in the file `directory`/CLUSTER_ID-SERVER_ID.witness,
// and its last map likewise in CLUSTER_ID-NAME_HASH.last-map.
class WitnessFile final : public MapWitness {
 public:
  WitnessFile(std::filesystem::path directory, uint64_t cluster_id)
      : directory_(std::move(directory)), cluster_id_(cluster_id) {}

  Result<MapIdentity> read_version(ServerId server) override;
  Status write_version(ServerId server, const MapIdentity& map) override;
  Result<MapIdentity> read_last_map(std::string_view server_name) override;
  bool start_last_map_write(std::string_view server_name, const MapIdentity& map) override;

 private:
  std::filesystem::path get_path(ServerId server) const;
  std::filesystem::path get_last_map_path(std::string_view server_name) const;

  std::filesystem::path directory_;
  uint64_t cluster_id_;
  bool has_logged_write_error_ = false;  // Belongs to last_map_write_.
  std::future<void> last_map_write_;
};

}  // namespace hlfs
