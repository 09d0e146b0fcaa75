#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <type_traits>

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

// Resolves the paths of one operation. Its results may rest on leases that are not confirmed yet.
class PathWalker {
 public:
  // The second attempt finds another witness, or leases that have been renewed during a slow request.
  static constexpr int kLeasedAttemptCount = 2;

  // Returns the result of `operation(PathWalker&)` once the leases that it used are confirmed, and otherwise repeats
  // it. `operation` must pass get_lease_use() to its change, and resolve nothing after that has succeeded.
  template <class Operation>
  static std::invoke_result_t<Operation, PathWalker&> run_operation(Client& client, Operation operation) {
    for (int attempt_count = 1;; ++attempt_count) {
      PathWalker walker(client, attempt_count <= kLeasedAttemptCount);
      auto result = co_await operation(walker);
      if (has_error(result, ErrorCode::kLeaseUnconfirmed)) continue;
      const bool is_answer = result || is_permanent(result.error().code);
      if (!is_answer || !walker.lease_use_.is_pending() || co_await walker.confirm_leases()) co_return result;
    }
  }

  // Resolves every component but the last.
  Task<Result<PathLeaf>> walk_to_leaf(std::string_view path);
  // Also looks the leaf up. A trailing slash follows a symlink and requires a directory.
  Task<Result<ResolvedPath>> resolve_leaf(PathLeaf leaf, FinalSymlink symlink, LookupOptions options);
  // Both steps. Fails with kNotFound if the leaf does not exist.
  Task<Result<ResolvedPath>> resolve_existing(std::string_view path, FinalSymlink symlink, LookupOptions options);
  // Returns the leaf of the target of the symlink at `leaf`.
  Task<Result<PathLeaf>> follow_symlink(const PathLeaf& leaf, const Attributes& symlink);
  // The times may be outdated.
  Task<Result<Attributes>> get_directory_attributes(FileId directory_id);

  LeaseUse* get_lease_use() { return uses_leases_ ? &lease_use_ : nullptr; }
  Task<Status> confirm_leases() { return client_.confirm_leases(lease_use_); }

 private:
  PathWalker(Client& client, bool uses_leases) : client_(client), uses_leases_(uses_leases) {}

  template <class Key>
  const DirectoryLease* use_lease(const Key& key) {
    return uses_leases_ ? client_.use_lease(key, lease_use_) : nullptr;
  }
  Task<Result<PathLeaf>> walk_from(FileId directory_id, std::string_view path);
  Task<Result<Attributes>> lookup_leaf(const PathLeaf& leaf, LookupOptions options);

  Client& client_;
  bool uses_leases_;
  LeaseUse lease_use_;
  int symlink_count_ = 0;  // In the current path.
};

}  // namespace hlfs
