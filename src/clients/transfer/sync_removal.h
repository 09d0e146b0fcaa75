// Everything that `sync --delete` destroys passes through this class.
#pragma once

#include "transfer/sync_symlink_guard.h"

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
  // For a `target` that is a symlink or a special file, which the source's `symlink` is about to replace.
  Status check_symlink_update(const SyncName& name, const TreeEntry& symlink, const TreeEntry& target) {
    return symlinks_.check_symlink_loop(name, symlink, target);
  }
  // Stops at the first error.
  Status remove_tree(const SyncName& name, const TreeEntry& entry);

 private:
  struct ExtraEntry {
    SyncName name;
    FileIdentity identity;
  };

  bool is_stopped() const { return run_.is_aborted || run_.progress.is_canceled; }
  Status remove_extra_entry(const ExtraEntry& extra);
  Status remove_subtree(SyncVisit& visit, const TreeDirectory& parent, uint64_t parent_inode_number,
                        const std::string& name, const TreeEntry& entry);
  Status remove_children(SyncVisit& visit, const std::string& path, const TreeEntry& entry);
  Status remove_entry(SyncVisit& visit, const TargetPath& path, const TreeEntry& entry);
  Status check_removal(const SyncVisit& visit, uint64_t parent_inode_number, const std::string& path,
                       const TreeEntry& entry);

  SyncRun& run_;
  SymlinkGuard symlinks_{run_};
  std::mutex mutex_;
  std::vector<ExtraEntry> extra_entries_;
};

}  // namespace hlfs
