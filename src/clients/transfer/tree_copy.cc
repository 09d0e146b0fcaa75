#include "transfer/tree_copy.h"

#include <sys/stat.h>

#include <algorithm>
#include <shared_mutex>

#include "transfer/case_collisions.h"
#include "transfer/file_copy.h"
#include "transfer/job_pool.h"
#include "transfer/listing_history.h"
#include "transfer/tree_walk.h"

namespace hlfs {
namespace {

constexpr int kMaximumPassCount = 10;

// kFileDeleted distinguishes a missing source from a missing directory of the target.
template <class T>
Result<T> mark_missing_source(Result<T> result) {
  if (is_missing(result)) return make_error(ErrorCode::kFileDeleted, "the source was removed during the copy");
  return result;
}

Result<OpenEntry> open_source(FollowedSymlinks followed, const std::function<Result<OpenEntry>(FinalSymlink)>& open) {
  Result<OpenEntry> entry = open(FinalSymlink::kNoFollow);
  if (!entry || !is_symlink(entry->attributes) || followed == FollowedSymlinks::kNone) return entry;
  Result<OpenEntry> resolved = open(FinalSymlink::kFollow);
  const bool is_unresolvable = is_missing(resolved) || has_error(resolved, ErrorCode::kNotDirectory) ||
                               has_error(resolved, ErrorCode::kSymlinkLoop) ||
                               has_error(resolved, ErrorCode::kNameTooLong);
  if (is_unresolvable) return entry;
  if (!resolved || resolved->file || (followed == FollowedSymlinks::kAll && is_directory(resolved->attributes))) {
    return resolved;
  }
  return entry;
}

class TreeCopier {
 public:
  TreeCopier(FileTree& source, FileTree& target, const std::vector<CopyPaths>& operands, const CopyOptions& options,
             TransferProgress& progress)
      : source_(source), target_(target), operands_(operands), options_(options), progress_(progress) {}

  Status copy_all() {
    // The contents of SOURCE/. can have the same targets as another source, and the later source must prevail.
    const bool may_overlap =
        std::ranges::any_of(operands_, [](const CopyPaths& paths) { return paths.target.ends_with("/."); });
    const size_t batch_size = may_overlap ? 1 : operands_.size();
    for (size_t index = 0; index < operands_.size(); index += batch_size) copy_operands(index, index + batch_size);
    return status_ && progress_.is_canceled ? make_error(ErrorCode::kCanceled) : status_;
  }

 private:
  struct SourceDirectory {
    TreeDirectory handle;
    ListedDirectory* listed;
  };

  struct TargetDirectory {
    TreeDirectory handle;
    TreeEntry entry;
    bool is_created;
  };

  // One visit of a directory. Its guard sets the target's metadata when the last job below it has finished.
  struct Visit {
    SourceDirectory source;
    Timestamp change_time;                  // Of the source, from before its listing.
    std::optional<TargetDirectory> target;  // Empty if the source is only traversed.
    ScopeGuard metadata_guard;
  };

  using VisitPointer = std::shared_ptr<const Visit>;

  // The copy of a directory whose parent is not copied.
  struct TargetRoot {
    std::string path;
    TreeEntry entry;
  };

  bool is_stopped() const { return is_aborted_ || progress_.is_canceled; }

  void copy_operands(size_t begin_index, size_t end_index) {
    history_ = std::make_unique<ListingHistory>();
    source_roots_.clear();
    for (size_t index = end_index; index-- > begin_index;) {  // The newest job runs first.
      add_job(operands_[index], [this, index](const CopyPaths& paths) { return copy_operand(paths, index); });
    }
    finish_pass_jobs();
    for (int pass_count = 1; !is_stopped() && history_->finish_pass(); ++pass_count) {
      if (pass_count == kMaximumPassCount) {
        record_status(history_->get_changed_directory(),
                      make_error(ErrorCode::kBusy,
                                 "the source changed during each of {} passes, so the copy may lack a renamed entry",
                                 pass_count));
        break;
      }
      history_->begin_pass(source_, pool_);
      for (const SourceDirectory& root : source_roots_) {
        add_job(root.listed->paths, [this, &root](const CopyPaths& /*paths*/) { return revisit_root(root); });
      }
      finish_pass_jobs();
    }
    if (options_.ignores_removed_entries) return;
    for (const CopyPaths& paths : history_->get_removed_entries()) {
      record_status(paths, make_error(ErrorCode::kNotFound));
    }
  }

