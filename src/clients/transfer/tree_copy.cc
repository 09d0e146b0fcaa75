#include "transfer/tree_copy.h"

#include <sys/stat.h>
#include <unistd.h>

#include <map>
#include <optional>

#include "library/temporary_path.h"
#include "transfer/job_pool.h"

namespace hlfs {
namespace {

constexpr int kMaximumSymlinkCount = 40;

using CreateFunction = std::function<Status(const std::string& path)>;

// Runs `create` on a temporary name, and renames that to `path`.
Status replace_file(FileTree& tree, const std::string& path, const CreateFunction& create) {
  const std::string temporary_path = make_temporary_path(path);
  Status status = create(temporary_path);
  if (has_error(status, ErrorCode::kExists)) return status;
  if (status) status = tree.rename(temporary_path, path);
  if (!status && is_permanent(status.error().code)) std::ignore = tree.unlink(temporary_path);
  return status;
}

// For a `create` whose file is complete at once.
Status create_or_replace_file(FileTree& tree, const std::string& path, const CreateFunction& create) {
  Status status = create(path);
  return has_error(status, ErrorCode::kExists) ? replace_file(tree, path, create) : status;
}

// Copies [offset, end), or up to the end of `source`, and returns the offset that it reached.
Result<uint64_t> copy_range(TreeFile& source, TreeFile& target, uint64_t offset, uint64_t end,
                            TransferProgress& progress) {
  while (offset < end) {
    const size_t length = std::min(end - offset, kTransferBlockBytes - offset % kTransferBlockBytes);
    HLFS_TRY_ASSIGN(const Buffer data, source.read(offset, length));
    if (data.empty()) break;
    HLFS_TRY(target.write(offset, data));
    offset += data.size();
    progress.byte_count += data.size();
  }
  return offset;
}

Status copy_data_ranges(TreeFile& source, TreeFile& target, uint64_t size, TransferProgress& progress) {
  uint64_t offset = 0;
  while (offset < size) {
    const Result<uint64_t> data_offset = source.seek(offset, SeekTarget::kData);
    if (has_error(data_offset, ErrorCode::kPastEndOfFile) || (data_offset && *data_offset >= size)) break;
    HLFS_TRY(data_offset);
    HLFS_TRY_ASSIGN(const uint64_t hole_offset, source.seek(*data_offset, SeekTarget::kHole));
    HLFS_TRY_ASSIGN(offset, copy_range(source, target, *data_offset, std::min(hole_offset, size), progress));
    if (offset == *data_offset) return make_error(ErrorCode::kBusy, "the file shrank during the copy");
  }
  if (offset < size) {
    HLFS_TRY_ASSIGN(const Buffer last_byte, source.read(size - 1, 1));
    if (last_byte.empty()) return make_error(ErrorCode::kBusy, "the file shrank during the copy");
    HLFS_TRY(target.truncate(size));
  }
  return target.close();
}

// Returns `path` up to and including its last slash.
std::string get_parent_prefix(const std::string& path) { return path.substr(0, path.rfind('/') + 1); }

// Returns the path of the file that the final symlink of `path` names, or `path` if it is no symlink.
Result<std::string> resolve_final_symlink(FileTree& tree, std::string path) {
  for (int symlink_count = 0; symlink_count <= kMaximumSymlinkCount; ++symlink_count) {
    const Result<TreeEntry> entry = tree.get_entry(path, FinalSymlink::kNoFollow);
    if (has_error(entry, ErrorCode::kNotFound)) {
      if (symlink_count == 0) return path;
      return make_error(ErrorCode::kNotFound, "the target is a dangling symlink");
    }
    HLFS_TRY(entry);
    if (!is_symlink(entry->attributes)) {
      if (symlink_count == 0 || is_regular_file(entry->attributes)) return path;
      return make_error(ErrorCode::kInvalidArgument, "the target is a symlink to a directory or a special file");
    }
    // The kernel applies fs.protected_symlinks only if it follows the symlink itself.
    if (const auto file = tree.get_entry(path, FinalSymlink::kFollow); !has_error(file, ErrorCode::kNotFound))
      HLFS_TRY(file);
    const std::string& link_target = entry->attributes.symlink_target();
    path.replace(link_target.starts_with('/') ? 0 : path.rfind('/') + 1, std::string::npos, link_target);
  }
  return make_error(ErrorCode::kSymlinkLoop);
}

// Whether `path`, after its final symlinks, is the name `file_path`. Another hard link is not.
Result<bool> compare_resolved_name(FileTree& tree, const std::string& path, FileTree& file_tree,
                                   const std::string& file_path, const FileComparator& is_same_file) {
  HLFS_TRY_ASSIGN(const std::string resolved_path, resolve_final_symlink(tree, path));
  const std::string parent = get_parent_prefix(resolved_path);
  const std::string file_parent = get_parent_prefix(file_path);
  if (resolved_path.substr(parent.size()) != file_path.substr(file_parent.size())) return false;
  HLFS_TRY_ASSIGN(const TreeEntry directory, tree.get_entry(parent + ".", FinalSymlink::kFollow));
  HLFS_TRY_ASSIGN(const TreeEntry file_directory, file_tree.get_entry(file_parent + ".", FinalSymlink::kFollow));
  return is_same_file(directory, file_directory);
}

Failure make_same_file_error() {
  return make_error(ErrorCode::kInvalidArgument, "the source is a symlink to the same file");
}

// Whether two regular files have the same mode, modification time and content.
Result<bool> is_identical_copy(const OpenEntry& source, const OpenEntry& target) {
  const auto get_metadata = [](const Attributes& file) {
    return std::tuple(file.mode(), file.size(), file.modify_time());
  };
  if (get_metadata(source.attributes) != get_metadata(target.attributes)) return false;
  for (uint64_t offset = 0; offset < source.attributes.size(); offset += kTransferBlockBytes) {
    HLFS_TRY_ASSIGN(const Buffer source_data, source.file->read(offset, kTransferBlockBytes));
    HLFS_TRY_ASSIGN(const Buffer target_data, target.file->read(offset, kTransferBlockBytes));
    if (source_data.get_view() != target_data.get_view()) return false;
  }
  return true;
}

// The copy belongs to this process's user, who must not become the target of another user's setuid program.
void clear_foreign_privileges(Attributes& attributes) {
  if (is_directory(attributes)) return;
  if (attributes.user_id() != geteuid()) attributes.set_mode(attributes.mode() & ~S_ISUID);
  if (attributes.group_id() != getegid()) attributes.set_mode(attributes.mode() & ~S_ISGID);
}

class TreeCopier {
 public:
  TreeCopier(FileTree& source, FileTree& target, const CopyOptions& options, TransferProgress& progress)
      : source_(source), target_(target), options_(options), progress_(progress) {}

