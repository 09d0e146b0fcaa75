#include "transfer/tree_sync.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <boost/container_hash/hash.hpp>
#include <set>

#include "transfer/case_collisions.h"
#include "transfer/sync_comparison.h"
#include "transfer/sync_directory_origin.h"
#include "transfer/sync_files.h"
#include "transfer/sync_parts.h"

namespace hlfs {
namespace {

// Returns a temporary name without its random characters, or nothing for another name.
std::optional<std::string> get_temporary_stem(const std::string& name) {
  if (!name.starts_with('.') || name.size() < kTemporarySuffixLength + 3) return std::nullopt;
  std::string stem = name.substr(0, name.size() - kTemporarySuffixLength + kSyncTemporaryMarker.size());
  return stem.ends_with("." + std::string(kSyncTemporaryMarker)) ? std::optional(std::move(stem)) : std::nullopt;
}

Failure make_shared_mount_error() {
  return make_error(ErrorCode::kInvalidArgument,
                    "the local directory is on a mount of this cluster, so it may belong to both trees; unmount it");
}

// Walks the directories of both trees.
class TreeSynchronizer {
 public:
  explicit TreeSynchronizer(SyncRun& run) : run_(run) {}

  Status sync_all() {
    run_.record_status(run_.root_paths, sync_root());
    run_.pool.finish_jobs();
    files_.finish_link_groups();
    if (!run_.is_stopped() && !run_.may_lack_files()) check_listings();
    if (run_.is_target_full) scan_full_target();
    if (parts_) run_.record_status(run_.root_paths, finish_removals());
    remover_.discard_extra_entries();
    parts_.reset();  // The last reference to the root's visit.
    if (!run_.is_stopped()) run_.record_status(run_.root_paths, flush_target());
    return run_.get_status();
  }

 private:
  using ExtraNames = std::map<std::string_view, proto::FileType>;  // Of a target, which its source lacks.

  // The result is the same on each machine that runs a part.
  size_t hash_listing(const std::string& path, const TreeEntry& directory,
                      const std::vector<DirectoryEntry>& entries) const {
    const std::string relative_path = get_relative_path(run_.root_paths.source, path);
    size_t sum = boost::hash_value(std::tuple(relative_path, directory.attributes.change_time()));
    for (const DirectoryEntry& entry : entries) sum += std::hash<std::string>()(relative_path + "/" + entry.name);
    return sum;
  }

  // If no directory has changed between its two listings, the first ones were all current at one instant.
  void check_listings() {
    std::this_thread::sleep_for(time_granularity_);
    std::atomic<size_t> hash = 0;
    const TreeVisitor visitor{
        [&](const TreeDirectory& directory, const TreeEntry& entry, const std::vector<DirectoryEntry>& children) {
          if (!contains_ancestor(run_.deferred_paths, directory.path))
            hash += hash_listing(directory.path, entry, children);
        },
        [&](const std::string& path, const Error& error) {
          run_.record_status({path, run_.root_paths.target}, Failure(error));
        }};
    walk_directories(source_, run_.root_paths.source, visitor, run_.pool, run_.is_aborted);
    if (hash != listings_hash_) run_.has_source_changed = true;
  }

  // The walk has stopped, possibly before the extra entries whose space a repetition needs.
  void scan_full_target() {
    if (!options_.deletes_extra_entries || !parts_ || run_.may_lack_files() || !run_.deferred_paths.empty()) return;
    remover_.discard_extra_entries();
    parts_.reset();  // While the run is stopped, the release of the root's visit does not record it as finished.
    listings_hash_ = 0;
    run_.is_scanning = true;
    if (!run_.is_stopped()) run_.record_status(run_.root_paths, sync_root());
    run_.pool.finish_jobs();
    if (!run_.is_stopped() && !run_.may_lack_files()) check_listings();
    run_.is_scanning = false;
  }

