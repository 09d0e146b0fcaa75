#include <dirent.h>
#include <fcntl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/xattr.h>

#include <atomic>
#include <cerrno>
#include <climits>
#include <mutex>

#include "client/file_mode.h"
#include "client/file_time.h"
#include "client/mount_identity.h"
#include "event_loop/file_descriptor.h"
#include "event_loop/mount_info.h"
#include "transfer/copy_metadata.h"
#include "transfer/local_metadata.h"

namespace hlfs {
namespace {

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
  Result<Status> finish(const FileMetadata& metadata) override {
    const int descriptor = descriptor_.get_value();
    HLFS_TRY(flush_descriptor(descriptor));  // A later write would change the modification time.
    const Status status = set_local_metadata(descriptor, metadata);
    if (!status) {
      FileMetadata without_xattrs = metadata;
      without_xattrs.xattrs.clear();
      HLFS_TRY(set_local_metadata(descriptor, without_xattrs));
    }
    HLFS_TRY(check_call(fsync(descriptor), "fsync"));
    return Result<Status>(tl::in_place, status);
  }

 private:
  FileDescriptor descriptor_;
};

Timestamp convert_time(statx_timestamp time) { return to_timestamp(timespec{time.tv_sec, time.tv_nsec}); }

// Leaves out the target of a symlink. The parameters are those of statx.
Result<TreeEntry> read_entry(int descriptor, const std::string& path, int flags) {
  struct statx status{};
  constexpr unsigned kMask = STATX_BASIC_STATS | STATX_BTIME | STATX_MNT_ID;
  HLFS_TRY(check_call(statx(descriptor, path.c_str(), flags, kMask, &status), "stat"));
  TreeEntry entry{.device_id = makedev(status.stx_dev_major, status.stx_dev_minor),
                  .birth_time = convert_time(status.stx_btime),
                  .mount_id = status.stx_mnt_id};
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
  bool is_supported = true;
  const auto read_acl = [&](const char* name) {
    return read_xattr_bytes([&](char* buffer, size_t size) {
      const ssize_t result =
          descriptor < 0 ? getxattr(path.c_str(), name, buffer, size) : fgetxattr(descriptor, name, buffer, size);
      is_supported = result >= 0 || errno != EOPNOTSUPP;
      return result;
    });
  };
  HLFS_TRY_ASSIGN(const std::string acl, read_acl(kAccessAclName));
  entry.attributes.set_mode(restrict_mode_to_acl(entry.attributes.mode(), acl));
  if (is_supported) return {};
  HLFS_TRY_ASSIGN(const std::string nfs4_acl, read_acl(kNfs4AclName));
  entry.attributes.set_mode(restrict_mode_to_nfs4_acl(entry.attributes.mode(), nfs4_acl));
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
  HLFS_TRY_ASSIGN(TreeEntry entry, read_entry(descriptor.get_value(), "", AT_EMPTY_PATH));
  if (std::get<2>(directory.identity) == 0) entry.birth_time = 0;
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

// The parameters are those of statx. Omits the birth time, which the first change of a directory changes on overlayfs.
Result<std::pair<uint64_t, uint64_t>> read_inode_key(int descriptor, const std::string& path, int flags) {
  struct statx status{};
  HLFS_TRY(check_call(statx(descriptor, path.c_str(), flags | AT_STATX_DONT_SYNC, STATX_INO, &status), "stat"));
  return std::pair<uint64_t, uint64_t>(makedev(status.stx_dev_major, status.stx_dev_minor), status.stx_ino);
}

// Fails unless `directory` still has its path.
Result<FileDescriptor> open_target_directory(const TreeDirectory& directory, int flags) {
  FileDescriptor descriptor(open(directory.path.c_str(), flags | O_DIRECTORY | O_CLOEXEC));
  HLFS_TRY(check_call(descriptor.get_value(), "open"));
  std::pair expected_key(std::get<0>(directory.identity), std::get<1>(directory.identity));
  if (directory.descriptor) {
    HLFS_TRY_ASSIGN(expected_key, read_inode_key(directory.descriptor->get_value(), "", AT_EMPTY_PATH));
  }
  HLFS_TRY_ASSIGN(const auto key, read_inode_key(descriptor.get_value(), "", AT_EMPTY_PATH));
  if (key != expected_key) return make_moved_directory_error();
  return descriptor;
}

Status check_replacement(const TreeEntry& replaced, const Replacement& replacement) {
  if (replacement.kind == Replacement::Kind::kNoFile) return make_error(ErrorCode::kExists);
  if (replacement.kind == Replacement::Kind::kNoRegularFile) {
    return is_regular_file(replaced.attributes) ? make_symlink_replacement_error() : Status();
  }
  return replaced.get_identity() == replacement.identity ? Status() : make_replaced_target_error();
}

bool has_content(const TreeEntry& entry) { return is_regular_file(entry.attributes) || is_directory(entry.attributes); }

// The first two arguments of a call such as unlinkat.
class TargetName {
 public:
  static Result<TargetName> resolve_path(const TargetPath& target) {
    if (target.directory == nullptr) return TargetName(FileDescriptor(), target.path, false);
    HLFS_TRY_ASSIGN(FileDescriptor descriptor, open_target_directory(*target.directory, O_PATH));
    return TargetName(std::move(descriptor), get_last_name(target.path), target.directory->may_add_owner_access);
  }

  int get_directory() const { return directory_.is_open() ? directory_.get_value() : AT_FDCWD; }
  const std::string& get_name() const { return name_; }

  // Returns the result of `call(get_directory(), get_name())`. Each concurrent part of a sync can restore the mode.
  template <class Call>
  Result<int> change_directory(std::string_view call_name, Call call) const {
    constexpr int kAttemptCount = 10;
    for (int attempt_count = 1;; ++attempt_count) {
      const int result = call(get_directory(), name_.c_str());
      if (result >= 0) return result;
      const int error_number = errno;
      if (error_number != EACCES || !may_add_owner_access_ || attempt_count == kAttemptCount ||
          !add_owner_access(get_directory())) {
        return make_system_error(error_number, call_name);
      }
    }
  }

  Status check_identity(FileIdentity identity) const {
    HLFS_TRY_ASSIGN(const TreeEntry entry, get_sibling(name_));
    if (is_directory(entry.attributes)) std::get<2>(identity) = entry.birth_time;  // See read_inode_key.
    return entry.get_identity() == identity ? Status() : make_replaced_target_error();
  }

  // Gives this name to the file `source_name` of the same directory.
  // The caller may remove `source_name` only after a permanent error.
  Status replace_file(const std::string& source_name, const Replacement& replacement) const {
    if (replacement.kind == Replacement::Kind::kAnyFile) return rename_from(source_name, 0);
    constexpr int kAttemptCount = 100;
    for (int attempt_index = 0; attempt_index < kAttemptCount; ++attempt_index) {
      const Result<TreeEntry> existing = get_sibling(name_);
      Status status;
      if (has_error(existing, ErrorCode::kNotFound)) {
        status = rename_from(source_name, RENAME_NOREPLACE);
        if (has_error(status, ErrorCode::kExists)) continue;
      } else {
        HLFS_TRY(existing);
        HLFS_TRY(check_replacement(*existing, replacement));
        HLFS_TRY_ASSIGN(const TreeEntry source, get_sibling(source_name));
        // Only a symlink needs the permission to replace content.
        if (!is_symlink(source.attributes) || has_content(*existing)) return rename_from(source_name, 0);
        status = rename_from(source_name, RENAME_EXCHANGE);
        if (status) return finish_exchange(source_name, source.get_identity());
        if (has_error(status, ErrorCode::kNotFound)) continue;
      }
      // NFS and some other file systems support no flag, and overlayfs must be able to copy the displaced file up.
      return !status && is_permanent(status.error().code) ? rename_from(source_name, 0) : status;
    }
    return make_replaced_target_error();
  }

  // Fails unless `is_expected` accepts the file that has the name.
  Status set_metadata(const FileMetadata& metadata, const std::function<bool(const TreeEntry&)>& is_expected) const {
    const FileDescriptor file(openat(get_directory(), name_.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
    HLFS_TRY(check_call(file.get_value(), "open"));
    HLFS_TRY_ASSIGN(const TreeEntry entry, read_entry(file.get_value(), "", AT_EMPTY_PATH));
    if (!is_expected(entry)) return make_replaced_target_error();
    return set_local_metadata(file.get_value(), metadata);
  }

 private:
  TargetName(FileDescriptor directory, std::string name, bool may_add_owner_access)
      : directory_(std::move(directory)), name_(std::move(name)), may_add_owner_access_(may_add_owner_access) {}

  Result<TreeEntry> get_sibling(const std::string& name) const {
    return read_entry(get_directory(), name, AT_SYMLINK_NOFOLLOW);
  }

  // `flags` are those of renameat2.
  Status rename_from(const std::string& source_name, unsigned flags) const {
    HLFS_TRY(change_directory("rename", [&](int directory, const char* path) {
      return renameat2(directory, source_name.c_str(), directory, path, flags);
    }));
    return {};
  }

  // `source_name` has the file that `new_file` has displaced. Removes that, or restores it if it has content. Its
  // identity does not count, because the exchange changes that on overlayfs.
  Status finish_exchange(const std::string& source_name, FileIdentity new_file) const {
    Result<TreeEntry> displaced = get_sibling(source_name);
    Status status = displaced.and_then(
        [](const TreeEntry& entry) { return has_content(entry) ? make_replaced_target_error() : Status(); });
    if (status) {
      HLFS_TRY(change_directory(
          "unlink", [&](int directory, const char* /*path*/) { return unlinkat(directory, source_name.c_str(), 0); }));
      return {};
    }
    // If the name has meanwhile got yet another file, that is the latest one, and is restored in turn.
    while (displaced) {
      Status restored = rename_from(source_name, RENAME_EXCHANGE);
      if (has_error(restored, ErrorCode::kNotFound)) {
        restored = rename_from(source_name, RENAME_NOREPLACE);
        if (restored) return status;
        if (has_error(restored, ErrorCode::kExists)) continue;
      }
      if (!restored) break;
      const FileIdentity superseded = std::exchange(new_file, displaced->get_identity());
      displaced = get_sibling(source_name);
      if (displaced && displaced->get_identity() == superseded) return status;
    }
    return make_error(ErrorCode::kOutcomeUnknown, "another program's file has got the temporary name {}", source_name);
  }

  FileDescriptor directory_;
  std::string name_;
  bool may_add_owner_access_;
};

class LocalTree final : public FileTree {
 public:
  bool is_local() const override { return true; }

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

  std::string get_cluster_identity(const std::string& path, const TreeEntry& entry) override {
    const std::lock_guard lock(mutex_);
    const std::pair key(entry.mount_id, entry.device_id);
    if (const auto found = cluster_identities_.find(key); found != cluster_identities_.end()) return found->second;
    const MountsById mounts = read_mount_info();  // An overlay passes on the identity of a lower layer.
    if (mounts.contains(entry.mount_id) && !mounts.at(entry.mount_id).is_hlfs()) return cluster_identities_[key] = "";
    const auto read = is_symlink(entry.attributes) ? lgetxattr : getxattr;
    const Result<std::string> identity = read_xattr_bytes(std::bind_front(read, path.c_str(), kMountIdentityXattr));
    return identity && !identity->empty() ? cluster_identities_[key] = *identity : "";
  }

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

  Result<std::unique_ptr<TreeFile>> create_open_file(const TargetPath& target, uint32_t mode) override {
    HLFS_TRY_ASSIGN(const TargetName name, TargetName::resolve_path(target));
    HLFS_TRY_ASSIGN(const int descriptor, name.change_directory("open", [&](int directory, const char* path) {
      return openat(directory, path, O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode);
    }));
    return std::make_unique<LocalFile>(FileDescriptor(descriptor));
  }

  bool has_atomic_create() const override { return false; }

  Result<OpenEntry> create_directory(const TargetPath& target, uint32_t mode) override {
    HLFS_TRY_ASSIGN(const TargetName name, TargetName::resolve_path(target));
    HLFS_TRY(name.change_directory("mkdir",
                                   [&](int directory, const char* path) { return mkdirat(directory, path, mode); }));
    HLFS_TRY_ASSIGN(OpenEntry entry, open_entry_at(name.get_directory(), name.get_name(), FinalSymlink::kNoFollow));
    if (!is_directory(entry.attributes)) return make_replaced_target_error();
    return entry;
  }

  Status create_file(const TargetPath& target, const Attributes& source, const FileMetadata& metadata,
                     Buffer /*content*/) override {
    HLFS_TRY_ASSIGN(const TargetName name, TargetName::resolve_path(target));
    if (is_symlink(source)) {
      HLFS_TRY(name.change_directory("symlink", std::bind_front(symlinkat, source.symlink_target().c_str())));
      return set_symlink_metadata(name.get_directory(), name.get_name(), metadata);
    }
    HLFS_TRY(name.change_directory("mknod", [&](int directory, const char* path) {
      return mknodat(directory, path, get_full_mode(source) & S_IFMT, source.device());
    }));
    return name.set_metadata(metadata,
                             [&](const TreeEntry& entry) { return entry.attributes.type() == source.type(); });
  }

  Status set_directory_metadata(const TreeDirectory& directory, const FileMetadata& metadata) override {
    Result<FileDescriptor> descriptor = open_target_directory(directory, O_RDONLY);
    if (has_error(descriptor, ErrorCode::kAccessDenied)) descriptor = open_target_directory(directory, O_PATH);
    if (!descriptor) return Failure(descriptor.error());
    return set_local_metadata(descriptor->get_value(), metadata);
  }

  Status set_file_metadata(const TargetPath& target, const FileIdentity& regular_file,
                           const FileMetadata& metadata) override {
    HLFS_TRY_ASSIGN(const TargetName name, TargetName::resolve_path(target));
    return name.set_metadata(metadata, [&](const TreeEntry& entry) {
      return is_regular_file(entry.attributes) && entry.get_identity() == regular_file;
    });
  }

  Status link(const TargetPath& source, const FileIdentity& identity, const TargetPath& target) override {
    HLFS_TRY_ASSIGN(const TargetName source_name, TargetName::resolve_path(source));
    HLFS_TRY_ASSIGN(const TargetName name, TargetName::resolve_path(target));
    HLFS_TRY(source_name.check_identity(identity));
    HLFS_TRY(name.change_directory("link", [&](int directory, const char* path) {
      return linkat(source_name.get_directory(), source_name.get_name().c_str(), directory, path, 0);
    }));
    return {};
  }

  Status rename(const std::string& source_path, const TargetPath& target, const Replacement& replacement) override {
    HLFS_TRY_ASSIGN(const TargetName name, TargetName::resolve_path(target));
    const std::string source_name = target.directory == nullptr ? source_path : get_last_name(source_path);
    // Two jobs can have names of one entry, if the file system ignores case.
    const std::lock_guard lock(
        rename_mutexes_[std::hash<std::string>()(get_parent_prefix(target.path)) % rename_mutexes_.size()]);
    return name.replace_file(source_name, replacement);
  }

  Status remove_entry(const TargetPath& target, const FileIdentity& identity, bool is_directory) override {
    HLFS_TRY_ASSIGN(const TargetName name, TargetName::resolve_path(target));
    HLFS_TRY(name.check_identity(identity));
    HLFS_TRY(name.change_directory(is_directory ? "rmdir" : "unlink", [&](int directory, const char* path) {
      return unlinkat(directory, path, is_directory ? AT_REMOVEDIR : 0);
    }));
    return {};
  }

  Status unlink(const TargetPath& target) override {
    const bool has_descriptor = target.directory != nullptr && target.directory->descriptor;
    if (has_descriptor &&
        unlinkat(target.directory->descriptor->get_value(), get_last_name(target.path).c_str(), 0) == 0)
      return {};
    HLFS_TRY_ASSIGN(const TargetName name, TargetName::resolve_path(target));
    HLFS_TRY(
        name.change_directory("unlink", [](int directory, const char* path) { return unlinkat(directory, path, 0); }));
    return {};
  }

  // A directory that this user cannot read, or whose file system has no such call, cannot be flushed.
  Status flush_directory(const std::string& path) override {
    const FileDescriptor descriptor(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    if (!descriptor.is_open()) return errno == EACCES ? Status() : make_system_error(errno, "open");
    return fsync(descriptor.get_value()) == 0 || errno == EINVAL ? Status() : make_system_error(errno, "fsync");
  }

  Status flush_file_system(const TreeDirectory& directory) override {
    if (directory.descriptor) return check_call(syncfs(directory.descriptor->get_value()), "syncfs");
    HLFS_TRY_ASSIGN(const FileDescriptor descriptor, open_target_directory(directory, O_RDONLY));
    return check_call(syncfs(descriptor.get_value()), "syncfs");
  }

 private:
  std::array<std::mutex, 256> rename_mutexes_;  // By directory, whose renames the kernel serializes too.
  std::mutex mutex_;
  std::map<std::pair<uint64_t, uint64_t>, std::string> cluster_identities_;  // By mount and device.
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

Status flush_descriptor(int descriptor) { return check_call(close(dup(descriptor)), "close"); }

Status write_descriptor(int descriptor, std::string_view data) {
  while (!data.empty()) {
    const ssize_t count = TEMP_FAILURE_RETRY(write(descriptor, data.data(), data.size()));
    HLFS_TRY(check_call(count, "write"));
    data.remove_prefix(count);
  }
  return {};
}

}  // namespace hlfs
