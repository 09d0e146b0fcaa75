// The state that the walk, the file comparison and the removals of one sync share.
#pragma once

#include <mutex>
#include <set>

#include "transfer/file_copy.h"
#include "transfer/tree_sync.h"
#include "transfer/tree_walk.h"

namespace hlfs {

// Lets a later sync recognize the temporary files of a killed one.
inline constexpr std::string_view kSyncTemporaryMarker = "HsQ";

// A source directory with its target. Its last reference sets the target's metadata.
struct SyncVisit {
  TreeDirectory source;
  TreeDirectory target;
  const SyncVisit* parent = nullptr;  // It outlives this one.
  bool is_on_other_mount = false;
  uint64_t target_inode_number = 0;
  Timestamp source_change_time = 0;
  Timestamp rename_time = 0;      // Earlier copies may be those of another directory with the source's path.
  Timestamp first_copy_time = 0;  // No copy in the target is older. Only imports know it.
  Timestamp checked_time = 0;     // An earlier sync has checked each file that has had its name since before this.
  Timestamp start_time = 0;
  std::atomic<bool> is_modified = false;
  std::atomic<bool> has_unchecked_file = false;  // According to `checked_time`.
};

using SyncVisitPointer = std::shared_ptr<SyncVisit>;

struct SyncName {
  SyncVisitPointer parent;
  std::string name;

  CopyPaths make_paths() const { return {join_path(parent->source.path, name), join_path(parent->target.path, name)}; }
  TargetPath make_target_path() const { return {join_path(parent->target.path, name), &parent->target}; }
};

using PathSet = std::set<std::string, std::less<>>;

// Whether `paths` has `path` or a directory above it.
bool contains_ancestor(const PathSet& paths, std::string_view path);

// Thread-safe.
class SyncRun {
 public:
  SyncRun(FileTree& source_tree, FileTree& target_tree, const CopyPaths& paths, const SyncOptions& sync_options,
          TransferProgress& transfer_progress)
      : source(source_tree),
        target(target_tree),
        root_paths(paths),
        options(sync_options),
        progress(transfer_progress) {}

  bool is_stopped() const { return is_aborted || (is_target_full && !is_scanning) || progress.is_canceled; }
  // Whether this part has the file with the listed id `key`.
  bool is_own_file(uint64_t key) const {
    return (key * 0x9e3779b97f4a7c15 >> 32) % options.part_count == options.part_index;
  }
  // Runs `function` on the pool unless the sync has stopped, and records its error for `name`.
  void add_job(SyncName name, std::function<Status(const SyncName&)> function);
  // An error may mean that the target lacks a file of the source.
  void record_status(const CopyPaths& paths, const Status& status);
  // For a step that copies no content.
  void record_metadata_status(const CopyPaths& paths, const Status& status);
  void record_action(SyncAction action, const std::string& target_path);
  Status get_status();
  // Whether an entry of the source's directory `path` has failed. Forgets that.
  bool take_directory_failure(const std::string& path);
  // An entry of the target may then be the only copy of a renamed file, so nothing is deleted.
  bool may_lack_files() const { return has_failed_copy_ || has_source_changed; }
  // Returns whether an entry must keep its type in this pass, which then needs a second one.
  bool defer_replacement(const SyncName& name);
  bool has_deferred_paths();
  // For a new `name` that equals an extra entry's in another case. Only the deletion of that can end its kExists.
  void add_respelled_name(const SyncName& name);

  // Fails if two directories are one. A mount can give a directory a path in both trees.
  Status check_distinct(const CopyPaths& paths, const TreeEntry& source_directory, const TreeEntry& target_directory);
  // Whether a directory below the local root belongs to a further mount of the cluster that has the other tree.
  bool is_shared_mount(const FileTree& tree, const std::string& path, const TreeEntry& directory);
  // Whether a directory of the target is on another mount or device than its root.
  bool is_on_other_mount(const TreeEntry& directory) const;

  FileTree& source;
  FileTree& target;
  const CopyPaths& root_paths;
  const SyncOptions& options;
  TransferProgress& progress;
  const CopyOptions copy_options{.is_recursive = true,
                                 .may_replace_file_with_symlink = options.deletes_extra_entries,
                                 .metadata_rule = MetadataRule::kArchive,
                                 .temporary_marker = std::string(kSyncTemporaryMarker),
                                 .on_error = [this](const CopyPaths& paths, const Error& error) {
                                   record_metadata_status(paths, Failure(error));
                                 }};
  FileCopier files{source, target, copy_options, progress};

  // These five are set before the first job. See FileTree::get_cluster_identity.
  std::optional<TreeEntry> source_root;
  std::optional<TreeEntry> target_root;
  std::string source_cluster;
  std::string target_cluster;
  Timestamp ancestor_rename_time = 0;  // The latest one of the directories above a source in the cluster.

  bool defers_replacements = false;
  bool is_scanning = false;  // The walk only looks for the extra entries of a full target.
  PathSet deferred_paths;    // Of the source. Read only after the walk.
  std::atomic<bool> has_source_changed = false;
  std::atomic<bool> is_aborted = false;
  std::atomic<bool> is_target_full = false;
  JobPool pool{options.thread_count};

 private:
  std::atomic<bool> has_failed_copy_ = false;
  std::mutex mutex_;
  Status status_;  // The first error.
  PathSet respelled_paths_;
  PathSet failed_prefixes_;
};

inline Result<TreeEntry> get_child_entry(FileTree& tree, const TreeDirectory& directory, const std::string& name) {
  return std::move(tree.get_child_entries(directory, {&name, 1}).front());
}

inline Failure make_deletion_error() {
  return make_error(ErrorCode::kExists, "the target has another type than the source; --delete replaces it");
}

}  // namespace hlfs