  void finish_pass_jobs() {
    pool_.finish_jobs();
    is_copying_deferred_files_ = true;
    // The newest job runs first.
    for (; !deferred_jobs_.empty(); deferred_jobs_.pop_back()) pool_.add_job(std::move(deferred_jobs_.back()));
    pool_.finish_jobs();
    is_copying_deferred_files_ = false;
  }

  // A file with several names waits for the end of the pass, unless it has a copy: another of its names may lead to an
  // identical file in the target, which a new copy would separate from its other links.
  Result<bool> defer_linked_file(const CopyPaths& paths, const OpenEntry& entry,
                                 const ListingHistory::NewEntry& new_entry, const VisitPointer& parent) {
    if (!entry.file || entry.attributes.link_count() <= 1 || options_.metadata_rule != MetadataRule::kPreserve ||
        is_target_new_ || is_copying_deferred_files_) {
      return false;
    }
    HLFS_TRY_ASSIGN(const bool has_copy, files_.find_linked_copy(entry, make_target_path(paths.target, parent.get())));
    if (has_copy) return false;
    const std::lock_guard lock(mutex_);
    deferred_jobs_.emplace_back([this, paths, new_entry, parent] {
      if (!is_stopped()) record_status(paths, copy_listed_entry(paths, new_entry, parent));
    });
    return true;
  }

  template <class Function>
  void add_job(CopyPaths paths, Function function) {
    pool_.add_job([this, paths = std::move(paths), function = std::move(function)] {
      if (!is_stopped()) record_status(paths, function(paths));
    });
  }

  void record_status(const CopyPaths& paths, const Status& status) {
    if (status) return;
    if (ends_copy(status.error())) is_aborted_ = true;
    if (options_.on_error) options_.on_error(paths, status.error());
    const std::lock_guard lock(mutex_);
    if (status_) status_ = status;
  }

  Status copy_operand(const CopyPaths& paths, size_t operand_index) {
    const auto open = [&](FinalSymlink symlink) { return source_.open_entry(paths.source, symlink); };
    const Result<OpenEntry> entry =
        options_.is_recursive ? open_source(paths.followed_symlinks, open) : open(FinalSymlink::kFollow);
    if (options_.ignores_missing_operands && is_missing(entry)) return {};
    if (!entry) return Failure(entry.error());
    if (is_directory(entry->attributes)) {
      if (!options_.is_recursive && !options_.select_entries) {
        return make_error(ErrorCode::kIsDirectory, "the source is a directory; use -r");
      }
      const SourceDirectory root{make_directory_handle(paths.source, *entry),
                                 &history_->add_directory(paths, entry->get_identity(), operand_index, nullptr, "")};
      HLFS_TRY(visit_directory(root, *entry, nullptr));
      const std::lock_guard lock(mutex_);
      source_roots_.push_back(root);
    } else if (paths.is_only_traversed) {
      return make_error(ErrorCode::kNotDirectory);
    } else {
      HLFS_TRY(files_.copy_operand(*entry, paths));
    }
    ++progress_.name_count;
    return {};
  }

  Status copy_listed_entry(const CopyPaths& paths, const ListingHistory::NewEntry& entry, const VisitPointer& parent) {
    Status status = copy_child(paths, entry, parent);
    if (!has_error(status, ErrorCode::kFileDeleted)) return status;
    HLFS_TRY(check_not_replaced(*parent->source.listed));
    history_->add_missing_entry(parent->source.handle, *parent->source.listed, entry.listed, paths, false);
    return {};
  }

  Status copy_child(const CopyPaths& paths, const ListingHistory::NewEntry& new_entry, const VisitPointer& parent) {
    const SourceDirectory& directory = parent->source;
    const DirectoryEntry& listed = new_entry.listed;
    bool has_listed_id = true;
    const auto open = [&](FinalSymlink symlink) {
      Result<OpenEntry> entry = source_.open_child(directory.handle, listed.name, symlink);
      if (entry && symlink == FinalSymlink::kNoFollow) has_listed_id = get_file_id(entry->attributes) == listed.file_id;
      return entry;
    };
    HLFS_TRY_ASSIGN(const OpenEntry entry, mark_missing_source(open_source(paths.followed_symlinks, open)));
    if (!has_listed_id) HLFS_TRY(record_unexpected_file(paths, listed, *parent));
    if (history_->skip_copied_entry(*directory.listed, listed, entry)) return {};
    if (is_directory(entry.attributes)) {
      ListedDirectory& child = history_->add_directory(paths, entry.get_identity(), directory.listed->operand_index,
                                                       directory.listed, listed.name);
      HLFS_TRY(visit_directory({make_directory_handle(paths.source, entry), &child}, entry, parent));
    } else if (!paths.is_only_traversed) {
      HLFS_TRY_ASSIGN(const bool is_deferred, defer_linked_file(paths, entry, new_entry, parent));
      if (is_deferred) return {};
      HLFS_TRY(copy_file(paths, entry, *parent, new_entry.is_replacement));
    }
    if (has_listed_id) history_->add_copied_entry(listed.file_id, entry);
    ++progress_.name_count;
    return {};
  }

