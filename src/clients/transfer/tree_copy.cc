#include "transfer/tree_copy.h"

#include <sys/stat.h>
#include <unistd.h>

#include <future>
#include <map>

#include "library/temporary_path.h"
#include "transfer/job_pool.h"

namespace hlfs {
namespace {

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
  if (offset < size) HLFS_TRY(target.truncate(size));
  return target.close();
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
    {
      JobPool pool(options_.thread_count);
      for (const CopyPaths& paths : all_paths) add_copy(pool, paths, nullptr);
    }
    return status_;
  }

 private:
  // Sets a directory's mode and times when the last job below it has finished.
  using DirectoryGuard = std::shared_ptr<ScopeGuard>;

  void add_copy(JobPool& pool, CopyPaths paths, DirectoryGuard parent) {
    pool.add_job([this, &pool, paths = std::move(paths), parent = std::move(parent)] {
      if (!is_aborted_) record_status(paths, copy_entry(pool, paths, parent));
    });
  }

  void record_status(const CopyPaths& paths, const Status& status) {
    if (status) return;
    if (!is_permanent(status.error().code) || status.error().code == ErrorCode::kNoSpace) is_aborted_ = true;
    if (options_.on_error) options_.on_error(paths, status.error());
    const std::lock_guard lock(mutex_);
    if (status_) status_ = status;
  }

  Status copy_entry(JobPool& pool, const CopyPaths& paths, const DirectoryGuard& parent) {
    const FinalSymlink symlink = parent ? FinalSymlink::kNoFollow : FinalSymlink::kFollow;
    HLFS_TRY_ASSIGN(TreeEntry entry, source_.get_entry(paths.source, symlink));
    clear_foreign_privileges(entry.attributes);
    if (is_directory(entry.attributes)) {
      HLFS_TRY(copy_directory(pool, paths, entry.attributes, parent));
    } else if (entry.attributes.link_count() > 1) {
      HLFS_TRY(copy_or_link_file(paths, entry));
    } else {
      HLFS_TRY(copy_file(paths, entry.attributes));
    }
    ++progress_.name_count;
    return {};
  }

  Status copy_directory(JobPool& pool, const CopyPaths& paths, const Attributes& attributes, DirectoryGuard parent) {
    if (!options_.is_recursive) return make_error(ErrorCode::kIsDirectory, "the source is a directory; use -r");
    HLFS_TRY_ASSIGN(const std::vector<std::string> names, source_.list_names(paths.source));
    HLFS_TRY(ensure_directory(paths.target, attributes.mode()));
    const auto guard = std::make_shared<ScopeGuard>([this, paths, attributes, parent = std::move(parent)] {
      if (!is_aborted_) record_status(paths, target_.set_metadata(paths.target, attributes));
    });
    for (const std::string& name : names) add_copy(pool, {paths.source + "/" + name, paths.target + "/" + name}, guard);
    return {};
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
  Status copy_or_link_file(const CopyPaths& paths, const TreeEntry& entry) {
    std::promise<Result<std::string>> first_copy;
    std::unique_lock lock(mutex_);
    const auto [position, is_first] =
        first_copies_.try_emplace({entry.device_id, entry.attributes.file_id()}, first_copy.get_future());
    const std::shared_future<Result<std::string>> first_path = position->second;
    lock.unlock();
    if (is_first) {
      Status status = copy_file(paths, entry.attributes);
      first_copy.set_value(status.map([&] { return paths.target; }));
      return status;
    }
    if (!first_path.get()) return copy_file(paths, entry.attributes);
    if (*first_path.get() == paths.target) return {};
    return create_or_replace_file(target_, paths.target,
                                  [&](const std::string& path) { return target_.link(*first_path.get(), path); });
  }

  Status copy_file(const CopyPaths& paths, const Attributes& attributes) {
    Buffer content;
    if (is_regular_file(attributes)) {
      const bool is_sparse = attributes.allocated_bytes() < attributes.size();
      if (is_sparse || attributes.size() > kTransferBlockBytes) return copy_large_file(paths, attributes);
      HLFS_TRY_ASSIGN(content, source_.read_file(paths.source));
      progress_.byte_count += content.size();
    }
    return create_or_replace_file(target_, paths.target, [&](const std::string& path) -> Status {
      return target_.create_file(path, attributes, content);
    });
  }

  Status copy_large_file(const CopyPaths& paths, const Attributes& attributes) {
    HLFS_TRY_ASSIGN(const std::unique_ptr<TreeFile> source_file, source_.open_file(paths.source));
    return replace_file(target_, paths.target, [&](const std::string& path) -> Status {
      HLFS_TRY_ASSIGN(const std::unique_ptr<TreeFile> target_file, target_.create_open_file(path, 0600));
      HLFS_TRY(copy_data_ranges(*source_file, *target_file, attributes.size(), progress_));
      return target_.set_metadata(path, attributes);
    });
  }

  FileTree& source_;
  FileTree& target_;
  const CopyOptions& options_;
  TransferProgress& progress_;
  std::atomic<bool> is_aborted_ = false;
  std::mutex mutex_;
  Status status_;
  std::map<std::pair<uint64_t, uint64_t>, std::shared_future<Result<std::string>>> first_copies_;
};

}  // namespace

Status copy_trees(FileTree& source, FileTree& target, const std::vector<CopyPaths>& paths, const CopyOptions& options,
                  TransferProgress& progress) {
  return TreeCopier(source, target, options, progress).copy_all(paths);
}

Status copy_from_stream(int descriptor, FileTree& target, const std::string& path, TransferProgress& progress) {
  return replace_file(target, path, [&](const std::string& temporary_path) -> Status {
    HLFS_TRY_ASSIGN(const std::unique_ptr<TreeFile> file, target.create_open_file(temporary_path, 0644));
    for (uint64_t offset = 0;; offset += kTransferBlockBytes) {
      HLFS_TRY_ASSIGN(const Buffer data, read_descriptor(descriptor, kTransferBlockBytes));
      HLFS_TRY(file->write(offset, data));
      progress.byte_count += data.size();
      if (data.size() < kTransferBlockBytes) return file->close();
    }
  });
}

Status copy_to_stream(FileTree& source, const std::string& path, int descriptor, TransferProgress& progress) {
  HLFS_TRY_ASSIGN(const std::unique_ptr<TreeFile> file, source.open_file(path));
  for (uint64_t offset = 0;; offset += kTransferBlockBytes) {
    HLFS_TRY_ASSIGN(const Buffer data, file->read(offset, kTransferBlockBytes));
    HLFS_TRY(write_descriptor(descriptor, data.get_view()));
    progress.byte_count += data.size();
    if (data.size() < kTransferBlockBytes) return {};
  }
}

}  // namespace hlfs
