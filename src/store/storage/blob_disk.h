// One blob directory of a server: its identity, and whether it may be used. See journal/several-disks.md.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "common/ids.h"
#include "proto/disks.pb.h"
#include "storage/disk.h"

namespace hlfs {

inline constexpr uint32_t kDiskFormatVersion = 4;
inline constexpr const char* kIdentityPath = "identity";

struct DiskOwner {
  uint64_t cluster_id = 0;
  std::optional<ServerId> server_id;  // Absent until the server has joined.
  uint64_t creation_id = 0;           // 0 until the server has received it.
};

struct BlobDisk {
  Disk* disk = nullptr;
  proto::BlobDiskRecord record;
  // Why the disk is unavailable. It then receives no job but those that test it.
  std::optional<Error> failure = Error{ErrorCode::kBusy, "the directory is not open yet"};
  // Increases whenever the disk becomes available. It may have any content then.
  uint64_t open_count = 0;
  uint64_t served_request_count = 0;  // The calls of DiskSet::probe_blob_disks() before its last periodic probe began.
  uint64_t disk_id = 0;               // Not 0 while the disk is available or is being opened.
  std::optional<uint32_t> owner_server_id;  // See DiskStatus.
  uint64_t device_id = 0;
  uint64_t device_capacity_bytes = 0;  // As of the opening, because some file systems report a varying one.
  DiskSpace space;                     // As of the last probe; zero while the disk is unavailable.
};

struct OpenedBlobDirectory {
  std::optional<uint32_t> depth;
  uint64_t device_id = 0;
  std::optional<proto::ServerIdentity> identity;  // Absent if no server has used the directory.
};

// The following functions block, so only jobs call them.

// Opens the root of `files`, and changes no file. Fails if it is deeper in its file system than `record` says, which
// means that its disk is not mounted, or if it has files that are not known to be blobs of `owner`.
Result<OpenedBlobDirectory> open_blob_directory(FileSystem& files, const proto::BlobDiskRecord& record,
                                                const DiskOwner& owner);
// Fails unless the directory is still at its path, has `disk_id` (if that is not 0) and completes a durable write.
// Adds `creation_id` to its identity.
Result<DiskSpace> probe_blob_directory(FileSystem& files, uint64_t disk_id, uint64_t creation_id);

}  // namespace hlfs
