#include "transfer/file_copy.h"

#include <sys/stat.h>
#include <unistd.h>

#include "library/temporary_path.h"

namespace hlfs {
namespace {

// A failed create of such a file costs about as much as a lookup.
constexpr uint64_t kMaximumSpeculativeBytes = 16 << 10;
constexpr std::string_view kSameFileMessage = "the source and the target are the same file";

// Returns the path of the file that the final symlink of `path` names, or `path` if it is no symlink.
Result<std::string> resolve_final_symlink(FileTree& tree, std::string path) {
  for (int symlink_count = 0; symlink_count <= kMaximumFinalSymlinkCount; ++symlink_count) {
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

// False for a sparse file.
bool fits_one_request(const Attributes& file) {
  return file.size() <= std::min<uint64_t>(file.allocated_bytes(), kTransferBlockBytes);
}

Result<Buffer> read_whole_file(TreeFile& file) {
  HLFS_TRY_ASSIGN(Buffer content, file.read(0, kTransferBlockBytes + 1));
  if (content.size() > kTransferBlockBytes) return make_error(ErrorCode::kBusy, "the file grew during the copy");
  return content;
}

// Returns the offset of the next data, or `end` if only a hole precedes that.
Result<uint64_t> find_data(TreeFile& file, uint64_t offset, uint64_t end) {
  const Result<uint64_t> data_offset = file.seek(offset, SeekTarget::kData);
  if (has_error(data_offset, ErrorCode::kPastEndOfFile)) return end;
  return data_offset.map([&](uint64_t value) { return std::min(value, end); });
}

// Whether two regular files have the same mode, modification time and content.
Result<bool> is_identical_copy(const OpenEntry& source, const OpenEntry& target, const TransferProgress& progress) {
  const auto get_metadata = [](const Attributes& file) {
    return std::tuple(file.mode(), file.size(), file.modify_time());
  };
  if (get_metadata(source.attributes) != get_metadata(target.attributes)) return false;
  return has_equal_content(source, target, progress);
}

}  // namespace

Status FileCopier::copy_operand(const OpenEntry& source, const CopyPaths& paths) {
  if (source.file) {
    if (source.attributes.size() <= kMaximumSpeculativeBytes) {
      HLFS_TRY_ASSIGN(const bool is_created, try_create_file({source, paths, paths.target}));
      if (is_created) return {};
    }
    HLFS_TRY_ASSIGN(std::string target_path, resolve_final_symlink(target_, paths.target));
    return run_job({source, paths, std::move(target_path)});
  }
  if (!options_.is_recursive) {
    HLFS_TRY_ASSIGN(const FileDescriptor stream, source_.open_stream(paths.source));
    if (stream.is_open()) return copy_stream(stream.get_value(), paths);
  }
  return copy_entry(source, paths, {});
}

Status FileCopier::copy_entry(const OpenEntry& source, const CopyPaths& paths, const TargetContext& context) {
  const Job job{source, paths, paths.target, context};
  HLFS_TRY_ASSIGN(const bool is_created, context.expects_new_file ? try_create_file(job) : false);
  return is_created ? Status() : run_job(job);
}

Status FileCopier::copy_stream(int descriptor, const CopyPaths& paths) {
  OpenEntry source;
  source.attributes.set_type(proto::FILE_TYPE_REGULAR);
  source.attributes.set_mode(DEFFILEMODE);
  source.attributes.set_group_id(getegid());
  HLFS_TRY_ASSIGN(std::string target_path, resolve_final_symlink(target_, paths.target));
  const Job job{source, paths, std::move(target_path)};
  HLFS_TRY_ASSIGN(const std::optional<TreeEntry> existing, find_target(job.target_path));
  // The stream cannot be read again after a failed rename.
  if (existing && is_directory(existing->attributes)) {
    return make_error(ErrorCode::kIsDirectory, "the target is a directory, but a stream needs a file name");
  }
  HLFS_TRY_ASSIGN(const FileMetadata metadata, select_metadata(job, existing, MetadataRule::kWrite));
  uint64_t offset = 0;
  HLFS_TRY(write_file(job, metadata, [&](TreeFile& file) -> Status {
    while (true) {
      HLFS_TRY_ASSIGN(const Buffer data, read_descriptor(descriptor, kTransferBlockBytes));
      HLFS_TRY(file.write(offset, data));
      offset += data.size();
      HLFS_TRY(record_progress(job, offset, data.size()));
      if (data.size() < kTransferBlockBytes) return {};
    }
  }));
  if (options_.on_progress) options_.on_progress(paths, offset, offset, true);
  return {};
}

// A file system that is stacked on a mount has no cluster identity, but passes on inode numbers and change times.
Result<bool> FileCopier::is_same_file(const CopyPaths& paths, const TreeEntry& source, const TreeEntry& target) {
  if (source_.get_inode_number(source) != target_.get_inode_number(target)) return false;
  const std::string source_cluster = source_.get_cluster_identity(paths.source, source);
  const std::string target_cluster = target_.get_cluster_identity(paths.target, target);
  if (!source_cluster.empty() && !target_cluster.empty()) return source_cluster == target_cluster;
  const FinalSymlink symlink = is_symlink(source.attributes) ? FinalSymlink::kNoFollow : FinalSymlink::kFollow;
  HLFS_TRY_ASSIGN(const TreeEntry later_target, target_.get_entry(paths.target, FinalSymlink::kNoFollow));
  HLFS_TRY_ASSIGN(const TreeEntry later_source, source_.get_entry(paths.source, symlink));
  const Timestamp time = later_target.attributes.change_time();
  return source.attributes.change_time() <= time && time <= later_source.attributes.change_time();
}

Status FileCopier::check_replaced_symlink(const Attributes& source, const Attributes& target) const {
  if (options_.may_replace_symlink || !is_symlink(target) || target.symlink_target() == source.symlink_target())
    return {};
  return make_error(ErrorCode::kExists, "the target is a symlink, and a recursive copy does not write through it");
}

Result<bool> FileCopier::try_create_file(const Job& job) {
  const Attributes& attributes = job.source.attributes;
  if (!job.source.file || !fits_one_request(attributes) || !target_.has_atomic_create() || keeps_links(job) ||
      defers_rename(job)) {
    return false;
  }
  HLFS_TRY_ASSIGN(const FileMetadata metadata, select_metadata(job, std::nullopt, options_.metadata_rule));
  if (!metadata.xattrs.empty()) return false;
  HLFS_TRY_ASSIGN(const Buffer content, read_whole_file(*job.source.file));
  const Status status = target_.create_file(job.get_target(), attributes, metadata, content);
  if (!status && is_permanent(status.error().code)) return false;
  HLFS_TRY(status);
  progress_.byte_count += content.size();
  if (options_.on_progress) options_.on_progress(job.paths, attributes.size(), attributes.size(), true);
  return true;
}

Status FileCopier::run_job(const Job& job) {
  const Attributes& attributes = job.source.attributes;
  HLFS_TRY(keeps_links(job) ? copy_or_link_file(job) : copy_file(job));
  if (keeps_links(job)) count_linked_name(job.source);
  if (job.context.directory == nullptr) HLFS_TRY(target_.flush_directory(get_parent_prefix(job.target_path) + "."));
  if (options_.on_progress) options_.on_progress(job.paths, attributes.size(), attributes.size(), true);
  return {};
}

std::shared_ptr<FileCopier::FirstCopy> FileCopier::get_first_copy(const FileIdentity& source) {
  const std::lock_guard lock(mutex_);
  std::shared_ptr<FirstCopy>& first_copy = first_copies_[source];
  if (!first_copy) first_copy = std::make_shared<FirstCopy>();
  return first_copy;
}

// Forgets a file after its last name. Only an archive's copy meets each name once.
void FileCopier::count_linked_name(const TreeEntry& source) {
  if (options_.metadata_rule != MetadataRule::kArchive) return;
  const std::lock_guard lock(mutex_);
  const auto found = first_copies_.find(source.get_identity());
  if (found != first_copies_.end() && ++found->second->name_count >= source.attributes.link_count()) {
    first_copies_.erase(found);
  }
}

void FileCopier::FirstCopy::set_file(const TargetPath& target, const FileIdentity& copy) {
  path = target.path;
  directory.reset();
  if (target.directory != nullptr) directory = TreeDirectory{target.directory->path, target.directory->identity};
  identity = copy;
}

void FileCopier::adopt_copy(const FileIdentity& source, const TargetPath& target, const FileIdentity& copy,
                            uint64_t name_count) {
  const std::shared_ptr<FirstCopy> first_copy = get_first_copy(source);
  const std::scoped_lock lock(first_copy->mutex, mutex_);
  first_copy->set_file(target, copy);
  first_copy->name_count = name_count;
}

// The first name of a file is copied, and the others wait to link to that copy.
Status FileCopier::copy_or_link_file(const Job& job) {
  const std::shared_ptr<FirstCopy> first_copy = get_first_copy(job.source.get_identity());
  std::unique_lock lock(first_copy->mutex);
  const std::string first_path = first_copy->path;
  const std::optional<TreeDirectory> first_directory = first_copy->directory;
  if (const std::optional<FileIdentity> identity = first_copy->identity) {
    lock.unlock();
    HLFS_TRY_ASSIGN(const bool is_linked, has_identity(job.target_path, *identity));
    if (is_linked) return {};
    // Another source may have replaced the first copy.
    HLFS_TRY_ASSIGN(const bool is_first_copy_intact, has_identity(first_path, *identity));
    if (is_first_copy_intact) {
      const TargetPath first{first_path, first_directory ? &*first_directory : nullptr};
      const bool has_target = job.context.replacement.kind == Replacement::Kind::kExaminedFile;
      return create_or_replace_file(job, has_target,
                                    [&](const TargetPath& path) { return target_.link(first, *identity, path); });
    }
    lock.lock();
    if (first_copy->identity != identity) {
      lock.unlock();
      return copy_or_link_file(job);
    }
  }
  HLFS_TRY(copy_file(job));
  HLFS_TRY_ASSIGN(const TreeEntry copy, target_.get_entry(job.target_path, FinalSymlink::kNoFollow));
  first_copy->set_file(job.get_target(), copy.get_identity());
  return {};
}

// A replacement would separate such a file from its other names, or the source from its writers.
Result<bool> FileCopier::is_identical_linked_file(const Job& job, const TreeEntry& existing) {
  if (existing.attributes.link_count() <= 1) return false;
  const OpenEntry& source = job.source;
  if (depends_on_group(source.attributes) && source.attributes.group_id() != existing.attributes.group_id()) {
    HLFS_TRY_ASSIGN(const FileMetadata metadata, select_metadata(job, existing, MetadataRule::kPreserve));
    if (metadata.mode != existing.attributes.mode() ||
        metadata.group_id.value_or(existing.attributes.group_id()) != existing.attributes.group_id())
      return false;
  }
  const Result<OpenEntry> linked = target_.open_entry(job.target_path, FinalSymlink::kNoFollow);
  if (!linked && !is_permanent(linked.error().code)) return Failure(linked.error());
  if (!linked || !linked->file) return false;
  HLFS_TRY_ASSIGN(const bool is_identical, is_identical_copy(source, *linked, progress_));
  if (!is_identical || source.attributes.link_count() <= 1) return is_identical;
  const std::lock_guard lock(mutex_);
  return adopting_sources_.try_emplace(existing.get_identity(), source.get_identity()).first->second ==
         source.get_identity();
}

Result<bool> FileCopier::find_linked_copy(const OpenEntry& source, const TargetPath& target) {
  const std::shared_ptr<FirstCopy> first_copy = get_first_copy(source.get_identity());
  HLFS_TRY_ASSIGN(const std::optional<TreeEntry> existing, find_target(target.path));
  const std::lock_guard lock(first_copy->mutex);
  if (first_copy->identity || !existing) return first_copy->identity.has_value();
  const CopyPaths paths{.target = target.path};
  HLFS_TRY_ASSIGN(const bool is_identical, is_identical_linked_file({source, paths, target.path}, *existing));
  if (is_identical) first_copy->set_file(target, existing->get_identity());
  return is_identical;
}

Status FileCopier::copy_file(const Job& job) {
  const OpenEntry& source = job.source;
  HLFS_TRY_ASSIGN(const std::optional<TreeEntry> existing, find_target(job.target_path));
  if (existing && source.file && options_.metadata_rule == MetadataRule::kPreserve) {
    HLFS_TRY_ASSIGN(const bool is_identical, is_identical_linked_file(job, *existing));
    if (is_identical) return {};
  }
  if (existing && !defers_rename(job)) {
    HLFS_TRY_ASSIGN(const bool is_source, is_same_file({job.paths.source, job.target_path}, source, *existing));
    if (is_source) return make_error(ErrorCode::kInvalidArgument, "{}", kSameFileMessage);
  }
  if (existing) HLFS_TRY(check_replaced_symlink(source.attributes, existing->attributes));
  HLFS_TRY_ASSIGN(const FileMetadata metadata, select_metadata(job, existing, options_.metadata_rule));
  if (source.file) return copy_content(job, metadata, existing.has_value());
  return create_or_replace_file(job, existing.has_value(), [&](const TargetPath& path) {
    return target_.create_file(path, source.attributes, metadata, {});
  });
}

Status FileCopier::copy_content(const Job& job, const FileMetadata& metadata, bool has_target) {
  const Attributes& attributes = job.source.attributes;
  if (!fits_one_request(attributes)) {
    return write_file(job, metadata, [&](TreeFile& file) { return copy_data_ranges(job, file); });
  }
  HLFS_TRY_ASSIGN(const Buffer content, read_whole_file(*job.source.file));
  progress_.byte_count += content.size();
  if (!target_.has_atomic_create() || !metadata.xattrs.empty()) {
    return write_file(job, metadata, [&](TreeFile& file) { return file.write(0, content); });
  }
  return create_or_replace_file(job, has_target, [&](const TargetPath& path) {
    return target_.create_file(path, attributes, metadata, content);
  });
}

Status FileCopier::copy_data_ranges(const Job& job, TreeFile& target) {
  TreeFile& source = *job.source.file;
  const uint64_t size = job.source.attributes.size();
  // XFS preallocates blocks after the end of a growing file, and keeps them if they become part of a hole.
  if (target_.is_local() && job.source.attributes.allocated_bytes() < size) HLFS_TRY(target.truncate(size));
  uint64_t offset = 0;
  while (offset < size) {
    const Result<uint64_t> data_offset = source.seek(offset, SeekTarget::kData);
    if (has_error(data_offset, ErrorCode::kPastEndOfFile) || (data_offset && *data_offset >= size)) break;
    HLFS_TRY(data_offset);
    HLFS_TRY_ASSIGN(const uint64_t hole_offset, source.seek(*data_offset, SeekTarget::kHole));
    HLFS_TRY_ASSIGN(offset, copy_range(job, target, *data_offset, std::min(hole_offset, size)));
    if (offset == *data_offset) return make_error(ErrorCode::kBusy, "the file shrank during the copy");
  }
  if (offset < size) {
    HLFS_TRY_ASSIGN(const Buffer last_byte, source.read(size - 1, 1));
    if (last_byte.empty()) return make_error(ErrorCode::kBusy, "the file shrank during the copy");
    HLFS_TRY(target.truncate(size));
  }
  return {};
}

// Copies [offset, end), or up to the end of the source, and returns the offset that it reached.
Result<uint64_t> FileCopier::copy_range(const Job& job, TreeFile& target, uint64_t offset, uint64_t end) {
  while (offset < end) {
    const size_t length = std::min(end - offset, kTransferBlockBytes - offset % kTransferBlockBytes);
    HLFS_TRY_ASSIGN(const Buffer data, job.source.file->read(offset, length));
    if (data.empty()) break;
    HLFS_TRY(target.write(offset, data));
    offset += data.size();
    HLFS_TRY(record_progress(job, offset, data.size()));
  }
  return offset;
}

Status FileCopier::record_progress(const Job& job, uint64_t offset, uint64_t byte_count) {
  if (progress_.is_canceled) return make_error(ErrorCode::kCanceled);
  progress_.byte_count += byte_count;
  if (options_.on_progress) options_.on_progress(job.paths, offset, job.source.attributes.size(), false);
  return {};
}

Result<FileMetadata> FileCopier::select_metadata(const Job& job, const std::optional<TreeEntry>& existing,
                                                 MetadataRule rule) {
  const Attributes& source = job.source.attributes;
  if (rule == MetadataRule::kWrite && existing && is_regular_file(existing->attributes) && is_regular_file(source)) {
    HLFS_TRY(target_.check_write_access(job.target_path));
    HLFS_TRY_ASSIGN(Xattrs xattrs, target_.read_xattrs(job.target_path));
    return make_replacement_metadata(source.mode(), existing->attributes, std::move(xattrs));
  }
  std::optional<uint32_t> inherited_group_id;
  if (job.context.directory_attributes != nullptr) {
    inherited_group_id = get_inherited_group(*job.context.directory_attributes);
  } else if (rule != MetadataRule::kArchive && depends_on_group(source)) {
    HLFS_TRY_ASSIGN(const TreeEntry directory,
                    target_.get_entry(get_parent_prefix(job.target_path) + ".", FinalSymlink::kFollow));
    inherited_group_id = get_inherited_group(directory.attributes);
  }
  FileMetadata metadata = make_copy_metadata(source, inherited_group_id, rule, umask_);
  if (rule == MetadataRule::kArchive) {
    HLFS_TRY_ASSIGN(metadata.xattrs, read_archived_xattrs(source_, job.paths.source, job.source));
    remove_unsupported_xattrs(metadata.xattrs);
  }
  return metadata;
}

Result<std::optional<TreeEntry>> FileCopier::find_target(const std::string& path) {
  Result<TreeEntry> entry = target_.get_entry(path, FinalSymlink::kNoFollow);
  if (has_error(entry, ErrorCode::kNotFound)) return std::optional<TreeEntry>();
  HLFS_TRY(entry);
  return std::optional(std::move(*entry));
}

Result<bool> FileCopier::has_identity(const std::string& target_path, const FileIdentity& identity) {
  HLFS_TRY_ASSIGN(const std::optional<TreeEntry> entry, find_target(target_path));
  return entry && entry->get_identity() == identity;
}

Status FileCopier::write_file(const Job& job, const FileMetadata& metadata,
                              const std::function<Status(TreeFile&)>& write) {
  return replace_file(job, [&](const TargetPath& path) -> Status {
    HLFS_TRY_ASSIGN(const std::unique_ptr<TreeFile> file, target_.create_open_file(path, S_IRUSR | S_IWUSR));
    HLFS_TRY(write(*file));
    HLFS_TRY_ASSIGN(Status xattr_status, file->finish(metadata));
    if (xattr_status || options_.metadata_rule != MetadataRule::kArchive) return xattr_status;
    options_.on_error(job.paths, xattr_status.error());  // The archive keeps the content.
    return {};
  });
}

Status FileCopier::replace_file(const Job& job, const CreateFunction& create) {
  const TargetPath temporary{make_marked_temporary_path(job.target_path, options_.temporary_marker),
                             job.context.directory};
  Status status = create(temporary);
  if (has_error(status, ErrorCode::kExists)) return status;
  if (status && defers_rename(job)) {
    options_.defer_rename(job.paths, temporary.path);
  } else if (status) {
    Replacement replacement = job.context.replacement;
    if (replacement.kind == Replacement::Kind::kAnyFile && is_symlink(job.source.attributes) &&
        !options_.may_replace_file_with_symlink) {
      replacement.kind = Replacement::Kind::kNoRegularFile;
    }
    status = target_.rename(temporary.path, job.get_target(), replacement);
  }
  if (!status && is_permanent(status.error().code)) std::ignore = target_.unlink(temporary);
  return status;
}

Status FileCopier::create_or_replace_file(const Job& job, bool has_target, const CreateFunction& create) {
  if (has_target || defers_rename(job)) return replace_file(job, create);
  Status status = create(job.get_target());
  return has_error(status, ErrorCode::kExists) ? replace_file(job, create) : status;
}

bool FileCopier::keeps_links(const Job& job) const {
  return options_.metadata_rule != MetadataRule::kWrite && job.source.attributes.link_count() > 1;
}

bool FileCopier::defers_rename(const Job& job) const {
  return options_.defer_rename && is_regular_file(job.source.attributes);
}

Result<bool> has_equal_content(const OpenEntry& source, const OpenEntry& target, const TransferProgress& progress) {
  const uint64_t size = source.attributes.size();
  const bool is_sparse = size > kTransferBlockBytes && source.attributes.allocated_bytes() < size;
  for (uint64_t offset = 0; offset < size; offset += kTransferBlockBytes) {
    if (is_sparse) {
      HLFS_TRY_ASSIGN(const uint64_t source_offset, find_data(*source.file, offset, size));
      HLFS_TRY_ASSIGN(offset, find_data(*target.file, offset, source_offset));
      offset -= offset % kTransferBlockBytes;
    }
    if (progress.is_canceled) return make_error(ErrorCode::kCanceled);
    HLFS_TRY_ASSIGN(const Buffer source_data, source.file->read(offset, kTransferBlockBytes));
    HLFS_TRY_ASSIGN(const Buffer target_data, target.file->read(offset, kTransferBlockBytes));
    if (source_data.get_view() != target_data.get_view()) return false;
  }
  return true;
}

std::string make_marked_temporary_path(const std::string& final_path, std::string_view marker) {
  std::string path = make_temporary_path(final_path);
  return path.replace(path.size() - kTemporarySuffixLength, marker.size(), marker);
}

bool is_same_file_error(const Error& error) { return error.message == kSameFileMessage; }

Status copy_to_stream(FileTree& source, const std::string& path, int descriptor, TransferProgress& progress) {
  HLFS_TRY_ASSIGN(const OpenEntry entry, source.open_entry(path, FinalSymlink::kFollow));
  if (is_directory(entry.attributes)) return make_error(ErrorCode::kIsDirectory);
  if (!entry.file) return make_error(ErrorCode::kInvalidArgument, "not a regular file");
  for (uint64_t offset = 0;; offset += kTransferBlockBytes) {
    HLFS_TRY_ASSIGN(const Buffer data, entry.file->read(offset, kTransferBlockBytes));
    HLFS_TRY(write_descriptor(descriptor, data.get_view()));
    progress.byte_count += data.size();
    if (data.size() < kTransferBlockBytes) return flush_descriptor(descriptor);
  }
}

}  // namespace hlfs
