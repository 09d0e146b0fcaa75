#include <dirent.h>
#include <fcntl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/xattr.h>

#include <atomic>
#include <cerrno>
#include <climits>
#include <ranges>

#include "client/file_mode.h"
#include "client/file_time.h"
#include "event_loop/file_descriptor.h"
#include "transfer/copy_metadata.h"
#include "transfer/file_tree.h"

namespace hlfs {
namespace {

Status check_call(int64_t result, std::string_view call_name) {
  if (result < 0) return make_system_error(errno, call_name);
  return {};
}

class LocalFile final : public TreeFile {
 public:
  explicit LocalFile(FileDescriptor descriptor) : descriptor_(std::move(descriptor)) {}

  Result<Buffer> read(uint64_t offset, size_t length) override {
    HLFS_TRY(check_call(lseek(descriptor_.get_value(), offset, SEEK_SET), "lseek"));
    return read_descriptor(descriptor_.get_value(), length);
  }
  Status write(uint64_t offset, Buffer data) override {
    HLFS_TRY(check_call(lseek(descriptor_.get_value(), offset, SEEK_SET), "lseek"));
    return write_descriptor(descriptor_.get_value(), data.get_view());
  }
  Result<uint64_t> seek(uint64_t offset, SeekTarget target) override {
    const off_t result = lseek(descriptor_.get_value(), offset, target == SeekTarget::kData ? SEEK_DATA : SEEK_HOLE);
    HLFS_TRY(check_call(result, "lseek"));
    return result;
  }
  Status truncate(uint64_t size) override { return check_call(ftruncate(descriptor_.get_value(), size), "ftruncate"); }
  Status close(const std::string& final_path) override {
    if (struct stat status{}; lstat(final_path.c_str(), &status) == 0 || errno != ENOENT) {
      HLFS_TRY(check_call(fsync(descriptor_.get_value()), "fsync"));
    }
    // Network file systems report write errors on the close of any duplicate.
    return check_call(::close(dup(descriptor_.get_value())), "close");
  }