  Status copy_file(const CopyPaths& paths, const OpenEntry& entry, const Visit& parent, bool is_replacement) {
    std::shared_lock shared_lock(replacement_mutex_, std::defer_lock);
    std::unique_lock exclusive_lock(replacement_mutex_, std::defer_lock);
    is_replacement ? exclusive_lock.lock() : shared_lock.lock();
    if (!options_.is_recursive && entry.file) return files_.copy_operand(entry, paths);  // A match of a pattern.
    if (!parent.target) return files_.copy_entry(entry, paths, {});
    return files_.copy_entry(entry, paths,
                             {make_target_path(paths.target, &parent).directory, &parent.target->entry.attributes,
                              parent.target->is_created});
  }

  // CopyOptions::select_entries can name a target in any directory.
  static TargetPath make_target_path(const std::string& path, const Visit* parent) {
    if (parent == nullptr || !parent->target) return {path};
    const TreeDirectory& directory = parent->target->handle;
    const std::string prefix = get_parent_prefix(path);
    return {path, prefix == directory.path || prefix == directory.path + "/" ? &directory : nullptr};
  }

  // The name has been replaced, or its two ids always differ, as those of a mount point and on overlayfs.
  Status record_unexpected_file(const CopyPaths& paths, const DirectoryEntry& listed, const Visit& parent) {
    const SourceDirectory& directory = parent.source;
    HLFS_TRY_ASSIGN(const TreeEntry current, mark_missing_source(source_.get_directory_entry(directory.handle)));
    if (listed.type != proto::FILE_TYPE_DIRECTORY && current.attributes.change_time() != parent.change_time) {
      history_->add_missing_entry(directory.handle, *directory.listed, listed, paths, true);
    } else {
      history_->request_pass(*directory.listed);
    }
    return {};
  }

  // The removal of a directory's old version must not leave a partial copy of that version without an error.
  Status check_not_replaced(const ListedDirectory& directory) {
    const Result<TreeEntry> current = source_.get_entry(directory.paths.source, FinalSymlink::kFollow);
    if (!current && !is_permanent(current.error().code)) return Failure(current.error());
    if (current && current->get_identity() == directory.identity) return {};
    if (!current && directory.parent != nullptr) return check_not_replaced(*directory.parent);
    return make_error(ErrorCode::kBusy, "the directory was replaced or removed during the copy");
  }

  Status revisit_root(const SourceDirectory& root) {
    const Status status =
        mark_missing_source(source_.get_directory_entry(root.handle)).and_then([&](const TreeEntry& entry) {
          return visit_directory(root, entry, nullptr);
        });
    return has_error(status, ErrorCode::kFileDeleted) ? check_not_replaced(*root.listed) : status;
  }

  Status revisit_child(const SourceDirectory& parent, const std::string& name, ListedDirectory& listed) {
    const auto open = [&](FinalSymlink symlink) { return source_.open_child(parent.handle, name, symlink); };
    Status status =
        mark_missing_source(open_source(listed.paths.followed_symlinks, open)).and_then([&](const OpenEntry& entry) {
          if (entry.get_identity() != listed.identity) return Status(make_error(ErrorCode::kFileDeleted));
          return visit_directory({make_directory_handle(join_path(parent.handle.path, name), entry), &listed}, entry,
                                 nullptr);
        });
    if (!has_error(status, ErrorCode::kFileDeleted)) return status;
    history_->detach_directory(parent.handle, *parent.listed, name, listed);
    return {};
  }

