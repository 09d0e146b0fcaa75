#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "client/path_client.h"

namespace hlfs {

// The last component of a path, in its resolved directory.
struct PathLeaf {
  EntryName entry;  // The name is "." or ".." as in the path, and empty for the root.
  bool has_trailing_slash = false;

  bool has_ordinary_name() const { return !entry.name.empty() && entry.name != "." && entry.name != ".."; }
};

struct ResolvedPath {
  PathLeaf leaf;
  std::optional<Attributes> attributes;  // Absent if the leaf does not exist.
};

// Resolves one path, and counts the symlinks that it follows.
class PathWalker {
 public:
  explicit PathWalker(Client& client) : client_(client) {}

  // Resolves every component but the last.
  Task<Result<PathLeaf>> walk_to_leaf(std::string_view path) { return walk_from(kRootId, path); }
  // Also looks the leaf up. A trailing slash follows a symlink and requires a directory.
  Task<Result<ResolvedPath>> resolve_leaf(PathLeaf leaf, FinalSymlink symlink, LookupOptions options);
  // Both steps. Fails with kNotFound if the leaf does not exist.
  Task<Result<ResolvedPath>> resolve_existing(std::string_view path, FinalSymlink symlink, LookupOptions options);
  // Returns the leaf of the target of the symlink at `leaf`.
  Task<Result<PathLeaf>> follow_symlink(const PathLeaf& leaf, const Attributes& symlink);

 private:
  Task<Result<PathLeaf>> walk_from(FileId directory_id, std::string_view path);
  Task<Result<Attributes>> lookup_leaf(const PathLeaf& leaf, LookupOptions options);

  Client& client_;
  int symlink_count_ = 0;
};

}  // namespace hlfs
