#pragma once

#include <filesystem>
#include <future>
#include <utility>

#include "identity/witness.h"

namespace hlfs {

// Stores each record as a text file of decimal lines. docs/internals/disk-format.md has the names.
class WitnessDirectory final : public Witness {
 public:
  WitnessDirectory(std::filesystem::path directory, uint64_t cluster_id)
      : directory_(std::move(directory)), cluster_id_(cluster_id) {}

  Result<MapIdentity> read_version(ServerId server) override;
  Status write_version(ServerId server, const MapIdentity& map) override;
  Result<std::optional<LogProgress>> read_upgrade(ServerId server) override;
  Status write_upgrade(ServerId server, const LogProgress& progress) override;
  Result<MapIdentity> read_last_map(const Address& listen_address) override;
  Result<std::optional<LogProgress>> read_progress(uint64_t creation_id, ServerId server) override;
  Result<ReplacedLog> read_replaced_log(uint64_t creation_id, ServerId server) override;
  Result<std::set<uint64_t>> read_abandoned_histories(uint64_t creation_id, ServerId server) override;
  void start_update(const WitnessUpdate& update) override;
  std::optional<bool> is_writable() const override { return is_writable_; }

 private:
  std::filesystem::path get_version_path(ServerId server) const;
  std::filesystem::path get_last_map_path(const Address& listen_address) const;
  std::filesystem::path get_progress_path(uint64_t creation_id, ServerId server) const;
  std::filesystem::path get_replaced_log_path(uint64_t creation_id, ServerId server) const;
  std::filesystem::path get_abandoned_histories_path(uint64_t creation_id, ServerId server) const;
  Status write_update(const WitnessUpdate& update) const;

  const std::filesystem::path directory_;
  const uint64_t cluster_id_;
  WitnessUpdate last_update_;  // Empty after a failure.
  std::optional<bool> is_writable_;
  std::future<Status> running_write_;
};

}  // namespace hlfs
