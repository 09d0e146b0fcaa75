#include "transfer/tree_sync.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <boost/container_hash/hash.hpp>
#include <set>

#include "transfer/file_copy.h"
#include "transfer/sync_comparison.h"
#include "transfer/tree_walk.h"

namespace hlfs {
namespace {

// Lets a later sync recognize the temporary files of a killed one.
constexpr std::string_view kTemporaryMarker = "HsQ";

// Returns a temporary name without its random characters, or nothing for another name.
std::optional<std::string> get_temporary_stem(const std::string& name) {
  if (!name.starts_with('.') || name.size() < kTemporarySuffixLength + 3) return std::nullopt;
  std::string stem = name.substr(0, name.size() - kTemporarySuffixLength + kTemporaryMarker.size());
  return stem.ends_with("." + std::string(kTemporaryMarker)) ? std::optional(std::move(stem)) : std::nullopt;
}

size_t hash_listing(const std::string& path, const TreeEntry& directory, const std::vector<DirectoryEntry>& entries) {
  size_t sum = boost::hash_value(std::tuple(path, directory.attributes.change_time()));
  for (const DirectoryEntry& entry : entries) sum += std::hash<std::string>()(path + "/" + entry.name);
  return sum;
}

Failure make_deletion_error() {
  return make_error(ErrorCode::kExists, "the target has another type than the source; --delete replaces it");
}

class TreeSynchronizer {
 public:
  TreeSynchronizer(FileTree& source, FileTree& target, const CopyPaths& paths, const SyncOptions& options,
                   TransferProgress& progress)
      : source_(source), target_(target), root_paths_(paths), options_(options), progress_(progress) {}

  Status sync_all() {
    record_status(root_paths_, sync_root());
    pool_.finish_jobs();
    if (status_ && !has_source_changed_ && !progress_.is_canceled) check_listings();
    if (progress_.is_canceled) return make_error(ErrorCode::kCanceled);
    if (!status_ || !has_source_changed_) return status_;
    return make_error(ErrorCode::kBusy, "the source changed meanwhile, so the target may differ; repeat the command");
  }

 private:
  // A source directory with its target. Its last reference sets the target's metadata.
  struct Visit {
    TreeDirectory source;
    TreeDirectory target;
    std::optional<TreeEntry> target_entry;  // Empty if a dry run has not created it.
    std::atomic<bool> is_modified = false;
  };

  using VisitPointer = std::shared_ptr<Visit>;
  using ExtraNames = std::map<std::string_view, proto::FileType>;  // Of a target, which its source lacks.

  bool is_stopped() const { return is_aborted_ || progress_.is_canceled; }
  bool is_own_file(uint64_t key) const {
    return (key * 0x9e3779b97f4a7c15 >> 32) % options_.part_count == options_.part_index;
  }

  static CopyPaths make_paths(const Visit& parent, const std::string& name) {
    return {join_path(parent.source.path, name), join_path(parent.target.path, name)};
  }

  void add_job(VisitPointer parent, std::string name,
               Status (TreeSynchronizer::*function)(const VisitPointer&, const std::string&)) {
    pool_.add_job([this, parent = std::move(parent), name = std::move(name), function] {
      if (!is_stopped()) record_status(make_paths(*parent, name), (this->*function)(parent, name));
    });
  }

  void record_status(const CopyPaths& paths, const Status& status) {
    if (status || progress_.is_canceled) return;
    if (is_missing(status) && is_missing(source_.get_entry(paths.source, FinalSymlink::kNoFollow)) && source_root_) {
      has_source_changed_ = true;
      return;
    }
    if (ends_copy(status.error())) is_aborted_ = true;
    if (options_.on_error) options_.on_error(paths, status.error());
    const std::lock_guard lock(mutex_);
    if (status_) status_ = status;
  }

  void record_action(SyncAction action, const std::string& target_path) {
    ++progress_.name_count;
    if (options_.on_action) options_.on_action(action, target_path);
  }

  // If no directory has changed between its two listings, the first ones were all current at one instant.
  void check_listings() {
    std::this_thread::sleep_for(time_granularity_);
    std::atomic<size_t> hash = 0;
    const TreeVisitor visitor{
        [&](const TreeDirectory& directory, const TreeEntry& entry, const std::vector<DirectoryEntry>& children) {
          hash += hash_listing(directory.path, entry, children);
        },
        [&](const std::string& path, const Error& error) {
          record_status({path, root_paths_.target}, Failure(error));
        }};
    walk_directories(source_, root_paths_.source, visitor, pool_, is_aborted_);
    has_source_changed_ = has_source_changed_ || hash != listings_hash_;
  }