  // An extra entry can be the old name of a new copy, so it stays until that is durable. A full target needs its space.
  Status finish_removals() {
    if (run_.is_aborted || run_.progress.is_canceled) return {};
    if (run_.may_lack_files() && (remover_.has_extra_entries() || !run_.deferred_paths.empty())) {
      return make_error(ErrorCode::kBusy, "nothing is deleted, because {}; repeat the command",
                        run_.has_source_changed ? "the source changed meanwhile" : "a copy has failed");
    }
    if (!run_.deferred_paths.empty()) return flush_target();
    const bool needs_other_parts = options_.part_count > 1 && !options_.is_dry_run && !run_.is_target_full;
    if (needs_other_parts && !run_.get_status()) return {};
    if (needs_other_parts || remover_.has_extra_entries()) HLFS_TRY(flush_target());
    if (needs_other_parts) {
      HLFS_TRY_ASSIGN(const bool is_last_part, parts_.value().record_success(listings_hash_));
      if (!is_last_part) return {};
    }
    remover_.remove_extra_entries();
    return {};
  }

  // Also covers the names that a killed sync has created, and that this one has found unchanged.
  Status flush_target() {
    if (options_.is_dry_run) return {};
    for (const auto& [device_id, directory] : target_file_systems_) HLFS_TRY(target_.flush_file_system(directory));
    return {};
  }

  Status sync_root() {
    const CopyPaths& paths = run_.root_paths;
    HLFS_TRY_ASSIGN(const OpenEntry source, source_.open_entry(paths.source, FinalSymlink::kFollow));
    if (!is_directory(source.attributes)) return make_error(ErrorCode::kNotDirectory, "the source is no directory");
    run_.source_root = source;
    run_.source_cluster = source_.get_cluster_identity(paths.source, source);
    Result<OpenEntry> target = target_.open_entry(paths.target, FinalSymlink::kFollow);
    if (target && !is_directory(target->attributes)) {
      return make_error(ErrorCode::kNotDirectory, "the target is no directory");
    }
    if (target) HLFS_TRY(check_source_ancestors(*target));
    return sync_directory(nullptr, paths, source, std::move(target));
  }

  Status sync_subdirectory(bool is_listed_in_target, const SyncName& name) {
    const SyncVisitPointer& parent = name.parent;
    const CopyPaths paths = name.make_paths();
    HLFS_TRY_ASSIGN(const OpenEntry source, source_.open_child(parent->source, name.name, FinalSymlink::kNoFollow));
    if (!is_directory(source.attributes)) return make_error(ErrorCode::kBusy, "the source changed its type");
    if (run_.target_root) {
      HLFS_TRY(run_.check_distinct({paths.source, run_.root_paths.target}, source, *run_.target_root));
    }
    if (run_.is_shared_mount(source_, paths.source, source)) return make_shared_mount_error();
    Result<OpenEntry> target = make_error(ErrorCode::kNotFound);
    if (is_listed_in_target) target = target_.open_child(parent->target, name.name, FinalSymlink::kNoFollow);
    if (target && !is_directory(target->attributes) && run_.is_scanning) target = make_error(ErrorCode::kNotFound);
    if (target && !is_directory(target->attributes)) {
      HLFS_TRY(remover_.check_replacement(name, source, *target));
      if (run_.defer_replacement(name)) return {};
      const Status status = remover_.remove_tree(name, *target);
      // Another part may have replaced it.
      if (!has_error(status, ErrorCode::kUnexpectedFile) && !has_error(status, ErrorCode::kIsDirectory)) {
        HLFS_TRY(status);
      }
      target = make_error(ErrorCode::kNotFound);
    }
    if (target && run_.is_shared_mount(target_, paths.target, *target)) return make_shared_mount_error();
    return sync_directory(parent, paths, source, std::move(target));
  }

  // Refuses a source within the target before any change. The traversal finds one behind a bind mount.
  Status check_source_ancestors(const TreeEntry& target) {
    std::optional<FileIdentity> child_identity;
    for (std::string path = run_.root_paths.source;; path = join_path(path, "..")) {
      const Result<TreeEntry> ancestor = source_.get_entry(path, FinalSymlink::kFollow);
      if (!ancestor) return is_permanent(ancestor.error().code) ? Status() : Failure(ancestor.error());
      if (std::exchange(child_identity, ancestor->get_identity()) == ancestor->get_identity()) return {};
      run_.ancestor_rename_time = std::max(run_.ancestor_rename_time, ancestor->attributes.rename_time());
      HLFS_TRY(run_.check_distinct({path, run_.root_paths.target}, *ancestor, target));
    }
  }

