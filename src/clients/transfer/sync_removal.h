// Everything that `sync --delete` destroys passes through this class.
#pragma once

#include <filesystem>

#include "transfer/sync_run.h"

namespace hlfs {

// Refuses to remove an entry that is on another mount than the target's root, or that is the source's data under
// another name: behind one of its symlinks or mounts. Thread-safe.
class SyncRemover {
 public:
  explicit SyncRemover(SyncRun& run) : run_(run) {}

  // Examines an entry that the source lacks, and keeps it for remove_extra_entries.
  Status add_extra_entry(const SyncName& name);
  bool has_extra_entries() const { return !extra_entries_.empty(); }
  // Both require that no job runs.
  void remove_extra_entries();
  void discard_extra_entries() { extra_entries_.clear(); }

  Status remove_temporary_file(const SyncName& name);
  // For a `target` of another type than `source`, which is about to replace it.
  Status check_replacement(const SyncName& name, const TreeEntry& source, const TreeEntry& target);
  // Stops at the first error.
  Status remove_tree(const SyncName& name, const TreeEntry& entry);

 private:
  struct ExtraEntry {
    SyncName name;
    FileIdentity identity;
  };

  // The inode number of a directory with one of its names, or that of any file with an empty name.
  using EntryKey = std::pair<uint64_t, std::string>;

  bool is_stopped() const { return run_.is_aborted || run_.progress.is_canceled; }
  Status remove_extra_entry(const ExtraEntry& extra);
  Status remove_subtree(SyncVisit& visit, const TreeDirectory& parent, uint64_t parent_inode_number,
                        const std::string& name, const TreeEntry& entry);
  Status remove_children(SyncVisit& visit, const std::string& path, const TreeEntry& entry);
  Status remove_entry(SyncVisit& visit, const TargetPath& path, const TreeEntry& entry);
  Status check_removal(const SyncVisit& visit, uint64_t parent_inode_number, const std::string& path,
                       const TreeEntry& entry);
  void scan_source();
  Status scan_symlinks(const TreeDirectory& directory, const std::vector<std::string>& names);
  // Returns whether the source's symlink `path` leads to a file.
  bool protect_symlink_target(const std::string& path, const std::string& text);
  bool protect_local_path(const std::filesystem::path& path, const std::string& symlink_path);
  void protect_traversed_symlinks(const std::filesystem::path& path, const std::string& symlink_path, int& count);
  void protect_canonical_path(std::filesystem::path path, const std::string& symlink_path);
  Status list_target_ancestors();

  SyncRun& run_;
  std::once_flag scan_flag_;
  std::mutex mutex_;  // Guards the rest.
  std::vector<ExtraEntry> extra_entries_;
  std::map<EntryKey, std::string> protected_entries_;  // With the path of a symlink that leads there.
  std::vector<uint64_t> ancestor_inode_numbers_;       // Of the directories above an import's target.
  // By the canonical paths of protected local directories. Empty for one on another file system than the target.
  std::map<std::string, std::optional<uint64_t>> inode_numbers_;
  Status scan_status_;  // An error prevents all removals.
};

}  // namespace hlfs