  Status copy_all(const std::vector<CopyPaths>& all_paths) {
    // The contents of SOURCE/. can have the same targets as another source, and the later source must prevail.
    const bool may_overlap =
        std::ranges::any_of(all_paths, [](const CopyPaths& paths) { return paths.target.ends_with("/."); });
    std::optional<JobPool> pool;
    for (const CopyPaths& paths : all_paths) {
      if (may_overlap) finish_jobs(pool);
      if (!pool) pool.emplace(options_.thread_count);
      add_copy(*pool, paths, nullptr);
    }
    finish_jobs(pool);
    return status_;
  }

 private:
  // The copy to which the other names of a source file are linked.
  struct FirstCopy {
    std::mutex mutex;
    std::string path;
    std::optional<FileIdentity> identity;
  };

  // The target of a source directory that the caller has named.
  struct TargetRoot {
    std::string path;
    TreeEntry entry;
  };

  struct ParentDirectory {
    TreeDirectory source;
    std::shared_ptr<const TargetRoot> target_root;
    ScopeGuard metadata_guard;
  };

  // Sets a directory's mode and times when the last job below it has finished.
  using DirectoryGuard = std::shared_ptr<ParentDirectory>;

  void add_copy(JobPool& pool, CopyPaths paths, DirectoryGuard parent) {
    pool.add_job([this, &pool, paths = std::move(paths), parent = std::move(parent)] {
      if (!is_aborted_) record_status(paths, copy_entry(pool, paths, parent));
    });
  }

  // A refused symlink is tried once more at the end, because it may lead through another one that the copy replaces.
  void finish_jobs(std::optional<JobPool>& pool) {
    pool.reset();
    if (refused_symlinks_.empty()) return;
    is_repeating_symlinks_ = true;
    pool.emplace(1);
    for (auto& [paths, parent] : std::exchange(refused_symlinks_, {})) add_copy(*pool, paths, std::move(parent));
    pool.reset();
    is_repeating_symlinks_ = false;
  }

