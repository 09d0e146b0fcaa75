#include "disk/posix_file_system.h"

#include <dirent.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <chrono>
#include <cstdlib>
#include <cstring>
#include <mutex>
#include <thread>

#include "disk/device_errors.h"
#include "disk/disk_space.h"
#include "disk/mount_table.h"
#include "disk/rocksdb_database.h"
#include "event_loop/file_descriptor.h"

namespace hlfs {
namespace {

// The largest single read or write that is not paced.
constexpr size_t kChunkBytes = 256 << 10;
constexpr size_t kMinimumPacedBytes = 128 << 10;
constexpr std::chrono::milliseconds kReadRetryDelay{200};

// Divides `remaining_bytes` evenly, so that no small last chunk costs a request of its own.
size_t compute_chunk_bytes(size_t remaining_bytes, size_t maximum_bytes) {
  const size_t chunk_count = (remaining_bytes + maximum_bytes - 1) / maximum_bytes;
  return round_up_to_block((remaining_bytes + chunk_count - 1) / chunk_count);
}

Status check_call(int64_t result, std::string_view operation, const std::filesystem::path& path) {
  if (result >= 0) return {};
  const int error_number = errno;
  Failure failure = make_system_error(error_number, fmt::format("cannot {} {}", operation, path.string()));
  if (is_unreadable_data_error(error_number)) failure.value().code = ErrorCode::kIoError;
  return failure;
}

Result<FileDescriptor> open_descriptor(const std::filesystem::path& path, int flags) {
  FileDescriptor descriptor(open(path.c_str(), flags | O_CLOEXEC, 0600));
  HLFS_TRY(check_call(descriptor.get_value(), "open", path));
  return descriptor;
}

class PosixFile final : public File {
 public:
  PosixFile(FileDescriptor descriptor, std::filesystem::path path, OpenMode mode,
            std::shared_ptr<ChunkScheduler> scheduler)
      : descriptor_(std::move(descriptor)), path_(std::move(path)), mode_(mode), scheduler_(std::move(scheduler)) {}

  int get_descriptor() const { return descriptor_.get_value(); }

  Result<uint64_t> get_size() override {
    struct stat attributes{};
    HLFS_TRY(check_call(fstat(descriptor_.get_value(), &attributes), "stat", path_));
    return attributes.st_size;
  }

  Result<Buffer> read(uint64_t offset, size_t length) override {
    const uint64_t begin = offset - offset % kDiskBlockBytes;
    const size_t capacity = round_up_to_block(offset + length) - begin;
    const std::shared_ptr<char> bytes = allocate_blocks(capacity);
    const bool is_paced = mode_ == OpenMode::kReadInBackground && capacity >= kMinimumPacedBytes;
    const size_t request_bytes = scheduler_->has_log() ? kChunkBytes : capacity;
    size_t size = 0;
    while (size < capacity && size % kDiskBlockBytes == 0) {
      const std::span<char> rest(bytes.get() + size, capacity - size);
      HLFS_TRY_ASSIGN(const size_t count,
                      is_paced ? read_paced(begin + size, rest)
                               : read_blocks(begin + size, rest.first(std::min(rest.size(), request_bytes))));
      if (count == 0) break;
      size += count;
    }
    return Buffer(bytes, {bytes.get(), size}).get_slice(offset - begin, length);
  }

  Status write(uint64_t offset, std::span<const std::string_view> parts) override {
    size_t size = 0;
    for (const std::string_view part : parts) size += part.size();
    if (creates_file(mode_) && size >= kMinimumPacedBytes) return write_paced(offset, parts, size);
    thread_local const std::shared_ptr<char> kChunk = allocate_blocks(kChunkBytes);
    for (size_t position = 0; position < size; position += kChunkBytes) {
      HLFS_TRY(write_blocks(offset + position, fill_chunk({kChunk.get(), kChunkBytes}, parts, position)));
    }
    return {};
  }

  Status sync() override {
    // The kernel reports a writeback error once and then considers the pages clean.
    if (sync_status_) sync_status_ = check_call(fdatasync(descriptor_.get_value()), "sync", path_);
    if (!sync_status_) sync_status_.error().code = ErrorCode::kIoError;
    return sync_status_;
  }

