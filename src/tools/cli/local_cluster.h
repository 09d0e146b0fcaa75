// A cluster of processes on this machine, with all its state in one directory:
//
//   server.conf admin.conf client.conf    the keys, and the address of each server in the order of the ids
//   created                               exists once the creation has finished; it is never attempted again
//   server/ID/  server/ID.pid  mount/K/  mount/K.pid  log/
//
// A command that was interrupted is completed by the next start_local_cluster().
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

#include "common/result.h"

namespace hlfs {

inline constexpr uint32_t kMaximumLocalProcessCount = 4096;

// Creates the cluster if necessary, starts whatever is not running, and returns once it serves.
Status start_local_cluster(const std::filesystem::path& directory, std::optional<uint32_t> server_count,
                           uint32_t mount_count, std::optional<uint32_t> shards_per_server,
                           std::optional<uint32_t> voter_count);
// Starts and joins further servers. Leaves stopped servers stopped.
Status grow_local_cluster(const std::filesystem::path& directory, uint32_t added_count);
Status stop_local_cluster(const std::filesystem::path& directory);

}  // namespace hlfs