  void record_status(const CopyPaths& paths, const Status& status) {
    if (status) return;
    if (!is_permanent(status.error().code) || status.error().code == ErrorCode::kNoSpace) is_aborted_ = true;
    if (options_.on_error) options_.on_error(paths, status.error());
    const std::lock_guard lock(mutex_);
    if (status_) status_ = status;
  }

  Status copy_entry(JobPool& pool, CopyPaths paths, const DirectoryGuard& parent) {
    const FinalSymlink symlink = options_.is_recursive ? FinalSymlink::kNoFollow : FinalSymlink::kFollow;
    HLFS_TRY_ASSIGN(OpenEntry entry,
                    parent ? source_.open_child(parent->source, paths.source.substr(parent->source.path.size() + 1))
                           : source_.open_entry(paths.source, symlink));
    clear_foreign_privileges(entry.attributes);
    if (!parent && entry.file) {
      HLFS_TRY_ASSIGN(paths.target, resolve_final_symlink(target_, paths.target));
    }
    if (is_symlink(entry.attributes)) {
      HLFS_TRY_ASSIGN(const bool is_loop, check_symlink_replacement(paths, entry.attributes.symlink_target()));
      if (is_loop && is_repeating_symlinks_) return make_same_file_error();
      if (is_loop) {
        const std::lock_guard lock(mutex_);
        refused_symlinks_.emplace_back(paths, parent);
        return {};
      }
    }
    if (is_directory(entry.attributes)) {
      HLFS_TRY(copy_directory(pool, paths, entry, parent));
    } else if (!entry.file && !options_.is_recursive && options_.copy_stream) {
      HLFS_TRY(options_.copy_stream(paths));
    } else if (entry.attributes.link_count() > 1) {
      HLFS_TRY(copy_or_link_file(entry, paths));
    } else {
      HLFS_TRY(copy_file(entry, paths));
    }
    ++progress_.name_count;
    return {};
  }

  // Refuses to replace the file that the source symlink names. Returns whether its copy would name that file.
  Result<bool> check_symlink_replacement(const CopyPaths& paths, const std::string& link_text) {
    const Result<TreeEntry> replaced = target_.get_entry(paths.target, FinalSymlink::kNoFollow);
    if (!replaced && !is_permanent(replaced.error().code)) return Failure(replaced.error());
    if (!replaced || !is_regular_file(replaced->attributes)) return false;
    if (options_.is_same_file) {
      const Result<bool> is_same_name =
          compare_resolved_name(source_, paths.source, target_, paths.target, options_.is_same_file);
      if (!is_same_name && !is_permanent(is_same_name.error().code)) return Failure(is_same_name.error());
      // This copy may have closed the loop by replacing a symlink that led to the target.
      if (is_same_name ? *is_same_name : has_error(is_same_name, ErrorCode::kSymlinkLoop))
        return make_same_file_error();
    }
    const std::string link_path = link_text.starts_with('/') ? link_text : get_parent_prefix(paths.target) + link_text;
    return resolves_to_name(target_, link_path, paths.target);
  }

  Status copy_directory(JobPool& pool, const CopyPaths& paths, const OpenEntry& entry, DirectoryGuard parent) {
    if (!options_.is_recursive) return make_error(ErrorCode::kIsDirectory, "the source is a directory; use -r");
    const Attributes& attributes = entry.attributes;
    const TreeDirectory directory{paths.source, entry.get_identity(), entry.directory_descriptor};
    std::shared_ptr<const TargetRoot> root = parent ? parent->target_root : nullptr;
    if (root) {
      HLFS_TRY_ASSIGN(const bool is_root, is_one_file({paths.source, root->path}, entry, root->entry));
      if (is_root) return make_error(ErrorCode::kInvalidArgument, "cannot copy a directory into itself");
    }
    HLFS_TRY_ASSIGN(const std::vector<std::string> names, source_.list_names(directory));
    HLFS_TRY(ensure_directory(paths.target, attributes.mode()));
    if (!root) {
      HLFS_TRY_ASSIGN(const TreeEntry root_entry, target_.get_entry(paths.target, FinalSymlink::kNoFollow));
      root = std::make_shared<TargetRoot>(paths.target, root_entry);
    }
    const auto guard = std::make_shared<ParentDirectory>(
        directory, root, ScopeGuard([this, paths, attributes, parent = std::move(parent)] {
          if (!is_aborted_) record_status(paths, target_.set_metadata(paths.target, attributes));
        }));
    for (const std::string& name : names) add_copy(pool, {paths.source + "/" + name, paths.target + "/" + name}, guard);
    return {};
  }