  // ---- Directories ----

  Status sync_root() {
    HLFS_TRY_ASSIGN(const OpenEntry source, source_.open_entry(root_paths_.source, FinalSymlink::kFollow));
    if (!is_directory(source.attributes)) return make_error(ErrorCode::kNotDirectory, "the source is no directory");
    source_root_ = source;
    Result<OpenEntry> target = target_.open_entry(root_paths_.target, FinalSymlink::kFollow);
    if (target && !is_directory(target->attributes)) {
      return make_error(ErrorCode::kNotDirectory, "the target is no directory");
    }
    if (target) HLFS_TRY(check_source_ancestors(*target));
    return sync_directory(nullptr, root_paths_, source, std::move(target));
  }

  Status sync_subdirectory(const VisitPointer& parent, const std::string& name) {
    const CopyPaths paths = make_paths(*parent, name);
    HLFS_TRY_ASSIGN(const OpenEntry source, source_.open_child(parent->source, name, FinalSymlink::kNoFollow));
    if (!is_directory(source.attributes)) return make_error(ErrorCode::kBusy, "the source changed its type");
    if (target_root_) HLFS_TRY(check_distinct({paths.source, root_paths_.target}, source, *target_root_));
    Result<OpenEntry> target = make_error(ErrorCode::kNotFound);
    if (parent->target_entry) target = target_.open_child(parent->target, name, FinalSymlink::kNoFollow);
    if (target && !is_directory(target->attributes)) {
      if (!options_.deletes_extra_entries) return make_deletion_error();
      const Status status = remove_file(*parent, paths.target);
      if (!has_error(status, ErrorCode::kIsDirectory)) HLFS_TRY(status);  // Another part may have replaced it.
      target = make_error(ErrorCode::kNotFound);
    }
    return sync_directory(parent, paths, source, std::move(target));
  }

  // A mount can give one directory a path in both trees.
  Status check_distinct(const CopyPaths& paths, const TreeEntry& source, const TreeEntry& target) {
    HLFS_TRY_ASSIGN(const bool is_same, files_.is_same_file({paths.source, paths.target + "/."}, source, target));
    if (is_same) return make_error(ErrorCode::kInvalidArgument, "one of the source and the target contains the other");
    return {};
  }

  // Refuses a source within the target before any change. The traversal finds one behind a bind mount.
  Status check_source_ancestors(const TreeEntry& target) {
    std::optional<FileIdentity> child_identity;
    for (std::string path = root_paths_.source;; path = join_path(path, "..")) {
      const Result<TreeEntry> ancestor = source_.get_entry(path, FinalSymlink::kFollow);
      if (!ancestor) return is_permanent(ancestor.error().code) ? Status() : Failure(ancestor.error());
      if (std::exchange(child_identity, ancestor->get_identity()) == ancestor->get_identity()) return {};
      HLFS_TRY(check_distinct({path, root_paths_.target}, *ancestor, target));
    }
  }

  // Returns kNotFound in a dry run.
  Result<OpenEntry> create_directory(const std::string& path) {
    if (options_.is_dry_run) return make_error(ErrorCode::kNotFound);
    Result<TreeEntry> created = target_.create_directory(path, S_IRWXU);
    if (created) return OpenEntry{std::move(*created)};
    if (!has_error(created, ErrorCode::kExists)) return Failure(created.error());
    HLFS_TRY_ASSIGN(OpenEntry existing, target_.open_entry(path, FinalSymlink::kNoFollow));  // Of another part.
    if (!is_directory(existing.attributes)) return make_error(ErrorCode::kNotDirectory);
    return existing;
  }

