#pragma once

#include <filesystem>
#include <utility>

#include "daemon/map_witness.h"

namespace hlfs {

// Stores each server's MapIdentity as three decimal lines in the file `directory`/CLUSTER_ID-SERVER_ID.witness.
class WitnessFile final : public MapWitness {
 public:
  WitnessFile(std::filesystem::path directory, uint64_t cluster_id)
      : directory_(std::move(directory)), cluster_id_(cluster_id) {}

  Result<MapIdentity> read_version(ServerId server) override;
  Status write_version(ServerId server, const MapIdentity& map) override;

 private:
  std::filesystem::path get_path(ServerId server) const;

  std::filesystem::path directory_;
  uint64_t cluster_id_;
};

}  // namespace hlfs