 private:
  // Reads one chunk into the start of `output`, and returns its size.
  Result<size_t> read_paced(uint64_t offset, std::span<char> output) {
    ChunkScheduler::Slot slot(*scheduler_, /*is_background=*/true);
    if (!scheduler_->has_log()) return read_blocks(offset, output);
    const std::span<char> chunk = slot.get_buffer().first(compute_chunk_bytes(output.size(), slot.get_buffer().size()));
    const auto start_time = std::chrono::steady_clock::now();
    HLFS_TRY_ASSIGN(const size_t count, read_blocks(offset, chunk));
    slot.record_chunk(chunk.size(), std::chrono::steady_clock::now() - start_time);
    std::memcpy(output.data(), chunk.data(), count);
    return count;
  }

  Result<size_t> read_blocks(uint64_t offset, std::span<char> blocks) {
    ssize_t count = pread(descriptor_.get_value(), blocks.data(), blocks.size(), offset);
    if (count < 0 && is_unreadable_data_error(errno) &&
        (mode_ == OpenMode::kReadState || mode_ == OpenMode::kWriteLog)) {
      std::this_thread::sleep_for(kReadRetryDelay);
      count = pread(descriptor_.get_value(), blocks.data(), blocks.size(), offset);
      if (count < 0 && is_unreadable_data_error(errno)) {
        return make_error(ErrorCode::kCorruption, "{} is unreadable after offset {}", path_.string(), offset);
      }
    }
    HLFS_TRY(check_call(count, "read", path_));
    return count;
  }

  Status write_paced(uint64_t offset, std::span<const std::string_view> parts, size_t size) {
    // One allocation instead of one for each chunk. The writes report a lack of space, so the result is ignored.
    fallocate(descriptor_.get_value(), 0, offset, round_up_to_block(size));
    if (scheduler_->has_log()) HLFS_TRY(check_space_for_running_flushes(path_));
    for (size_t position = 0; position < size;) {
      ChunkScheduler::Slot slot(*scheduler_, /*is_background=*/mode_ == OpenMode::kCreateInBackground);
      const std::shared_ptr<char> file_buffer =
          scheduler_->has_log() ? nullptr : allocate_blocks(round_up_to_block(size));
      const std::span<char> buffer =
          file_buffer ? std::span(file_buffer.get(), round_up_to_block(size)) : slot.get_buffer();
      const std::string_view blocks =
          fill_chunk(buffer.first(compute_chunk_bytes(size - position, buffer.size())), parts, position);
      const auto start_time = std::chrono::steady_clock::now();
      HLFS_TRY(write_blocks(offset + position, blocks));
      slot.record_chunk(blocks.size(), std::chrono::steady_clock::now() - start_time);
      position += blocks.size();
    }
    return {};
  }

  Status write_blocks(uint64_t offset, std::string_view blocks) {
    while (!blocks.empty()) {
      const ssize_t count = pwrite(descriptor_.get_value(), blocks.data(), blocks.size(), offset);
      HLFS_TRY(check_call(count, "write", path_));
      blocks.remove_prefix(count);
      offset += count;
    }
    return {};
  }

  const FileDescriptor descriptor_;
  const std::filesystem::path path_;
  const OpenMode mode_;
  const std::shared_ptr<ChunkScheduler> scheduler_;
  Status sync_status_;
};

Status sync_directory_at(const std::filesystem::path& path) {
  HLFS_TRY_ASSIGN(const auto directory, open_descriptor(path, O_RDONLY | O_DIRECTORY));
  return check_call(fsync(directory.get_value()), "sync", path);
}

int get_open_flags(OpenMode mode) {
  if (creates_file(mode)) return O_RDWR | O_CREAT | O_TRUNC;
  return mode == OpenMode::kWriteLog ? O_RDWR : O_RDONLY;
}

// Creates the missing directories of the absolute `path` durably, accessible to their owner only.
Status create_private_directories(const std::filesystem::path& path) {
  std::error_code ignored;
  if (std::filesystem::exists(path, ignored)) return {};
  HLFS_TRY(create_private_directories(path.parent_path()));
  const int result = mkdir(path.c_str(), 0700);
  if (errno != EEXIST) HLFS_TRY(check_call(result, "create", path));
  return sync_directory_at(path.parent_path());
}

// A locked directory. Its operations resolve paths from its descriptor, so they never reach a directory that a later
// mount or unmount has put at its path.
struct Root {
  std::filesystem::path root_path;
  FileDescriptor descriptor;

  Status check_result(int64_t result, std::string_view operation, const std::string& path) const {
    return result >= 0 ? Status() : check_call(result, operation, root_path / path);
  }

  Result<FileDescriptor> open_path(const std::string& path, int flags) const {
    FileDescriptor opened(openat(descriptor.get_value(), path.c_str(), flags | O_CLOEXEC, 0600));
    HLFS_TRY(check_result(opened.get_value(), "open", path));
    return opened;
  }