 private:
  FileDescriptor descriptor_;
};

Timestamp convert_time(statx_timestamp time) { return to_timestamp(timespec{time.tv_sec, time.tv_nsec}); }

// Leaves out the target of a symlink. The parameters are those of statx.
Result<TreeEntry> read_entry(int descriptor, const std::string& path, int flags) {
  struct statx status{};
  HLFS_TRY(check_call(statx(descriptor, path.c_str(), flags, STATX_BASIC_STATS | STATX_BTIME, &status), "stat"));
  TreeEntry entry{.device_id = makedev(status.stx_dev_major, status.stx_dev_minor),
                  .birth_time = convert_time(status.stx_btime)};
  Attributes& attributes = entry.attributes;
  attributes.set_file_id(status.stx_ino);
  attributes.set_type(get_file_type(status.stx_mode));
  attributes.set_mode(status.stx_mode & 07777);
  attributes.set_user_id(status.stx_uid);
  attributes.set_group_id(status.stx_gid);
  attributes.set_size(status.stx_size);
  attributes.set_allocated_bytes(status.stx_blocks * S_BLKSIZE);
  attributes.set_link_count(status.stx_nlink);
  attributes.set_device(makedev(status.stx_rdev_major, status.stx_rdev_minor));
  attributes.set_access_time(convert_time(status.stx_atime));
  attributes.set_modify_time(convert_time(status.stx_mtime));
  attributes.set_change_time(convert_time(status.stx_ctime));
  return entry;
}

Result<TreeEntry> get_entry_at(int directory_descriptor, const std::string& path, FinalSymlink symlink) {
  const int flags = symlink == FinalSymlink::kFollow ? 0 : AT_SYMLINK_NOFOLLOW;
  HLFS_TRY_ASSIGN(TreeEntry entry, read_entry(directory_descriptor, path, flags));
  if (!is_symlink(entry.attributes)) return entry;
  std::string link_target(PATH_MAX, '\0');
  const ssize_t length = readlinkat(directory_descriptor, path.c_str(), link_target.data(), link_target.size());
  HLFS_TRY(check_call(length, "readlink"));
  entry.attributes.set_symlink_target(link_target.substr(0, length));
  return entry;
}

// `read` is getxattr or listxattr, with a buffer and its size. Returns an empty string for a missing attribute.
Result<std::string> read_xattr_bytes(const std::function<ssize_t(char*, size_t)>& read) {
  char buffer[XATTR_SIZE_MAX];
  const ssize_t size = read(buffer, sizeof(buffer));
  if (size < 0 && (errno == ENODATA || errno == EOPNOTSUPP)) return std::string();
  HLFS_TRY(check_call(size, "getxattr"));
  return std::string(buffer, size);
}

// With an ACL, the group's bits of st_mode are its mask. Uses `descriptor` unless that is negative, and otherwise
// `path`.
Status apply_acl(TreeEntry& entry, int descriptor, const std::string& path = {}) {
  HLFS_TRY_ASSIGN(const std::string acl, read_xattr_bytes([&](char* buffer, size_t size) {
                    return descriptor < 0 ? getxattr(path.c_str(), kAccessAclName, buffer, size)
                                          : fgetxattr(descriptor, kAccessAclName, buffer, size);
                  }));
  entry.attributes.set_mode(restrict_mode_to_acl(entry.attributes.mode(), acl));
  return {};
}

// Returns null if the open fails, or if connections and files might need the descriptor. Directories get a quarter of
// the RLIMIT_NOFILE above kReservedDescriptorCount, and no more once the process uses half of the limit.
std::shared_ptr<const FileDescriptor> open_retained_directory(int parent_descriptor, const std::string& path,
                                                              int flags) {
  constexpr rlim_t kReservedDescriptorCount = 512;
  static std::atomic<rlim_t> retained_count = 0;
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const bool is_within_limit = kReservedDescriptorCount + 4 * ++retained_count <= limit.rlim_cur;
  const int value = is_within_limit ? openat(parent_descriptor, path.c_str(), flags | O_DIRECTORY) : -1;
  std::shared_ptr<const FileDescriptor> descriptor(new FileDescriptor(value), [](const FileDescriptor* released) {
    delete released;
    --retained_count;
  });
  // openat returns the lowest unused number.
  return descriptor->is_open() && static_cast<rlim_t>(value) < limit.rlim_cur / 2 ? descriptor : nullptr;
}

Result<OpenEntry> open_entry_at(int directory_descriptor, const std::string& path, FinalSymlink symlink) {
  HLFS_TRY_ASSIGN(TreeEntry entry, get_entry_at(directory_descriptor, path, symlink));
  const int flags = (symlink == FinalSymlink::kFollow ? 0 : O_NOFOLLOW) | O_RDONLY | O_CLOEXEC;
  if (is_directory(entry.attributes)) {
    if (auto descriptor = open_retained_directory(directory_descriptor, path, flags)) {
      HLFS_TRY_ASSIGN(entry, read_entry(descriptor->get_value(), "", AT_EMPTY_PATH));
      HLFS_TRY(apply_acl(entry, descriptor->get_value()));
      return OpenEntry{std::move(entry), nullptr, std::move(descriptor)};
    }
  }
  if (!is_regular_file(entry.attributes)) {
    const std::string prefix =
        directory_descriptor == AT_FDCWD ? "" : fmt::format("/proc/thread-self/fd/{}/", directory_descriptor);
    if (!is_symlink(entry.attributes) && !apply_acl(entry, -1, prefix + path)) {
      entry.attributes.set_mode(entry.attributes.mode() & ~(S_IRWXG | S_IRWXO));
    }
    return OpenEntry{std::move(entry)};
  }
  FileDescriptor descriptor(openat(directory_descriptor, path.c_str(), flags));
  HLFS_TRY(check_call(descriptor.get_value(), "open"));
  HLFS_TRY_ASSIGN(entry, read_entry(descriptor.get_value(), "", AT_EMPTY_PATH));
  if (!is_regular_file(entry.attributes))
    return make_error(ErrorCode::kBusy, "the file changed its type during the copy");
  HLFS_TRY(apply_acl(entry, descriptor.get_value()));
  return OpenEntry{std::move(entry), std::make_unique<LocalFile>(std::move(descriptor))};
}

// Without a retained descriptor, this also fails if the identity of the same directory changes, as on overlayfs.
Result<std::shared_ptr<const FileDescriptor>> open_directory(const TreeDirectory& directory, int flags) {
  if (directory.descriptor) return directory.descriptor;
  FileDescriptor descriptor(open(directory.path.c_str(), flags | O_DIRECTORY | O_CLOEXEC));
  HLFS_TRY(check_call(descriptor.get_value(), "open"));
  HLFS_TRY_ASSIGN(const TreeEntry entry, read_entry(descriptor.get_value(), "", AT_EMPTY_PATH));
  if (entry.get_identity() != directory.identity)
    return make_error(ErrorCode::kBusy, "the directory was replaced during the copy");
  return std::make_shared<const FileDescriptor>(std::move(descriptor));
}

struct LocalListing {
  std::vector<DirectoryEntry> entries;
  size_t byte_count = 0;
  int call_count = 0;  // Of getdents64, without the last one.
};

Result<LocalListing> read_directory(int descriptor, size_t buffer_size) {
  HLFS_TRY(check_call(lseek(descriptor, 0, SEEK_SET), "lseek"));
  LocalListing listing;
  const auto records = std::make_unique_for_overwrite<char[]>(buffer_size);
  while (true) {
    const ssize_t size = getdents64(descriptor, records.get(), buffer_size);
    HLFS_TRY(check_call(size, "readdir"));
    if (size == 0) return listing;
    listing.byte_count += size;
    ++listing.call_count;
    for (ssize_t offset = 0; offset < size;) {
      const auto* record = reinterpret_cast<const dirent64*>(records.get() + offset);
      offset += record->d_reclen;
      DirectoryEntry entry{record->d_name, FileId(record->d_ino)};
      if (entry.name == "." || entry.name == "..") continue;
      if (record->d_type != DT_UNKNOWN) {
        entry.type = get_file_type(DTTOIF(record->d_type));
      } else if (const Result<TreeEntry> file = read_entry(descriptor, entry.name, AT_SYMLINK_NOFOLLOW)) {
        entry.type = file->attributes.type();
      }
      listing.entries.push_back(std::move(entry));
    }
  }
}

// One call of getdents64 excludes renames. Between two calls, an entry can move to the part that has been read.
Result<std::vector<DirectoryEntry>> read_directory_snapshot(int descriptor) {
  constexpr int kAttemptCount = 10;
  size_t buffer_size = 32 << 10;
  for (int attempt_index = 0; attempt_index < kAttemptCount; ++attempt_index) {
    HLFS_TRY_ASSIGN(const TreeEntry before, read_entry(descriptor, "", AT_EMPTY_PATH));
    const Timestamp change_time = before.attributes.change_time();
    const bool trusts_change_time = attempt_index > 0 || !is_recent_change(change_time);
    HLFS_TRY_ASSIGN(LocalListing listing, read_directory(descriptor, buffer_size));
    if (listing.call_count <= 1) return std::move(listing.entries);
    HLFS_TRY_ASSIGN(const TreeEntry after, read_entry(descriptor, "", AT_EMPTY_PATH));
    if (trusts_change_time && after.attributes.change_time() == change_time) return std::move(listing.entries);
    buffer_size = std::max(buffer_size, 2 * listing.byte_count);
  }
  return make_error(ErrorCode::kBusy, "the directory changed during each of {} listings", kAttemptCount);
}

Status set_times(const std::string& path, const std::optional<FileTimes>& times) {
  if (!times) return {};
  const timespec values[] = {to_timespec(times->access_time), to_timespec(times->modify_time)};
  return check_call(utimensat(AT_FDCWD, path.c_str(), values, AT_SYMLINK_NOFOLLOW), "utimensat");
}

Status set_owner(const std::string& path, const FileMetadata& metadata) {
  return check_call(lchown(path.c_str(), metadata.user_id.value_or(-1), metadata.group_id.value_or(-1)), "chown");
}

class LocalTree final : public FileTree {
 public:
  Result<TreeEntry> get_entry(const std::string& path, FinalSymlink symlink) override {
    return get_entry_at(AT_FDCWD, path, symlink);
  }

