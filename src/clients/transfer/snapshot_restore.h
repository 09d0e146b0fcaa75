#pragma once

#include <functional>
#include <string>

#include "client/path_client.h"
#include "transfer/copy_options.h"

namespace hlfs {

// Receives one restored name of a file, and how that file differs from the snapshot's.
using DifferenceObserver = std::function<void(const std::string& path, const std::string& description)>;

// Copies the file or the tree at `source_path` of a snapshot to `target_path` of the live file system, which must not
// exist. Keeps owners, modes, times, extended attributes, holes and hard links. A file that had several names becomes
// a link to the live file if that has the same content, and either the same metadata or had names outside the tree.
//
// The copy is built under a temporary name, so it appears whole or not at all. Both clients must share a Runtime.
// `progress.name_count` also counts the removals of an incomplete copy.
Task<Status> restore_from_snapshot(PathClient& snapshot, PathClient& live, std::string source_path,
                                   std::string target_path, TransferProgress& progress,
                                   DifferenceObserver on_difference = {});

}  // namespace hlfs
