// How a program learns which file system a mount shows.
#pragma once

#include <string>

#include "client/client.h"
#include "routing/router.h"

namespace hlfs {

// A mount answers getxattr() of this name on every file with get_mount_identity(). It is neither stored nor listed.
inline constexpr const char* kMountIdentityXattr = "system.hlfs.identity";

// `client` must be connected. Fails for a cluster of format 1 that has no creation_id yet.
inline Result<std::string> get_mount_identity(Client& client) {
  const uint64_t creation_id = client.get_router().get_maps().get_map()->creation_id();
  if (creation_id == 0) return make_error(ErrorCode::kNotSupported, "the cluster has no creation_id yet");
  const uint64_t snapshot_id = client.get_router().get_snapshot_id();
  return fmt::format("{:016x}{}", creation_id, snapshot_id == 0 ? "" : fmt::format("@{}", snapshot_id));
}

}  // namespace hlfs