  Result<std::vector<std::string>> list_directory(const std::string& path) const {
    HLFS_TRY_ASSIGN(const FileDescriptor directory, open_path(path, O_RDONLY | O_DIRECTORY));
    std::vector<std::string> names;
    alignas(dirent64) char entries[32 << 10];
    while (const ssize_t size = getdents64(directory.get_value(), entries, sizeof(entries))) {
      HLFS_TRY(check_result(size, "list", path));
      for (ssize_t offset = 0; offset < size;) {
        const auto* entry = reinterpret_cast<const dirent64*>(entries + offset);
        if (const std::string_view name = entry->d_name; name != "." && name != "..") names.emplace_back(name);
        offset += entry->d_reclen;
      }
    }
    std::ranges::sort(names);
    return names;
  }

  Status remove_path(const std::string& path) const {
    int result = unlinkat(descriptor.get_value(), path.c_str(), 0);
    if (result < 0 && errno == EISDIR) {
      HLFS_TRY_ASSIGN(const std::vector<std::string> names, list_directory(path));
      for (const std::string& name : names) HLFS_TRY(remove_path(fmt::format("{}/{}", path, name)));
      result = unlinkat(descriptor.get_value(), path.c_str(), AT_REMOVEDIR);
    }
    return result < 0 && errno == ENOENT ? Status() : check_result(result, "remove", path);
  }
};

class PosixFileSystem final : public FileSystem {
 public:
  PosixFileSystem(std::filesystem::path root_path, std::shared_ptr<ChunkScheduler> scheduler)
      : root_path_(std::move(root_path)), scheduler_(std::move(scheduler)) {}

  Result<std::unique_ptr<File>> open_file(const std::string& path, OpenMode mode) override {
    HLFS_TRY_ASSIGN(const auto root, get_root());
    HLFS_TRY_ASSIGN(auto file, root->open_path(path, get_open_flags(mode)));
    // A file system that refuses O_DIRECT is only slower, so the result is ignored.
    if (mode != OpenMode::kRead && mode != OpenMode::kReadState) fcntl(file.get_value(), F_SETFL, O_DIRECT);
    // An asynchronous write of a killed server can outlast its lock of the directory, but not this one.
    if (mode == OpenMode::kWriteLog && flock(file.get_value(), LOCK_EX | LOCK_NB) < 0 && errno == EWOULDBLOCK) {
      return make_error(ErrorCode::kBusy, "{} is in use by another server", (root_path_ / path).string());
    }
    // A restore may have turned the zeros of a segment into holes, whose write would fail on a full disk.
    if (mode == OpenMode::kWriteLog) fallocate(file.get_value(), 0, 0, lseek(file.get_value(), 0, SEEK_END));
    return std::make_unique<PosixFile>(std::move(file), root_path_ / path, mode, scheduler_);
  }

  Status rename_file(const std::string& source, const std::string& destination) override {
    HLFS_TRY_ASSIGN(const auto root, get_root());
    const int directory = root->descriptor.get_value();
    return root->check_result(renameat(directory, source.c_str(), directory, destination.c_str()), "rename", source);
  }

  Status remove_path(const std::string& path) override {
    HLFS_TRY_ASSIGN(const auto root, get_root());
    return root->remove_path(path);
  }

  Status remove_file_paced(const std::string& path) override {
    HLFS_TRY_ASSIGN(const auto root, get_root());
    struct stat attributes{};
    fstatat(root->descriptor.get_value(), path.c_str(), &attributes, 0);  // The removal reports an error.
    const auto size = static_cast<uint64_t>(attributes.st_size);
    if (size < kMinimumPacedBytes) return root->remove_path(path);
    ChunkScheduler::Slot slot(*scheduler_);
    const auto start_time = std::chrono::steady_clock::now();
    HLFS_TRY(root->remove_path(path));
    slot.record_chunk(size, std::chrono::steady_clock::now() - start_time);
    return {};
  }

  Status create_directory(const std::string& path) override {
    HLFS_TRY_ASSIGN(const auto root, get_root());
    const int result = mkdirat(root->descriptor.get_value(), path.c_str(), 0700);
    return result < 0 && errno == EEXIST ? Status() : root->check_result(result, "create", path);
  }

  Status sync_directory(const std::string& path) override {
    HLFS_TRY_ASSIGN(const auto root, get_root());
    HLFS_TRY_ASSIGN(const auto directory, root->open_path(path, O_RDONLY | O_DIRECTORY));
    return root->check_result(fsync(directory.get_value()), "sync", path);
  }