  Status sync_directory(const VisitPointer& parent, const CopyPaths& paths, const OpenEntry& source,
                        Result<OpenEntry> target) {
    const bool is_new = is_missing(target);
    if (!is_new) {
      if (!target) return Failure(target.error());
      HLFS_TRY(check_distinct({root_paths_.source, paths.target}, *source_root_, *target));
    }
    const TreeDirectory source_handle = make_directory_handle(paths.source, source);
    HLFS_TRY_ASSIGN(std::vector<DirectoryEntry> entries, source_.list_entries(source_handle));
    record_listing(paths.source, source, entries);
    if (is_new) {
      if (parent) parent->is_modified = true;
      target = create_directory(paths.target);
      if (!target && !options_.is_dry_run) return Failure(target.error());
    }
    if (!parent && target) target_root_ = *target;
    HLFS_TRY_ASSIGN(const VisitPointer visit, begin_visit(parent, paths, source, target, is_new));
    std::vector<DirectoryEntry> target_entries;
    if (target && (!is_new || options_.part_count > 1)) {
      HLFS_TRY_ASSIGN(target_entries, target_.list_entries(visit->target));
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

  Result<VisitPointer> begin_visit(const VisitPointer& parent, const CopyPaths& paths, const OpenEntry& source,
                                   const Result<OpenEntry>& target, bool is_new) {
    HLFS_TRY_ASSIGN(FileMetadata metadata, read_expected_metadata(paths.source, source));
    auto visit = std::make_unique<Visit>(make_directory_handle(paths.source, source), TreeDirectory{paths.target});
    const std::string own_path = paths.target + "/.";  // The root can be a symlink.
    SyncAction action = is_new ? SyncAction::kCopy : SyncAction::kKeep;
    if (target) {
      visit->target = make_directory_handle(paths.target, *target);
      visit->target_entry = *target;
      HLFS_TRY_ASSIGN(Xattrs xattrs, read_archived_xattrs(target_, own_path, *target));
      if (select_metadata_changes(metadata, target->attributes, std::move(xattrs)) && !is_new) {
        action = SyncAction::kUpdate;
      }
      const uint32_t mode = target->attributes.mode();
      if ((mode & S_IRWXU) != S_IRWXU && geteuid() != 0 && !options_.is_dry_run) {
        HLFS_TRY(target_.set_metadata(own_path, {.mode = mode | S_IRWXU}));
        visit->is_modified = true;
      }
    }
    return VisitPointer(visit.release(), [this, parent, paths, own_path, metadata, action](const Visit* finished) {
      const bool needs_metadata = (finished->is_modified || action != SyncAction::kKeep) && !options_.is_dry_run;
      delete finished;
      if (is_stopped()) return;
      const Status status = needs_metadata ? target_.set_metadata(own_path, metadata) : Status();
      record_status(paths, status);
      if (status) record_action(action, paths.target);
    });
  }

  Result<FileMetadata> read_expected_metadata(const std::string& path, const TreeEntry& source) {
    HLFS_TRY_ASSIGN(Xattrs xattrs, read_archived_xattrs(source_, path, source));
    FileMetadata metadata = make_expected_metadata(source.attributes, xattrs);
    if (remove_unsupported_xattrs(xattrs) && options_.on_unsupported_xattr) options_.on_unsupported_xattr(path);
    return metadata;
  }

  // The newest job runs first, so the files precede the subdirectories.
  void add_entry_jobs(const VisitPointer& visit, std::vector<DirectoryEntry> entries,
                      const std::vector<DirectoryEntry>& target_entries) {
    // In hash order, concurrent jobs would reach one shard at a time.
    std::ranges::sort(entries, std::greater(), &DirectoryEntry::name);
    ExtraNames extra_names;
    for (const DirectoryEntry& entry : target_entries) extra_names.emplace(entry.name, entry.type);
    std::vector<std::string> new_names;
    std::vector<std::string> common_names;
    for (const DirectoryEntry& entry : entries) {
      const bool has_target = extra_names.erase(entry.name) > 0;
      if (entry.type == proto::FILE_TYPE_DIRECTORY) {
        add_job(visit, entry.name, &TreeSynchronizer::sync_subdirectory);
      } else if (is_own_file(entry.file_id)) {
        (has_target ? common_names : new_names).push_back(entry.name);
      }
    }
    for (std::string& name : new_names) add_job(visit, std::move(name), &TreeSynchronizer::copy_new_file);
    for (auto begin = common_names.begin(); begin != common_names.end();) {
      const auto end = begin + std::min<ptrdiff_t>(kLookupBatchSize, common_names.end() - begin);
      pool_.add_job([this, visit, names = std::vector(begin, end)] { compare_files(visit, names); });
      begin = end;
    }
    add_removal_jobs(visit, entries, extra_names);
  }

  // ---- Files ----

  void compare_files(const VisitPointer& parent, const std::vector<std::string>& names) {
    if (is_stopped()) return;
    const auto sources = source_.get_child_entries(parent->source, names);
    const auto targets = target_.get_child_entries(parent->target, names);
    for (size_t index = 0; index < names.size() && !is_stopped(); ++index) {
      const CopyPaths paths = make_paths(*parent, names[index]);
      const Result<bool> is_current = is_known_current(paths, sources[index], targets[index]);
      if (!is_current) {
        record_status(paths, Failure(is_current.error()));
      } else if (*is_current) {
        record_action(SyncAction::kKeep, paths.target);
      } else {
        add_job(parent, names[index], &TreeSynchronizer::update_file);
      }
    }
  }

  // Decides the usual case of an unchanged file without opening it.
  Result<bool> is_known_current(const CopyPaths& paths, const Result<TreeEntry>& source,
                                const Result<TreeEntry>& target) {
    HLFS_TRY(source);
    if (is_missing(target)) return false;
    HLFS_TRY(target);
    if (options_.compares_content || source->attributes.link_count() > 1 || !is_regular_file(source->attributes) ||
        !seems_unchanged(source->attributes, target->attributes)) {
      return false;
    }
    HLFS_TRY_ASSIGN(const Xattrs source_xattrs, read_archived_xattrs(source_, paths.source, *source));
    if (!source_xattrs.empty()) return false;
    HLFS_TRY_ASSIGN(Xattrs target_xattrs, read_archived_xattrs(target_, paths.target, *target));
    FileMetadata metadata = make_expected_metadata(source->attributes, {});
    return !select_metadata_changes(metadata, target->attributes, std::move(target_xattrs));
  }

  Result<OpenEntry> open_source_file(const Visit& parent, const std::string& name) {
    HLFS_TRY_ASSIGN(OpenEntry source, source_.open_child(parent.source, name, FinalSymlink::kNoFollow));
    if (is_directory(source.attributes)) return make_error(ErrorCode::kBusy, "the source changed its type");
    return source;
  }

  Status copy_new_file(const VisitPointer& parent, const std::string& name) {
    const CopyPaths paths = make_paths(*parent, name);
    HLFS_TRY_ASSIGN(const OpenEntry source, open_source_file(*parent, name));
    HLFS_TRY(read_expected_metadata(paths.source, source));  // Reports an ACL.
    return copy_file(*parent, paths, source, true);
  }

  Status update_file(const VisitPointer& parent, const std::string& name) {
    const CopyPaths paths = make_paths(*parent, name);
    HLFS_TRY_ASSIGN(const OpenEntry source, open_source_file(*parent, name));
    HLFS_TRY_ASSIGN(FileMetadata metadata, read_expected_metadata(paths.source, source));
    const Result<TreeEntry> target = target_.get_child_entries(parent->target, {&name, 1}).front();
    if (is_missing(target)) return copy_file(*parent, paths, source, true);
    HLFS_TRY(target);
    // A symlink may lead to the file that it would replace.
    if (is_directory(target->attributes) || (is_symlink(source.attributes) && is_regular_file(target->attributes))) {
      if (!options_.deletes_extra_entries) return make_deletion_error();
      if (is_directory(target->attributes)) HLFS_TRY(remove_tree(*parent, parent->target, name));
    }
    HLFS_TRY_ASSIGN(const bool has_content, has_current_content(*parent, name, source, *target));
    if (!has_content) return copy_file(*parent, paths, source, false);
    HLFS_TRY_ASSIGN(Xattrs xattrs, read_archived_xattrs(target_, paths.target, *target));
    const bool needs_update = select_metadata_changes(metadata, target->attributes, std::move(xattrs));
    // An update would also change the names that the source's file lacks.
    const bool needs_copy =
        needs_update && (!source.file || target->attributes.link_count() > source.attributes.link_count());
    if (needs_copy || (source.attributes.link_count() > 1 && !files_.adopt_copy(source, paths.target, *target))) {
      return copy_file(*parent, paths, source, false);
    }
    if (needs_update && !options_.is_dry_run) HLFS_TRY(target_.set_metadata(paths.target, metadata));
    record_action(needs_update ? SyncAction::kUpdate : SyncAction::kKeep, paths.target);
    return {};
  }

  Result<bool> has_current_content(const Visit& parent, const std::string& name, const OpenEntry& source,
                                   const TreeEntry& target) {
    if (!seems_unchanged(source.attributes, target.attributes)) return false;
    if (!options_.compares_content || !source.file) return true;
    HLFS_TRY_ASSIGN(const OpenEntry opened, target_.open_child(parent.target, name, FinalSymlink::kNoFollow));
    if (!seems_unchanged(source.attributes, opened.attributes)) return false;
    return has_equal_content(source, opened);
  }

  Status copy_file(Visit& parent, const CopyPaths& paths, const OpenEntry& source, bool is_new) {
    if (!options_.is_dry_run) {
      parent.is_modified = true;
      HLFS_TRY(files_.copy_entry(source, paths, &parent.target_entry.value().attributes, is_new));
      HLFS_TRY_ASSIGN(const TreeEntry later, source_.get_entry(paths.source, FinalSymlink::kNoFollow));
      if (!seems_unchanged(source.attributes, later.attributes)) has_source_changed_ = true;
    }
    record_action(SyncAction::kCopy, paths.target);
    return {};
  }

  // ---- Removals ----

  void add_removal_jobs(const VisitPointer& visit, const std::vector<DirectoryEntry>& source_entries,
                        const ExtraNames& extra_names) {
    std::optional<std::set<std::optional<std::string>>> foreign_stems;  // Of the files of other parts.
    for (const auto& [extra_name, type] : extra_names) {
      const std::string name(extra_name);
      if (const std::optional<std::string> stem = get_temporary_stem(name);
          stem && type != proto::FILE_TYPE_DIRECTORY) {
        if (!foreign_stems) {
          foreign_stems.emplace();
          for (const DirectoryEntry& entry : source_entries) {
            if (is_own_file(entry.file_id)) continue;
            foreign_stems->insert(get_temporary_stem(make_marked_temporary_path(entry.name, kTemporaryMarker)));
          }
        }
        if (!foreign_stems->contains(stem)) add_job(visit, name, &TreeSynchronizer::remove_temporary_file);
      } else if (options_.deletes_extra_entries && is_own_file(std::hash<std::string>()(name))) {
        add_job(visit, name, &TreeSynchronizer::remove_extra_entry);
      }
    }
  }

  Status remove_temporary_file(const VisitPointer& parent, const std::string& name) {
    return remove_file(*parent, join_path(parent->target.path, name));
  }

  Status remove_extra_entry(const VisitPointer& parent, const std::string& name) {
    return remove_tree(*parent, parent->target, name);
  }

  Status remove_file(Visit& visit, const std::string& path) {
    if (!options_.is_dry_run) {
      visit.is_modified = true;
      if (Status status = target_.unlink(path); !status) return is_missing(status) ? Status() : status;
    }
    record_action(SyncAction::kDelete, path);
    return {};
  }

  // Stops at the first error.
  Status remove_tree(Visit& visit, const TreeDirectory& parent, const std::string& name) {
    const std::string path = join_path(parent.path, name);
    const Result<TreeEntry> entry = target_.get_child_entries(parent, {&name, 1}).front();
    if (is_missing(entry)) return {};
    HLFS_TRY(entry);
    if (!is_directory(entry->attributes)) return remove_file(visit, path);
    if (entry->device_id != std::get<0>(parent.identity)) {
      return make_error(ErrorCode::kBusy, "{} is a mount point, whose files are not deleted", path);
    }
    HLFS_TRY(check_distinct({root_paths_.source, path}, source_root_.value(), *entry));
    const uint32_t mode = entry->attributes.mode();
    if ((mode & S_IRWXU) != S_IRWXU && !options_.is_dry_run) {
      HLFS_TRY(target_.set_metadata(path, {.mode = mode | S_IRWXU}));
    }
    const TreeDirectory directory{path, entry->get_identity()};
    HLFS_TRY_ASSIGN(const std::vector<DirectoryEntry> children, target_.list_entries(directory));
    for (const DirectoryEntry& child : children) {
      if (is_stopped()) return {};
      HLFS_TRY(child.type == proto::FILE_TYPE_DIRECTORY ? remove_tree(visit, directory, child.name)
                                                        : remove_file(visit, join_path(path, child.name)));
    }
    if (is_stopped()) return {};
    visit.is_modified = true;
    if (!options_.is_dry_run) HLFS_TRY(target_.remove_directory(path));
    record_action(SyncAction::kDelete, path);
    return {};
  }

  FileTree& source_;
  FileTree& target_;
  const CopyPaths& root_paths_;
  const SyncOptions& options_;
  TransferProgress& progress_;
  const CopyOptions copy_options_{.is_recursive = true,
                                  .may_replace_file_with_symlink = options_.deletes_extra_entries,
                                  .metadata_rule = MetadataRule::kArchive,
                                  .temporary_marker = std::string(kTemporaryMarker)};
  FileCopier files_{source_, target_, copy_options_, progress_};
  std::optional<TreeEntry> source_root_;  // Both are set before the first job.
  std::optional<TreeEntry> target_root_;
  std::atomic<size_t> listings_hash_ = 0;
  std::atomic<bool> has_source_changed_ = false;
  std::atomic<bool> is_aborted_ = false;
  std::mutex mutex_;  // Guards the next two members.
  Status status_;
  Duration time_granularity_{};
  JobPool pool_{options_.thread_count};
};

}  // namespace

Status sync_trees(FileTree& source, FileTree& target, const CopyPaths& paths, const SyncOptions& options,
                  TransferProgress& progress) {
  return TreeSynchronizer(source, target, paths, options, progress).sync_all();
}

}  // namespace hlfs
