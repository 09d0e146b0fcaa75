#include "storage/blob_disk.h"

#include <algorithm>
#include <array>

#include "storage/foreign_files.h"

namespace hlfs {
namespace {

constexpr const char* kProbePath = "probe";
constexpr auto kInvalid = ErrorCode::kInvalidArgument;

Result<proto::ServerIdentity> read_identity(FileSystem& files) {
  HLFS_TRY_ASSIGN(const std::string bytes, read_state_file(files, kIdentityPath));
  proto::ServerIdentity identity;
  if (!identity.ParseFromString(bytes)) return make_error(ErrorCode::kCorruption, "{} is malformed", kIdentityPath);
  return identity;
}

Status check_identity(const proto::ServerIdentity& identity, const DiskOwner& owner) {
  if (identity.format_version() > kDiskFormatVersion) {
    return make_error(ErrorCode::kUnknownVersion, "it has format version {}; this program reads up to {}",
                      identity.format_version(), kDiskFormatVersion);
  }
  if (identity.cluster_id() != owner.cluster_id) {
    return make_error(kInvalid, "it belongs to another cluster ({:016x})", identity.cluster_id());
  }
  if (owner.server_id && identity.creation_id() != 0 && identity.creation_id() != owner.creation_id) {
    return make_error(kInvalid, "it belongs to another cluster (creation id {:016x})", identity.creation_id());
  }
  if (owner.server_id && identity.server_id() != *owner.server_id) {
    return make_error(kInvalid, "it belongs to server {}", identity.server_id());
  }
  return {};
}

Status write_probe_file(FileSystem& files) {
  Result<std::unique_ptr<File>> file = files.open_file(kProbePath, OpenMode::kWriteLog);
  if (has_error(file, ErrorCode::kNotFound)) file = files.open_file(kProbePath, OpenMode::kCreateOrTruncate);
  if (!file) return Failure(file.error());
  HLFS_TRY((*file)->write(0, std::array{std::string_view(kProbePath)}));
  return (*file)->sync();
}

}  // namespace

Result<OpenedBlobDirectory> open_blob_directory(FileSystem& files, const proto::BlobDiskRecord& record,
                                                const DiskOwner& owner) {
  OpenedBlobDirectory opened;
  HLFS_TRY_ASSIGN(opened.depth, files.find_root_depth());
  if (record.has_depth() && opened.depth > record.depth()) {
    return make_error(kInvalid, "its disk is not mounted: the directory is now on the enclosing file system");
  }
  HLFS_TRY_ASSIGN(opened.device_id, files.open_root());
  HLFS_TRY_ASSIGN(const std::vector<std::string> names, files.list_directory("."));
  const auto has_name = [&names](const std::string& name) { return std::ranges::binary_search(names, name); };
  if (has_name("log")) return make_error(kInvalid, "it contains 'log', so it is the data directory of a server");
  if (has_name(kIdentityPath)) {
    HLFS_TRY_ASSIGN(opened.identity, read_identity(files));
    HLFS_TRY(check_identity(*opened.identity, owner));
  } else if (has_name("replicas")) {
    return make_error(kInvalid, "it contains 'replicas' but no '{}', so its owner is unknown", kIdentityPath);
  } else {
    HLFS_TRY(reject_foreign_file(files, kProbePath));
  }
  return opened;
}

Result<DiskSpace> probe_blob_directory(FileSystem& files, uint64_t disk_id, uint64_t creation_id) {
  HLFS_TRY(files.open_root());
  if (disk_id != 0) {
    HLFS_TRY_ASSIGN(proto::ServerIdentity identity, read_identity(files));
    if (identity.disk_id() != disk_id) return make_error(kInvalid, "its file '{}' was replaced", kIdentityPath);
    if (identity.creation_id() == 0 && creation_id != 0) {
      identity.set_creation_id(creation_id);
      const Status status = write_state_file(files, kIdentityPath, identity.SerializeAsString());
      if (!has_error(status, ErrorCode::kNoSpace)) HLFS_TRY(status);
    }
  }
  // A full disk still serves reads and removals.
  if (const Status status = write_probe_file(files); !has_error(status, ErrorCode::kNoSpace)) HLFS_TRY(status);
  const DiskSpace space = files.get_space();
  if (space.capacity_bytes == 0) return make_error(ErrorCode::kIoError, "its file system reports no capacity");
  return space;
}

}  // namespace hlfs