  Status visit_directory(const SourceDirectory& directory, const TreeEntry& entry, VisitPointer parent) {
    const auto subdirectories = history_->begin_visit(*directory.listed);
    if (!subdirectories) return {};
    for (const auto& [name, listed] : *subdirectories) {
      add_job(listed->paths, [this, directory, name, listed](const CopyPaths& /*paths*/) {
        return revisit_child(directory, name, *listed);
      });
    }
    Status status = copy_new_entries(directory, entry, std::move(parent));
    if (!status && status.error().code != ErrorCode::kFileDeleted) history_->end_visits(*directory.listed);
    return status;
  }

  Status copy_new_entries(const SourceDirectory& directory, const TreeEntry& entry, VisitPointer parent) {
    ListedDirectory& listed = *directory.listed;
    if (listed.parent != nullptr) HLFS_TRY(check_outside_target(listed.paths, entry));
    HLFS_TRY_ASSIGN(ListingHistory::Listing listing,
                    mark_missing_source(
                        history_->list_new_entries(source_, directory.handle, listed, entry.attributes.change_time())));
    auto& entries = listing.entries;
    if (!listing.is_first && entries.empty()) return {};
    // The newest job runs first. In hash order, concurrent jobs would reach one shard at a time.
    std::ranges::sort(entries,
                      [](const auto& left, const auto& right) { return left.listed.name > right.listed.name; });
    HLFS_TRY_ASSIGN(const VisitPointer visit,
                    prepare_target(directory, entry.attributes, listing.change_time, std::move(parent)));
    std::vector<DirectoryEntry> listed_entries;
    listed_entries.reserve(entries.size());
    for (ListingHistory::NewEntry& new_entry : entries) listed_entries.push_back(std::move(new_entry.listed));
    HLFS_TRY_ASSIGN(EntrySelection selection, select_entries(listed, listed_entries));
    std::set<std::string> colliding_names;
    if (visit->target) {
      HLFS_TRY_ASSIGN(colliding_names, find_case_collisions(target_, visit->target->handle, listed_entries));
    }
    for (size_t index = 0; index < entries.size(); ++index) {
      std::optional<CopyPaths>& paths = selection.at(index);
      if (paths && colliding_names.contains(listed_entries[index].name)) {
        record_status(*paths,
                      make_error(ErrorCode::kExists, "the target ignores case, and the source has this name twice"));
      } else if (paths) {
        ListingHistory::NewEntry child{std::move(listed_entries[index]), entries[index].is_replacement};
        add_job(std::move(*paths), [this, child = std::move(child), visit](const CopyPaths& child_paths) {
          return copy_listed_entry(child_paths, child, visit);
        });
      }
    }
    return {};
  }

  Result<EntrySelection> select_entries(const ListedDirectory& directory, const std::vector<DirectoryEntry>& entries) {
    const CopyPaths& paths = directory.paths;
    if (options_.select_entries) return options_.select_entries(directory.operand_index, paths, entries);
    EntrySelection selection;
    for (const DirectoryEntry& entry : entries) {
      selection.emplace_back(CopyPaths{paths.source + "/" + entry.name, paths.target + "/" + entry.name});
    }
    return selection;
  }

  Status check_outside_target(const CopyPaths& paths, const TreeEntry& entry) {
    std::unique_lock lock(mutex_);
    const auto [begin, end] = target_roots_.equal_range(source_.get_inode_number(entry));
    const std::vector<std::pair<uint64_t, TargetRoot>> candidates(begin, end);
    lock.unlock();
    for (const auto& [inode_number, root] : candidates) {
      HLFS_TRY_ASSIGN(const bool is_root, files_.is_same_file({paths.source, root.path}, entry, root.entry));
      if (is_root) return make_error(ErrorCode::kInvalidArgument, "cannot copy a directory into itself");
    }
    return {};
  }