  // Whether `source`, which was read earlier, and `target` are one file. The change time distinguishes the files of two
  // file systems that have equal inode numbers.
  Result<bool> is_one_file(const CopyPaths& paths, const TreeEntry& source, const TreeEntry& target) {
    if (!options_.is_same_file || !options_.is_same_file(source, target)) return false;
    HLFS_TRY_ASSIGN(const TreeEntry later_target, target_.get_entry(paths.target, FinalSymlink::kNoFollow));
    HLFS_TRY_ASSIGN(const TreeEntry later_source, source_.get_entry(paths.source, FinalSymlink::kFollow));
    const Timestamp time = later_target.attributes.change_time();
    return source.attributes.change_time() <= time && time <= later_source.attributes.change_time();
  }

  // Never descends through a symlink, which could lead out of the target tree.
  Status ensure_directory(const std::string& path, uint32_t mode) {
    Status status = target_.create_directory(path, mode | S_IRWXU);
    if (!has_error(status, ErrorCode::kExists)) return status;
    HLFS_TRY_ASSIGN(const TreeEntry existing, target_.get_entry(path, FinalSymlink::kNoFollow));
    if (!is_directory(existing.attributes)) return make_error(ErrorCode::kNotDirectory);
    return {};
  }

  // The first name of a file is copied, and the others wait to link to that copy.
  Status copy_or_link_file(const OpenEntry& source, const CopyPaths& paths) {
    const std::string& target_path = paths.target;
    std::unique_lock map_lock(mutex_);
    FirstCopy& first_copy = first_copies_[source.get_identity()];
    map_lock.unlock();
    std::unique_lock lock(first_copy.mutex);
    const std::string first_path = first_copy.path;
    if (const std::optional<FileIdentity> identity = first_copy.identity) {
      lock.unlock();
      HLFS_TRY_ASSIGN(const bool is_linked, has_identity(target_path, *identity));
      if (is_linked) return {};
      // Another source may have replaced the first copy.
      HLFS_TRY_ASSIGN(const bool is_first_copy_intact, has_identity(first_path, *identity));
      if (is_first_copy_intact) {
        return create_or_replace_file(target_, target_path,
                                      [&](const std::string& path) { return target_.link(first_path, path); });
      }
      lock.lock();
      if (first_copy.identity != identity) {
        lock.unlock();
        return copy_or_link_file(source, paths);
      }
    }
    HLFS_TRY(copy_file(source, paths));
    HLFS_TRY_ASSIGN(const TreeEntry copy, target_.get_entry(target_path, FinalSymlink::kNoFollow));
    first_copy.path = target_path;
    first_copy.identity = copy.get_identity();
    return {};
  }

  Result<bool> has_identity(const std::string& target_path, const FileIdentity& identity) {
    const Result<TreeEntry> entry = target_.get_entry(target_path, FinalSymlink::kNoFollow);
    if (has_error(entry, ErrorCode::kNotFound)) return false;
    return entry.map([&](const TreeEntry& value) { return value.get_identity() == identity; });
  }

  Status copy_file(const OpenEntry& source, const CopyPaths& paths) {
    const std::string& target_path = paths.target;
    const Attributes& attributes = source.attributes;
    Buffer content;
    const auto create = [&](const std::string& path) { return target_.create_file(path, attributes, content); };
    if (!source.file) return create_or_replace_file(target_, target_path, create);
    // A replacement would separate the target from its other names, or the source from its writers.
    if (const Result<OpenEntry> existing = target_.open_entry(target_path, FinalSymlink::kNoFollow);
        existing && existing->file) {
      if (existing->attributes.link_count() > 1) {
        HLFS_TRY_ASSIGN(const bool is_identical, is_identical_copy(source, *existing));
        if (is_identical) return {};
      }
      HLFS_TRY_ASSIGN(const bool is_source, is_one_file(paths, source, *existing));
      if (is_source) return make_error(ErrorCode::kInvalidArgument, "the source and the target are the same file");
    } else if (!existing && !is_permanent(existing.error().code)) {
      return Failure(existing.error());
    }
    const bool is_sparse = attributes.allocated_bytes() < attributes.size();
    if (is_sparse || attributes.size() > kTransferBlockBytes) return copy_large_file(source, target_path);
    HLFS_TRY_ASSIGN(content, source.file->read(0, kTransferBlockBytes + 1));
    if (content.size() > kTransferBlockBytes) return make_error(ErrorCode::kBusy, "the file grew during the copy");
    progress_.byte_count += content.size();
    return (target_.has_atomic_create() ? create_or_replace_file : replace_file)(target_, target_path, create);
  }