  Result<std::vector<std::string>> list_directory(const std::string& path) override {
    HLFS_TRY_ASSIGN(const auto root, get_root());
    return root->list_directory(path);
  }

  Result<std::unique_ptr<Database>> open_database(const std::string& path, bool may_create) override {
    // RocksDB would create a missing directory.
    HLFS_TRY_ASSIGN(const auto directory, open_descriptor(root_path_ / path, O_RDONLY | O_DIRECTORY));
    // RocksDB's files are readable by everyone, and so is a directory of data format 1.
    struct stat attributes{};
    HLFS_TRY(check_call(fstat(directory.get_value(), &attributes), "stat", root_path_ / path));
    if ((attributes.st_mode & 077) != 0 && fchmod(directory.get_value(), 0700) != 0) {
      spdlog::warn("{} stays readable by other users: cannot change its mode", (root_path_ / path).string());
    }
    return open_rocksdb_database(root_path_ / path, may_create);
  }

  Status verify_marked_database(const std::string& path) override {
    return verify_marked_rocksdb_database(root_path_ / path);
  }

  DiskSpace get_space() override {
    const auto root = get_root();
    return root ? read_disk_space((*root)->descriptor.get_value()) : DiskSpace();
  }

  Result<std::optional<uint32_t>> find_root_depth() override {
    HLFS_TRY_ASSIGN(const std::optional<DirectoryLocation> location, locate_directory(root_path_));
    return location ? std::optional(location->depth) : std::nullopt;
  }

  Result<uint64_t> open_root() override {
    if (!get_root()) HLFS_TRY(lock_root());
    HLFS_TRY_ASSIGN(const auto root, get_root());
    struct stat opened{};
    struct stat current{};
    HLFS_TRY(check_call(fstat(root->descriptor.get_value(), &opened), "stat", root_path_));
    HLFS_TRY(check_call(stat(root_path_.c_str(), &current), "stat", root_path_));
    if (opened.st_dev == current.st_dev && opened.st_ino == current.st_ino) return opened.st_dev;
    return make_error(ErrorCode::kIoError, "{} is no longer the directory that the server opened", root_path_.string());
  }

  void close_root() override { set_root(nullptr); }

 private:
  Result<std::shared_ptr<const Root>> get_root() {
    const std::lock_guard lock(mutex_);
    if (root_) return root_;
    return make_error(ErrorCode::kIoError, "the directory {} is not open", root_path_.string());
  }

  // The previous descriptor is closed outside of the lock, because that can block.
  void set_root(std::shared_ptr<const Root> root) {
    const std::lock_guard lock(mutex_);
    root_.swap(root);
  }

  Status lock_root() {
    HLFS_TRY(create_private_directories(root_path_));
    HLFS_TRY_ASSIGN(auto descriptor, open_descriptor(root_path_, O_RDONLY | O_DIRECTORY));
    const int result = flock(descriptor.get_value(), LOCK_EX | LOCK_NB);
    if (result < 0 && errno == EWOULDBLOCK) {
      return make_error(ErrorCode::kBusy, "the directory {} is in use by another server", root_path_.string());
    }
    HLFS_TRY(check_call(result, "lock", root_path_));
    set_root(std::make_shared<Root>(Root{root_path_, std::move(descriptor)}));
    return {};
  }

  const std::filesystem::path root_path_;
  const std::shared_ptr<ChunkScheduler> scheduler_;
  std::mutex mutex_;
  std::shared_ptr<const Root> root_;  // Guarded by `mutex_`.
};

}  // namespace

std::unique_ptr<FileSystem> create_posix_file_system(std::filesystem::path directory,
                                                     std::shared_ptr<ChunkScheduler> scheduler) {
  return std::make_unique<PosixFileSystem>(std::move(directory), std::move(scheduler));
}

int get_descriptor(const File& file) { return static_cast<const PosixFile&>(file).get_descriptor(); }

std::string_view fill_chunk(std::span<char> chunk, std::span<const std::string_view> parts, size_t position) {
  size_t size = 0;
  for (const std::string_view part : parts) {
    const size_t skipped_bytes = std::min(position, part.size());
    position -= skipped_bytes;
    size += part.copy(chunk.data() + size, chunk.size() - size, skipped_bytes);
  }
  std::memset(chunk.data() + size, 0, round_up_to_block(size) - size);
  return {chunk.data(), round_up_to_block(size)};
}

std::shared_ptr<char> allocate_blocks(size_t size) {
  return {new (std::align_val_t{kDiskBlockBytes}) char[size],
          [](char* bytes) { operator delete[](bytes, std::align_val_t{kDiskBlockBytes}); }};
}

}  // namespace hlfs