  Result<VisitPointer> prepare_target(const SourceDirectory& directory, const Attributes& attributes,
                                      Timestamp change_time, VisitPointer parent) {
    const ListedDirectory& listed = *directory.listed;
    const CopyPaths& paths = listed.paths;
    std::optional<TargetDirectory> target_directory;
    std::optional<FileMetadata> metadata;
    if (!paths.is_only_traversed) {
      const TargetPath target_path = make_target_path(paths.target, parent.get());
      HLFS_TRY_ASSIGN(TargetDirectory target, ensure_directory(target_path, attributes));
      if (target.is_created || options_.metadata_rule == MetadataRule::kPreserve) {
        metadata = make_directory_metadata(attributes, get_inherited_group(target.entry.attributes));
        HLFS_TRY(restrict_target(target, *metadata));
        target.handle.may_add_owner_access = true;
      }
      if (target.is_created && target_path.directory == nullptr) {
        HLFS_TRY(target_.flush_directory(paths.target + "/.."));
      }
      if (target.is_created && listed.parent == nullptr && operands_.size() == 1) is_target_new_ = true;
      target_directory = target;
      if (listed.parent == nullptr || listed.parent->paths.is_only_traversed) {
        const std::lock_guard lock(mutex_);
        target_roots_.emplace(target_.get_inode_number(target.entry), TargetRoot{paths.target, target.entry});
      }
    }
    std::optional<TreeDirectory> handle;
    if (target_directory) handle = target_directory->handle;
    return std::make_shared<const Visit>(directory, change_time, std::move(target_directory),
                                         ScopeGuard([this, &paths, handle, metadata, parent = std::move(parent)] {
                                           if (handle && !is_stopped())
                                             record_status(paths, finish_directory(*handle, metadata));
                                         }));
  }

  // Before `target` receives files, takes away each permission that `metadata` lacks.
  Status restrict_target(const TargetDirectory& target, const FileMetadata& metadata) {
    const Result<Xattrs> xattrs = target_.is_local() ? target_.read_xattrs(target.handle.path) : Xattrs();
    const bool has_acl = !xattrs || contains_acl(*xattrs);
    if (target.is_created && !has_acl) return {};  // ensure_directory has chosen its mode.
    HLFS_TRY(restrict_directory(target_, target.handle, target.entry.attributes, has_acl, metadata));
    return {};
  }

  Status finish_directory(const TreeDirectory& directory, const std::optional<FileMetadata>& metadata) {
    if (metadata) HLFS_TRY(target_.set_directory_metadata(directory, *metadata));
    return target_.flush_directory(directory.path);
  }

  FileMetadata make_directory_metadata(const Attributes& source, std::optional<uint32_t> inherited_group_id) const {
    return make_copy_metadata(source, inherited_group_id, options_.metadata_rule, files_.get_umask());
  }

  // Never descends through a symlink, which could lead out of the target tree. A new directory has S_ISGID only if it
  // has inherited that.
  Result<TargetDirectory> ensure_directory(const TargetPath& target, const Attributes& source) {
    const FileMetadata metadata = make_directory_metadata(source, std::nullopt);
    const uint32_t mode = metadata.group_id ? restrict_mode_for_any_group(metadata.mode) : metadata.mode;
    Result<OpenEntry> entry = target_.create_directory(target, (mode | S_IRWXU) & ~S_ISGID);
    const bool is_created = entry.has_value();
    if (has_error(entry, ErrorCode::kExists)) {
      entry = target.directory == nullptr
                  ? target_.open_entry(target.path, FinalSymlink::kNoFollow)
                  : target_.open_child(*target.directory, get_last_name(target.path), FinalSymlink::kNoFollow);
    }
    if (!entry) return Failure(entry.error());
    HLFS_TRY(files_.check_replaced_symlink(source, entry->attributes));
    if (!is_directory(entry->attributes)) return make_error(ErrorCode::kNotDirectory);
    return TargetDirectory{make_target_handle(target.path, *entry), *entry, is_created};
  }

  FileTree& source_;
  FileTree& target_;
  const std::vector<CopyPaths>& operands_;
  const CopyOptions& options_;
  TransferProgress& progress_;
  FileCopier files_{source_, target_, options_, progress_};
  std::unique_ptr<ListingHistory> history_;  // Of the operands that are being copied.
  std::atomic<bool> is_aborted_ = false;
  std::atomic<bool> is_target_new_ = false;
  bool is_copying_deferred_files_ = false;  // Changes only while no job runs.
  std::shared_mutex replacement_mutex_;     // No copy is overwritten while another job links to it.
  std::mutex mutex_;                        // Guards the next four members.
  Status status_;
  std::vector<std::function<void()>> deferred_jobs_;
  std::vector<SourceDirectory> source_roots_;         // Grows only in the first pass.
  std::multimap<uint64_t, TargetRoot> target_roots_;  // By inode number.
  JobPool pool_{options_.thread_count};
};

}  // namespace

Status copy_trees(FileTree& source, FileTree& target, const std::vector<CopyPaths>& operands,
                  const CopyOptions& options, TransferProgress& progress) {
  return TreeCopier(source, target, operands, options, progress).copy_all();
}

}  // namespace hlfs
