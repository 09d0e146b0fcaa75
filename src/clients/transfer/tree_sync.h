// The implementation of `hlfs sync`. docs/using/sync.md has the rules, and journal/incremental-import.md the reasons.
#pragma once

#include "transfer/copy_options.h"
#include "transfer/sync_later_views.h"

namespace hlfs {

enum class SyncAction : uint8_t { kKeep, kCopy, kUpdate, kDelete };

// Each function is optional, and is called from any thread.
struct SyncOptions {
  bool deletes_extra_entries = false;
  bool is_dry_run = false;
  bool compares_content = false;
  // Processes with each `part_index` below `part_count` divide the files, and keep all names of one file together.
  uint32_t part_index = 0;
  uint32_t part_count = 1;
  size_t thread_count = 64;
  std::shared_ptr<LaterViews> later_views;  // Only if the source is a snapshot.
  // Called once for each name, after its action has succeeded. kUpdate changes only metadata.
  std::function<void(SyncAction action, const std::string& target_path)> on_action;
  // Called for a source with an ACL or another extended attribute that its copy lacks.
  std::function<void(const std::string& source_path)> on_unsupported_xattr;
  std::function<void(const CopyPaths& paths, const Error& error)> on_error;
};

// Makes the directory `paths.target`, whose parent must exist, match `paths.source`. Holds the listings of the
// unfinished directories, the entries that it will delete, and the names of each file of which it has met only some.
// The target is durable when it returns without an error.
//
// Continues after an error, unless the target is full or the cluster is unavailable. Returns the first error. Fails
// with kBusy at the end if a directory of the source has changed, or a file during its copy.
Status sync_trees(FileTree& source, FileTree& target, const CopyPaths& paths, const SyncOptions& options,
                  TransferProgress& progress);

}  // namespace hlfs