  // Returns kNotFound in a dry run.
  Result<OpenEntry> create_directory(SyncVisit* parent, const std::string& path) {
    if (options_.is_dry_run) return make_error(ErrorCode::kNotFound);
    if (parent != nullptr) parent->is_modified = true;
    Result<OpenEntry> entry = target_.create_directory({path, parent != nullptr ? &parent->target : nullptr}, S_IRWXU);
    // Without parts, the name can be an extra entry's, on a file system that ignores case.
    if (!has_error(entry, ErrorCode::kExists) || options_.part_count == 1) return entry;
    entry = parent != nullptr ? target_.open_child(parent->target, get_last_name(path), FinalSymlink::kNoFollow)
                              : target_.open_entry(path, FinalSymlink::kNoFollow);
    if (entry && !is_directory(entry->attributes)) return make_error(ErrorCode::kNotDirectory);
    return entry;
  }

  Status sync_directory(const SyncVisitPointer& parent, const CopyPaths& paths, const OpenEntry& source,
                        Result<OpenEntry> target) {
    const bool is_new = is_missing(target);
    if (!is_new) {
      if (!target) return Failure(target.error());
      HLFS_TRY(run_.check_distinct({run_.root_paths.source, paths.target}, run_.source_root.value(), *target));
    }
    const TreeDirectory source_handle = make_directory_handle(paths.source, source);
    HLFS_TRY_ASSIGN(std::vector<DirectoryEntry> entries, source_.list_entries(source_handle));
    record_listing(paths.source, source, entries);
    if (is_new && !run_.is_scanning) {
      target = create_directory(parent.get(), paths.target);
      if (!target && !options_.is_dry_run) return Failure(target.error());
    }
    if (!parent && target) {
      run_.target_root = *target;
      run_.target_cluster = target_.get_cluster_identity(paths.target, *target);
    }
    HLFS_TRY_ASSIGN(const SyncVisitPointer visit, begin_visit(parent, paths, source, target, is_new));
    std::vector<DirectoryEntry> target_entries;
    if (target && (!is_new || options_.part_count > 1)) {
      HLFS_TRY_ASSIGN(target_entries, target_.list_entries(visit->target));
    }
    if (!parent) {
      parts_.emplace(run_, visit);
      const auto is_record = [](const DirectoryEntry& entry) {
        return entry.type == proto::FILE_TYPE_REGULAR && is_part_record(entry.name);
      };
      std::erase_if(entries, is_record);
      if (std::erase_if(target_entries, is_record) > 0 && !options_.is_dry_run) {
        HLFS_TRY(parts_->remove_superseded_records());
      }
    }
    add_entry_jobs(visit, std::move(entries), target_entries);
    return {};
  }

  void record_listing(const std::string& path, const TreeEntry& directory, const std::vector<DirectoryEntry>& entries) {
    listings_hash_ += hash_listing(path, directory, entries);
    const Timestamp change_time = directory.attributes.change_time();
    if (!is_recent_change(change_time)) return;
    const std::lock_guard lock(mutex_);
    time_granularity_ = std::max(time_granularity_, source_.get_time_granularity(change_time));
  }

  Result<SyncVisitPointer> begin_visit(const SyncVisitPointer& parent, const CopyPaths& paths, const OpenEntry& source,
                                       const Result<OpenEntry>& target, bool is_new) {
    auto visit = std::make_unique<SyncVisit>(make_directory_handle(paths.source, source), TreeDirectory{paths.target});
    visit->parent = parent.get();
    if (run_.is_scanning) {
      if (target) HLFS_TRY(attach_target(*visit, *target));
      return SyncVisitPointer(visit.release(), [parent](const SyncVisit* released) { delete released; });
    }
    HLFS_TRY_ASSIGN(FileMetadata metadata, read_expected_metadata(run_, paths.source, source));
    HLFS_TRY(resolve_directory_origin(run_, *visit, source, target, is_new));
    SyncAction action = is_new ? SyncAction::kCopy : SyncAction::kKeep;
    if (target) {
      HLFS_TRY_ASSIGN(const bool needs_update, prepare_target(*visit, *target, metadata));
      if (needs_update && !is_new) action = SyncAction::kUpdate;
    }
    return SyncVisitPointer(visit.release(), [this, parent, metadata, action](const SyncVisit* released) {
      const std::unique_ptr<const SyncVisit> finished(released);
      if (run_.is_stopped()) return;
      const bool needs_metadata = (finished->is_modified || action != SyncAction::kKeep) && !options_.is_dry_run;
      const Status status = needs_metadata ? target_.set_directory_metadata(finished->target, metadata) : Status();
      run_.record_metadata_status({finished->source.path, finished->target.path}, status);
      if (status) run_.record_action(action, finished->target.path);
      if (!run_.take_directory_failure(finished->source.path) && !options_.is_dry_run) {
        run_.record_metadata_status({finished->source.path, finished->target.path},
                                    record_finished_visit(run_, *finished, metadata));
      }
    });
  }