  Result<TreeEntry> get_directory_entry(const TreeDirectory& directory) override {
    HLFS_TRY_ASSIGN(const auto descriptor, open_directory(directory, O_PATH));
    return read_entry(descriptor->get_value(), "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC);
  }

  Result<std::vector<DirectoryEntry>> list_entries(const TreeDirectory& directory) override {
    HLFS_TRY_ASSIGN(const auto descriptor, open_directory(directory, O_RDONLY));
    return read_directory_snapshot(descriptor->get_value());
  }

  Result<OpenEntry> open_entry(const std::string& path, FinalSymlink symlink) override {
    return open_entry_at(AT_FDCWD, path, symlink);
  }

  Result<OpenEntry> open_child(const TreeDirectory& directory, const std::string& name, FinalSymlink symlink) override {
    HLFS_TRY_ASSIGN(const auto descriptor, open_directory(directory, O_PATH));
    return open_entry_at(descriptor->get_value(), name, symlink);
  }

  std::vector<Result<TreeEntry>> get_child_entries(const TreeDirectory& directory,
                                                   std::span<const std::string> names) override {
    const auto descriptor = open_directory(directory, O_PATH);
    std::vector<Result<TreeEntry>> entries;
    for (const std::string& name : names) {
      entries.push_back(descriptor.and_then(
          [&](const auto& opened) { return get_entry_at(opened->get_value(), name, FinalSymlink::kNoFollow); }));
    }
    return entries;
  }

  Result<FileDescriptor> open_stream(const std::string& path) override {
    FileDescriptor descriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    HLFS_TRY(check_call(descriptor.get_value(), "open"));
    return descriptor;
  }

  // The kernel's coarse clock has at least 100 Hz. Some file systems store only even seconds.
  Duration get_time_granularity(Timestamp change_time) const override {
    return Duration(change_time) % 1s == 0s ? 2010ms : 10ms;
  }

  uint64_t get_inode_number(const TreeEntry& entry) const override { return entry.attributes.file_id(); }

  Result<Xattrs> read_xattrs(const std::string& path) override {
    HLFS_TRY_ASSIGN(const std::string names, read_xattr_bytes(std::bind_front(listxattr, path.c_str())));
    Xattrs xattrs;
    for (size_t offset = 0; offset < names.size();) {
      const std::string name = names.c_str() + offset;
      offset += name.size() + 1;
      if (name.starts_with("security.")) continue;
      HLFS_TRY_ASSIGN(xattrs[name], read_xattr_bytes(std::bind_front(getxattr, path.c_str(), name.c_str())));
    }
    return xattrs;
  }

  bool may_have_xattrs(const TreeEntry& /*entry*/) const override { return true; }

  Status check_write_access(const std::string& path) override {
    return check_call(faccessat(AT_FDCWD, path.c_str(), W_OK, AT_EACCESS), "access");
  }

  Result<std::unique_ptr<TreeFile>> create_open_file(const std::string& path, uint32_t mode) override {
    FileDescriptor descriptor(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode));
    HLFS_TRY(check_call(descriptor.get_value(), "open"));
    return std::make_unique<LocalFile>(std::move(descriptor));
  }

