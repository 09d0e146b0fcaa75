// Finds the entries of a sync's target that the source reaches through symlinks, and that must therefore stay.
#pragma once

#include <set>

#include "event_loop/mount_info.h"
#include "transfer/local_path_resolver.h"
#include "transfer/sync_run.h"

namespace hlfs {

// Follows the symlinks of the source, and those in each directory of the target to which one leads. Thread-safe.
class SymlinkGuard {
 public:
  explicit SymlinkGuard(SyncRun& run) : run_(run) {}

  // Fails if the target's `entry`, which is at or below a name of `visit`, must stay. The first call scans the source.
  Status check_removal(const SyncVisit& visit, uint64_t parent_inode_number, const std::string& path,
                       const TreeEntry& entry);
  // Fails if the source's `symlink` leads through `target`, which it would replace, and so would lead to itself.
  Status check_symlink_loop(const SyncName& name, const TreeEntry& symlink, const TreeEntry& target);
  // Whether the source's symlink `path` leads to a file.
  bool is_resolvable(const std::string& path, const std::string& text);

 private:
  // The inode number of a directory with one of its names, or that of any file with an empty name.
  using EntryKey = std::pair<uint64_t, std::string>;

  // Where a scan reads symlinks. `origin` is the source's symlink that leads there, and empty within the source.
  struct ScanScope {
    FileTree& tree;
    std::string origin;
  };

  bool is_stopped() const { return has_failed_ || run_.is_aborted || run_.progress.is_canceled; }
  void record_failure(const Failure& failure);
  Result<bool> leads_through_target(const SyncName& name, const TreeEntry& symlink, const TreeEntry& target);
  bool record_symlink_update(const EntryKey& key, std::vector<EntryKey> dependencies);
  void scan_source();
  Status list_target_ancestors();
  void add_symlink_jobs(const ScanScope& scope, const TreeDirectory& directory,
                        const std::vector<DirectoryEntry>& children);
  Status scan_symlinks(const ScanScope& scope, const TreeDirectory& directory, const std::vector<std::string>& names);
  void add_directory_job(const ScanScope& scope, const std::string& path);
  Status scan_directory(const ScanScope& scope, const std::string& path);
  Status protect_cluster_referent(const std::string& path, const std::string& origin);
  Result<ptrdiff_t> measure_depth(std::string source_path);
  Status protect_referents_outside_mounts(ptrdiff_t depth, const std::string& text, const std::string& origin);
  Status protect_local_referent(const PathResolution& resolution, const std::string& origin);
  bool is_on_target_file_system(const ResolvedEntry& entry) const;
  std::optional<std::string> find_path_in_target(const ResolvedEntry& directory) const;
  Result<bool> keeps_contents(const ResolvedEntry& directory);

  SyncRun& run_;
  FileTree& local_tree_ = run_.source.is_local() ? run_.source : run_.target;
  LocalPathResolver resolver_{local_tree_};
  std::mutex update_mutex_;
  // For each updated symlink, the symlinks and special files on the target's file system that its source leads through.
  std::map<EntryKey, std::vector<EntryKey>> update_dependencies_;
  std::once_flag scan_flag_;
  std::set<uint64_t> ancestor_inode_numbers_;  // Of the directories above the target. Set before the scan's jobs.
  MountsById cluster_mounts_;                  // Of any cluster, if the source is one. Set before the scan's jobs.
  ptrdiff_t source_depth_ = 0;                 // Of the source's root. Set only with `cluster_mounts_`.
  std::atomic<bool> has_failed_ = false;
  std::mutex mutex_;                                             // Guards the next three members during the scan.
  std::map<EntryKey, std::string> protected_entries_;            // With the path of a symlink that leads there.
  std::set<std::pair<uint64_t, uint64_t>> scanned_directories_;  // Devices and inode numbers.
  Status scan_status_;                                           // An error prevents all removals.
  JobPool pool_{run_.options.thread_count};                      // The jobs of the run's pool wait for the scan.
};

}  // namespace hlfs