  // Lets `visit` list `target`.
  Status attach_target(SyncVisit& visit, const OpenEntry& target) {
    visit.target = make_target_handle(visit.target.path, target);
    visit.target.may_add_owner_access = true;
    visit.is_on_other_mount = run_.is_on_other_mount(target);
    visit.target_inode_number = target_.get_inode_number(target);
    {
      const std::lock_guard lock(mutex_);
      target_file_systems_.try_emplace(target.device_id, visit.target);
    }
    constexpr uint32_t kListingBits = S_IRUSR | S_IXUSR;
    const uint32_t mode = target.attributes.mode();
    if ((mode & kListingBits) != kListingBits && geteuid() != 0 && !options_.is_dry_run) {
      HLFS_TRY(target_.set_directory_metadata(visit.target, {.mode = mode | S_IRWXU}));
      visit.is_modified = true;
    }
    return {};
  }

  // Before `target` receives files, takes away each permission that the source lacks. Returns whether it differed from
  // `metadata`, which is reduced to the necessary changes.
  Result<bool> prepare_target(SyncVisit& visit, const OpenEntry& target, FileMetadata& metadata) {
    HLFS_TRY(attach_target(visit, target));
    // The root can be a symlink.
    HLFS_TRY_ASSIGN(Xattrs xattrs, read_archived_xattrs(target_, visit.target.path + "/.", target));
    if (!options_.is_dry_run) {
      HLFS_TRY_ASSIGN(const bool is_restricted,
                      restrict_directory(target_, visit.target, target.attributes, contains_acl(xattrs), metadata));
      if (is_restricted) visit.is_modified = true;
    }
    return select_metadata_changes(metadata, target.attributes, std::move(xattrs));
  }

  // The newest job runs first, so the files precede the subdirectories.
  void add_entry_jobs(const SyncVisitPointer& visit, std::vector<DirectoryEntry> entries,
                      const std::vector<DirectoryEntry>& target_entries) {
    // In hash order, concurrent jobs would reach one shard at a time.
    std::ranges::sort(entries, std::greater(), &DirectoryEntry::name);
    ExtraNames extra_names;
    for (const DirectoryEntry& entry : target_entries) extra_names.emplace(entry.name, entry.type);
    if (options_.deletes_extra_entries && target_.is_local()) add_respelled_names(visit, entries, extra_names);
    std::vector<std::string> new_names;
    std::vector<std::string> common_names;
    for (const DirectoryEntry& entry : entries) {
      const bool has_target = extra_names.erase(entry.name) > 0;
      if (entry.type == proto::FILE_TYPE_DIRECTORY) {
        run_.add_job({visit, entry.name}, std::bind_front(&TreeSynchronizer::sync_subdirectory, this, has_target));
      } else if (run_.is_own_file(entry.file_id) && !run_.is_scanning) {
        (has_target ? common_names : new_names).push_back(entry.name);
      }
    }
    for (std::string& name : new_names) files_.add_new_file({visit, std::move(name)});
    files_.add_common_files(visit, std::move(common_names));
    add_removal_jobs(visit, entries, extra_names);
  }