  bool has_atomic_create() const override { return false; }

  Result<TreeEntry> create_directory(const std::string& path, uint32_t mode) override {
    HLFS_TRY(check_call(mkdir(path.c_str(), mode), "mkdir"));
    return get_entry(path, FinalSymlink::kNoFollow);
  }

  Status create_file(const std::string& path, const Attributes& source, const FileMetadata& metadata,
                     Buffer /*content*/) override {
    if (is_symlink(source)) {
      HLFS_TRY(check_call(symlink(source.symlink_target().c_str(), path.c_str()), "symlink"));
      if (metadata.requires_owner) HLFS_TRY(set_owner(path, metadata));
      return set_times(path, metadata.times);
    }
    HLFS_TRY(check_call(mknod(path.c_str(), get_full_mode(source) & S_IFMT, source.device()), "mknod"));
    return set_metadata(path, metadata);
  }

  Status set_metadata(const std::string& path, const FileMetadata& metadata) override {
    uint32_t mode = metadata.mode;
    if (const Status status = metadata.group_id ? set_owner(path, metadata) : Status(); !status) {
      if (metadata.requires_owner) return Failure(status.error());
      if (lchown(path.c_str(), -1, *metadata.group_id) != 0) mode = restrict_mode_for_any_group(mode);
    }
    for (const std::string& name : metadata.removed_xattr_names) {
      if (removexattr(path.c_str(), name.c_str()) != 0 && errno != ENODATA)
        return make_system_error(errno, "removexattr");
    }
    // "user" precedes "system", whose ACL can remove the permission to write.
    for (const auto& [name, value] : metadata.xattrs | std::views::reverse) {
      HLFS_TRY(check_call(setxattr(path.c_str(), name.c_str(), value.data(), value.size(), 0), "setxattr"));
    }
    HLFS_TRY(check_call(chmod(path.c_str(), mode), "chmod"));
    return set_times(path, metadata.times);
  }

