// Resolves local paths name by name, as the kernel does, and reports each entry on the way.
#pragma once

#include <mutex>

#include "transfer/file_tree.h"

namespace hlfs {

struct ResolvedEntry {
  std::string path;                       // Only its last name can be a symlink.
  const ResolvedEntry* parent = nullptr;  // Null for the root, and for a relative path of only dots.
  proto::FileType type{};
  std::string symlink_target;
  uint64_t inode_number = 0;
  uint64_t device_id = 0;
  uint64_t mount_id = 0;
  std::string cluster_identity;  // See FileTree::get_cluster_identity.
};

struct PathResolution {
  // Whether the path leads to no file, as opposed to an error that hides the result.
  bool is_dangling() const;

  // The last one is the result. After an error, it is the directory in which the next name has failed.
  std::vector<const ResolvedEntry*> entries;
  int error_number = 0;
};

// Looks up each name only once, because each lookup on a mount can be a request. Thread-safe.
class LocalPathResolver {
 public:
  explicit LocalPathResolver(FileTree& local_tree) : local_tree_(local_tree) {}

  // `symlink_target` is the text of a symlink in `directory`, whose own resolution is not part of the result.
  PathResolution resolve_symlink(const std::string& directory, const std::string& symlink_target);

 private:
  using Lookup = tl::expected<const ResolvedEntry*, int>;  // The error is an errno.

  Lookup resolve_directory(const std::string& path, int& symlink_count, std::vector<const ResolvedEntry*>& entries);
  Lookup resolve_path(const ResolvedEntry* directory, const std::string& path, int& symlink_count,
                      std::vector<const ResolvedEntry*>& entries);
  Lookup look_up_parent(const ResolvedEntry& directory);
  Lookup look_up_entry(const ResolvedEntry* parent, const std::string& name);

  FileTree& local_tree_;
  std::mutex mutex_;
  std::map<std::string, ResolvedEntry> entries_;  // By path.
};

}  // namespace hlfs