  Status copy_large_file(const OpenEntry& source, const std::string& target_path) {
    return replace_file(target_, target_path, [&](const std::string& path) -> Status {
      HLFS_TRY_ASSIGN(const std::unique_ptr<TreeFile> target_file, target_.create_open_file(path, 0600));
      HLFS_TRY(copy_data_ranges(*source.file, *target_file, source.attributes.size(), progress_));
      return target_.set_metadata(path, source.attributes);
    });
  }

  FileTree& source_;
  FileTree& target_;
  const CopyOptions& options_;
  TransferProgress& progress_;
  std::atomic<bool> is_aborted_ = false;
  std::mutex mutex_;
  Status status_;
  std::map<FileIdentity, FirstCopy> first_copies_;
  std::vector<std::pair<CopyPaths, DirectoryGuard>> refused_symlinks_;
  bool is_repeating_symlinks_ = false;  // Changes only while no job runs.
};

}  // namespace

Status copy_trees(FileTree& source, FileTree& target, const std::vector<CopyPaths>& paths, const CopyOptions& options,
                  TransferProgress& progress) {
  return TreeCopier(source, target, options, progress).copy_all(paths);
}

Result<bool> resolves_to_name(FileTree& tree, const std::string& path, const std::string& file_path) {
  return resolves_to_name(tree, path, tree, file_path, [](const auto& first, const auto& second) {
    return first.get_identity() == second.get_identity();
  });
}

Result<bool> resolves_to_name(FileTree& tree, const std::string& path, FileTree& file_tree,
                              const std::string& file_path, const FileComparator& is_same_file) {
  Result<bool> is_same_name = compare_resolved_name(tree, path, file_tree, file_path, is_same_file);
  if (!is_same_name && is_permanent(is_same_name.error().code)) return false;
  return is_same_name;
}

Status copy_from_stream(int descriptor, FileTree& target, const std::string& path, TransferProgress& progress) {
  HLFS_TRY_ASSIGN(const std::string file_path, resolve_final_symlink(target, path));
  const Result<TreeEntry> replaced = target.get_entry(file_path, FinalSymlink::kNoFollow);
  if (!has_error(replaced, ErrorCode::kNotFound)) HLFS_TRY(replaced);
  const bool keeps_permissions = replaced && is_regular_file(replaced->attributes);
  const uint32_t mode = keeps_permissions ? replaced->attributes.mode() & ACCESSPERMS : 0644;
  return replace_file(target, file_path, [&](const std::string& temporary_path) -> Status {
    HLFS_TRY_ASSIGN(const std::unique_ptr<TreeFile> file, target.create_open_file(temporary_path, mode));
    if (keeps_permissions) HLFS_TRY(target.set_owner(temporary_path, replaced->attributes));
    for (uint64_t offset = 0;; offset += kTransferBlockBytes) {
      HLFS_TRY_ASSIGN(const Buffer data, read_descriptor(descriptor, kTransferBlockBytes));
      HLFS_TRY(file->write(offset, data));
      progress.byte_count += data.size();
      if (data.size() < kTransferBlockBytes) return file->close();
    }
  });
}

Status copy_to_stream(FileTree& source, const std::string& path, int descriptor, TransferProgress& progress) {
  HLFS_TRY_ASSIGN(const OpenEntry entry, source.open_entry(path, FinalSymlink::kFollow));
  if (is_directory(entry.attributes)) return make_error(ErrorCode::kIsDirectory);
  if (!entry.file) return make_error(ErrorCode::kInvalidArgument, "not a regular file");
  for (uint64_t offset = 0;; offset += kTransferBlockBytes) {
    HLFS_TRY_ASSIGN(const Buffer data, entry.file->read(offset, kTransferBlockBytes));
    HLFS_TRY(write_descriptor(descriptor, data.get_view()));
    progress.byte_count += data.size();
    if (data.size() < kTransferBlockBytes) return {};
  }
}

}  // namespace hlfs
