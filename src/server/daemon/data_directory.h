// The state files that tie a data directory to one server of one cluster.
#pragma once

#include <optional>

#include "daemon/server.h"

namespace hlfs {

// Returns nullopt if the directory has no intact identity; the server then learns its id from a peer. Fails if the
// directory belongs to another cluster or server than `options` describe, or has an unknown format.
Task<Result<std::optional<ServerId>>> read_identity(Disk& disk, const ServerOptions& options);
Task<Status> write_identity(Disk& disk, const ServerOptions& options, ServerId id, uint64_t creation_id);

// The identity and the stored map each have a copy. Returns 0 if neither has. Fails if they differ, or if the directory
// has replicas and neither file tells their cluster.
Task<Result<uint64_t>> read_creation_id(Disk& disk);
// Adds `creation_id` to the identity.
Task<Status> write_creation_id(Disk& disk, uint64_t creation_id);

// Returns version 0 if the directory has no intact map.
Task<Result<proto::ClusterMap>> read_stored_map(Disk& disk);
Task<Status> write_stored_map(Disk& disk, const proto::ClusterMap& map);

}  // namespace hlfs