  void add_respelled_names(const SyncVisitPointer& visit, const std::vector<DirectoryEntry>& entries,
                           ExtraNames target_names) {
    std::vector<std::string_view> new_names;
    for (const DirectoryEntry& entry : entries) {
      if (target_names.erase(entry.name) == 0) new_names.emplace_back(entry.name);
    }
    if (new_names.empty() || target_names.empty()) return;
    std::set<std::wstring> folded_names;
    for (const auto& [name, type] : target_names) folded_names.insert(fold_case(name));
    for (const std::string_view name : new_names) {
      if (folded_names.contains(fold_case(name))) run_.add_respelled_name({visit, std::string(name)});
    }
  }

  void add_removal_jobs(const SyncVisitPointer& visit, const std::vector<DirectoryEntry>& source_entries,
                        const ExtraNames& extra_names) {
    std::optional<std::set<std::optional<std::string>>> foreign_stems;  // Of the files of other parts.
    for (const auto& [extra_name, type] : extra_names) {
      const std::string name(extra_name);
      if (const std::optional<std::string> stem = get_temporary_stem(name);
          stem && type != proto::FILE_TYPE_DIRECTORY) {
        if (!foreign_stems) {
          foreign_stems.emplace();
          for (const DirectoryEntry& entry : source_entries) {
            if (run_.is_own_file(entry.file_id)) continue;
            foreign_stems->insert(get_temporary_stem(make_marked_temporary_path(entry.name, kSyncTemporaryMarker)));
          }
        }
        if (foreign_stems->contains(stem)) continue;
        run_.add_job({visit, name}, std::bind_front(&SyncRemover::remove_temporary_file, &remover_));
      } else if (options_.deletes_extra_entries &&
                 (!options_.is_dry_run || run_.is_own_file(std::hash<std::string>()(name)))) {
        run_.add_job({visit, name}, std::bind_front(&SyncRemover::add_extra_entry, &remover_));
      }
    }
  }

  SyncRun& run_;
  FileTree& source_ = run_.source;
  FileTree& target_ = run_.target;
  const SyncOptions& options_ = run_.options;
  SyncRemover remover_{run_};
  FileSynchronizer files_{run_, remover_};
  std::optional<PartRecords> parts_;  // Set before the first job.
  std::atomic<size_t> listings_hash_ = 0;
  std::mutex mutex_;  // Guards the next two members while jobs run.
  Duration time_granularity_{};
  std::map<uint64_t, TreeDirectory> target_file_systems_;  // By device.
};

}  // namespace

Status sync_trees(FileTree& source, FileTree& target, const CopyPaths& paths, const SyncOptions& options,
                  TransferProgress& progress) {
  std::mutex mutex;
  PathSet failed_paths;
  PathSet deferred_paths;
  SyncOptions pass_options = options;
  pass_options.on_error = [&](const CopyPaths& error_paths, const Error& error) {
    if (options.on_error) options.on_error(error_paths, error);
    const std::lock_guard lock(mutex);
    if (options.deletes_extra_entries) failed_paths.insert(error_paths.source);
  };
  {
    SyncRun run(source, target, paths, pass_options, progress);
    run.defers_replacements = !options.is_dry_run;
    Status status = TreeSynchronizer(run).sync_all();
    if (run.deferred_paths.empty() || run.may_lack_files() || run.is_aborted || progress.is_canceled) return status;
    if (!run.is_target_full) pass_options.compares_content = false;
    deferred_paths = std::move(run.deferred_paths);
  }
  // An entry that changes its type can be the old name of a new copy too. The second pass replaces it, and decides its
  // hard links. It reports nothing that the first one has reported.
  pass_options.on_unsupported_xattr = [&](const std::string& path) {
    if (options.on_unsupported_xattr && contains_ancestor(deferred_paths, path)) options.on_unsupported_xattr(path);
  };
  pass_options.on_action = [&](SyncAction action, const std::string& target_path) {
    if (options.on_action && action != SyncAction::kKeep) options.on_action(action, target_path);
  };
  pass_options.on_error = [&](const CopyPaths& error_paths, const Error& error) {
    if (options.on_error && !failed_paths.contains(error_paths.source)) options.on_error(error_paths, error);
  };
  SyncRun run(source, target, paths, pass_options, progress);
  return TreeSynchronizer(run).sync_all();
}

}  // namespace hlfs