  Status link(const std::string& source, const std::string& target) override {
    return check_call(::link(source.c_str(), target.c_str()), "link");
  }
  Status rename(const std::string& source, const std::string& target) override {
    return check_call(::rename(source.c_str(), target.c_str()), "rename");
  }
  // Linux has no conditional rename, so this check is not atomic.
  Status rename_symlink(const std::string& source, const std::string& target) override {
    const Result<TreeEntry> replaced = get_entry(target, FinalSymlink::kNoFollow);
    if (!has_error(replaced, ErrorCode::kNotFound)) HLFS_TRY(replaced);
    if (replaced && is_regular_file(replaced->attributes)) return make_symlink_replacement_error();
    return rename(source, target);
  }
  Status unlink(const std::string& path) override { return check_call(::unlink(path.c_str()), "unlink"); }
  Status remove_directory(const std::string& path) override { return check_call(rmdir(path.c_str()), "rmdir"); }
};

}  // namespace

std::unique_ptr<FileTree> make_local_tree() { return std::make_unique<LocalTree>(); }

Result<Buffer> read_descriptor(int descriptor, size_t length) {
  // Uninitialized, so that only the pages that receive data use memory.
  std::shared_ptr<char[]> bytes(new char[length]);
  size_t size = 0;
  while (size < length) {
    const ssize_t count = TEMP_FAILURE_RETRY(read(descriptor, bytes.get() + size, length - size));
    HLFS_TRY(check_call(count, "read"));
    if (count == 0) break;
    size += count;
  }
  const std::string_view view(bytes.get(), size);
  return Buffer(std::move(bytes), view);
}

Status write_descriptor(int descriptor, std::string_view data) {
  while (!data.empty()) {
    const ssize_t count = TEMP_FAILURE_RETRY(write(descriptor, data.data(), data.size()));
    HLFS_TRY(check_call(count, "write"));
    data.remove_prefix(count);
  }
  return {};
}

}  // namespace hlfs
