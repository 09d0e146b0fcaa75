#include <dirent.h>
#include <fcntl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <atomic>
#include <cerrno>
#include <climits>

#include "client/file_mode.h"
#include "client/file_time.h"
#include "event_loop/file_descriptor.h"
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
  // Network file systems report write errors on the close of any duplicate.
  Status close() override { return check_call(::close(dup(descriptor_.get_value())), "close"); }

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
      return OpenEntry{std::move(entry), nullptr, std::move(descriptor)};
    }
  }
  if (!is_regular_file(entry.attributes)) return OpenEntry{std::move(entry)};
  FileDescriptor descriptor(openat(directory_descriptor, path.c_str(), flags));
  HLFS_TRY(check_call(descriptor.get_value(), "open"));
  HLFS_TRY_ASSIGN(entry, read_entry(descriptor.get_value(), "", AT_EMPTY_PATH));
  if (!is_regular_file(entry.attributes))
    return make_error(ErrorCode::kBusy, "the file changed its type during the copy");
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

class LocalTree final : public FileTree {
 public:
  Result<TreeEntry> get_entry(const std::string& path, FinalSymlink symlink) override {
    return get_entry_at(AT_FDCWD, path, symlink);
  }

  Result<std::vector<std::string>> list_names(const TreeDirectory& directory) override {
    HLFS_TRY_ASSIGN(const auto descriptor, open_directory(directory, O_RDONLY));
    std::vector<std::string> names;
    alignas(dirent64) char records[32 << 10];
    while (true) {
      const ssize_t size = getdents64(descriptor->get_value(), records, sizeof(records));
      HLFS_TRY(check_call(size, "readdir"));
      if (size == 0) return names;
      for (ssize_t offset = 0; offset < size;) {
        const auto* record = reinterpret_cast<const dirent64*>(records + offset);
        if (const std::string_view name = record->d_name; name != "." && name != "..") names.emplace_back(name);
        offset += record->d_reclen;
      }
    }
  }

  Result<OpenEntry> open_entry(const std::string& path, FinalSymlink symlink) override {
    return open_entry_at(AT_FDCWD, path, symlink);
  }

  Result<OpenEntry> open_child(const TreeDirectory& directory, const std::string& name) override {
    HLFS_TRY_ASSIGN(const auto descriptor, open_directory(directory, O_PATH));
    return open_entry_at(descriptor->get_value(), name, FinalSymlink::kNoFollow);
  }

  Result<std::unique_ptr<TreeFile>> create_open_file(const std::string& path, uint32_t mode) override {
    FileDescriptor descriptor(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode));
    HLFS_TRY(check_call(descriptor.get_value(), "open"));
    return std::make_unique<LocalFile>(std::move(descriptor));
  }

  bool has_atomic_create() const override { return false; }

  Status create_directory(const std::string& path, uint32_t mode) override {
    return check_call(mkdir(path.c_str(), mode), "mkdir");
  }

  Status create_file(const std::string& path, const Attributes& attributes, Buffer content) override {
    if (is_symlink(attributes)) {
      HLFS_TRY(check_call(symlink(attributes.symlink_target().c_str(), path.c_str()), "symlink"));
    } else if (!is_regular_file(attributes)) {
      HLFS_TRY(check_call(mknod(path.c_str(), get_full_mode(attributes), attributes.device()), "mknod"));
    } else {
      HLFS_TRY_ASSIGN(const std::unique_ptr<TreeFile> file, create_open_file(path, attributes.mode()));
      const Status status = file->write(0, std::move(content)).and_then([&] { return file->close(); });
      if (!status) std::ignore = unlink(path);
      HLFS_TRY(status);
    }
    return set_metadata(path, attributes);
  }

  Status set_metadata(const std::string& path, const Attributes& attributes) override {
    if (!is_symlink(attributes)) HLFS_TRY(check_call(chmod(path.c_str(), attributes.mode()), "chmod"));
    const timespec times[] = {to_timespec(attributes.access_time()), to_timespec(attributes.modify_time())};
    return check_call(utimensat(AT_FDCWD, path.c_str(), times, AT_SYMLINK_NOFOLLOW), "utimensat");
  }

  Status set_owner(const std::string& path, const Attributes& attributes) override {
    return check_call(lchown(path.c_str(), attributes.user_id(), attributes.group_id()), "lchown");
  }

  Status link(const std::string& source, const std::string& target) override {
    return check_call(::link(source.c_str(), target.c_str()), "link");
  }
  Status rename(const std::string& source, const std::string& target) override {
    return check_call(::rename(source.c_str(), target.c_str()), "rename");
  }
  Status unlink(const std::string& path) override { return check_call(::unlink(path.c_str()), "unlink"); }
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
