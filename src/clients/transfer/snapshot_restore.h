#pragma once

#include <string>

#include "client/path_client.h"
#include "transfer/copy_options.h"

namespace hlfs {

// Copies the file or the tree at `source_path` of a snapshot to `target_path` of the live file system, which must not
// exist. Keeps owners, modes, times, extended attributes, holes and hard links. A file that had several names becomes
// a link to the live file if that still exists with the same content.
//
// The copy is built under a temporary name, so it appears whole or not at all. Both clients must share a Runtime.
Task<Status> restore_from_snapshot(PathClient& snapshot, PathClient& live, std::string source_path,
                                   std::string target_path, TransferProgress& progress);

}  // namespace hlfs
