#pragma once

#include "transfer/file_tree.h"
#include "transfer/job_pool.h"

namespace hlfs {

// The number of names for one call of FileTree::get_child_entries.
inline constexpr size_t kLookupBatchSize = 64;

inline TreeDirectory make_directory_handle(std::string path, const OpenEntry& entry) {
  return {std::move(path), entry.get_identity(), entry.directory_descriptor};
}

// Omits the birth time, which the first change of a directory changes on overlayfs.
inline TreeDirectory make_target_handle(std::string path, const OpenEntry& entry) {
  return {std::move(path), {entry.device_id, entry.attributes.file_id(), 0}, entry.directory_descriptor};
}

inline std::string join_path(const std::string& directory, const std::string& name) {
  return directory + (directory.ends_with('/') ? "" : "/") + name;
}

// `path` is `root`, or a result of join_path on it.
inline std::string get_relative_path(const std::string& root, const std::string& path) {
  return path.substr(std::min(path.size(), join_path(root, "").size()));
}

// Both are called from any thread.
struct TreeVisitor {
  // `entry` was read before `children`. It may add jobs to the pool.
  std::function<void(const TreeDirectory& directory, const TreeEntry& entry,
                     const std::vector<DirectoryEntry>& children)>
      visit_directory;
  std::function<void(const std::string& path, const Error& error)> on_error;
};

// Lists the directory `path` and those below it, in parallel, until `is_stopped`. Follows no other symlink than `path`,
// and skips a subdirectory that is removed or renamed before its listing.
void walk_directories(FileTree& tree, const std::string& path, const TreeVisitor& visitor, JobPool& pool,
                      const std::atomic<bool>& is_stopped);

}  // namespace hlfs
