#include "daemon/data_directory.h"

#include <spdlog/spdlog.h>

#include "common/event_counter.h"
#include "replication/replica_context.h"

namespace hlfs {
namespace {

constexpr uint32_t kOldestFormatVersion = 1;
constexpr const char* kMapPath = "cluster_map";

// Returns nullopt if the file is missing or corrupt: the peers have the same information.
template <class Content>
Task<Result<std::optional<Content>>> read_message(Disk& disk, const char* path) {
  const Result<std::string> bytes = co_await disk.read_state_file(path);
  if (has_error(bytes, ErrorCode::kNotFound)) co_return std::nullopt;
  if (!bytes && bytes.error().code != ErrorCode::kCorruption) co_return Failure(bytes.error());
  Content content;
  if (bytes && content.ParseFromString(*bytes)) co_return content;
  count_event<"server.corrupt_state_file_ignored">();
  spdlog::warn("the state file '{}' is corrupt and will be restored from a peer", path);
  co_return std::nullopt;
}

Status check_identity(const proto::ServerIdentity& identity, const ServerOptions& options) {
  if (identity.format_version() < kOldestFormatVersion || identity.format_version() > kDiskFormatVersion) {
    return make_error(ErrorCode::kUnknownVersion,
                      "the data directory has format version {}; this program reads {} to {}",
                      identity.format_version(), kOldestFormatVersion, kDiskFormatVersion);
  }
  if (identity.disk_id() != 0) return make_error(ErrorCode::kInvalidArgument, "the data directory is a blob directory");
  if (identity.cluster_id() != options.cluster_id) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the data directory belongs to another cluster ({:016x}) than the credentials ({:016x})",
                      identity.cluster_id(), options.cluster_id);
  }
  if (options.expected_id && *options.expected_id != identity.server_id()) {
    return make_error(ErrorCode::kInvalidArgument, "the data directory belongs to server {}, not to server {}",
                      identity.server_id(), *options.expected_id);
  }
  if (!identity.address().empty() && !options.advertised_address.empty() &&
      identity.address() != options.advertised_address) {
    return make_error(ErrorCode::kInvalidArgument, "the data directory belongs to server {} at {}, not to {}",
                      identity.server_id(), identity.address(), options.advertised_address);
  }
  return {};
}

}  // namespace

Task<Result<std::optional<ServerId>>> read_identity(Disk& disk, const ServerOptions& options) {
  HLFS_CO_TRY_ASSIGN(auto identity, co_await read_message<proto::ServerIdentity>(disk, kIdentityPath));
  if (!identity) co_return std::nullopt;
  HLFS_CO_TRY(check_identity(*identity, options));
  // Each version only adds rows and fields. An older program would misread them, so the version is raised first.
  if (identity->format_version() < kDiskFormatVersion) {
    spdlog::info("upgrading the data directory from format version {} to {}", identity->format_version(),
                 kDiskFormatVersion);
    identity->set_format_version(kDiskFormatVersion);
    HLFS_CO_TRY(co_await disk.write_state_file(kIdentityPath, identity->SerializeAsString()));
  }
  co_return ServerId{identity->server_id()};
}

Task<Status> write_identity(Disk& disk, const ServerOptions& options, ServerId id, uint64_t creation_id) {
  proto::ServerIdentity identity;
  identity.set_format_version(kDiskFormatVersion);
  identity.set_cluster_id(options.cluster_id);
  identity.set_server_id(id);
  identity.set_creation_id(creation_id);
  identity.set_address(options.advertised_address);
  return disk.write_state_file(kIdentityPath, identity.SerializeAsString());
}

Task<Result<uint64_t>> read_creation_id(Disk& disk) {
  HLFS_CO_TRY_ASSIGN(const auto identity, co_await read_message<proto::ServerIdentity>(disk, kIdentityPath));
  HLFS_CO_TRY_ASSIGN(const proto::ClusterMap map, co_await read_stored_map(disk));
  const uint64_t creation_id = identity && identity->creation_id() != 0 ? identity->creation_id() : map.creation_id();
  if (map.creation_id() != 0 && map.creation_id() != creation_id) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "the file '{}' belongs to another cluster ({:016x}) than '{}' ({:016x})", kMapPath,
                         map.creation_id(), kIdentityPath, creation_id);
  }
  if (identity || creation_id != 0) co_return creation_id;
  const Result<std::vector<std::string>> replica_names = co_await disk.list_directory(kReplicasDirectory);
  if (!has_error(replica_names, ErrorCode::kNotFound)) HLFS_CO_TRY(replica_names);
  if (!replica_names || replica_names->empty()) co_return creation_id;
  co_return make_error(ErrorCode::kInvalidArgument,
                       "the data directory contains '{}' but no intact '{}', so its cluster is unknown. Restore that "
                       "file, or start the server with an empty data directory",
                       kReplicasDirectory, kIdentityPath);
}

Task<Status> write_creation_id(Disk& disk, uint64_t creation_id) {
  HLFS_CO_TRY_ASSIGN(auto identity, co_await read_message<proto::ServerIdentity>(disk, kIdentityPath));
  if (!identity || identity->creation_id() == creation_id) co_return Status();
  identity->set_creation_id(creation_id);
  co_return co_await disk.write_state_file(kIdentityPath, identity->SerializeAsString());
}

Task<Result<proto::ClusterMap>> read_stored_map(Disk& disk) {
  HLFS_CO_TRY_ASSIGN(const auto map, co_await read_message<proto::ClusterMap>(disk, kMapPath));
  co_return map.value_or(proto::ClusterMap());
}

Task<Status> write_stored_map(Disk& disk, const proto::ClusterMap& map) {
  return disk.write_state_file(kMapPath, map.SerializeAsString());
}

}  // namespace hlfs
