#include "production/posix_file_system.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <chrono>
#include <cstdlib>
#include <cstring>

#include "production/file_descriptor.h"
#include "production/rocksdb_database.h"

namespace hlfs {
namespace {

// The largest single read or write that is not paced.
constexpr size_t kChunkBytes = 256 << 10;
constexpr size_t kMinimumPacedBytes = 128 << 10;

// Divides `remaining_bytes` evenly, so that no small last chunk costs a request of its own.
size_t compute_chunk_bytes(size_t remaining_bytes, size_t maximum_bytes) {
  const size_t chunk_count = (remaining_bytes + maximum_bytes - 1) / maximum_bytes;
  return round_up_to_block((remaining_bytes + chunk_count - 1) / chunk_count);
}

Status check_call(int64_t result, std::string_view operation, const std::filesystem::path& path) {
  if (result >= 0) return {};
  const int error_number = errno;
  return make_system_error(error_number, fmt::format("cannot {} {}", operation, path.string()));
}

Status check_code(const std::error_code& code, std::string_view operation, const std::filesystem::path& path) {
  errno = code.value();
  return check_call(code ? -1 : 0, operation, path);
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
    const bool is_paced = mode_ == OpenMode::kReadForCopy && capacity >= kMinimumPacedBytes;
    size_t size = 0;
    while (size < capacity && size % kDiskBlockBytes == 0) {
      const std::span<char> rest(bytes.get() + size, capacity - size);
      HLFS_TRY_ASSIGN(const size_t count,
                      is_paced ? read_paced(begin + size, rest)
                               : read_blocks(begin + size, rest.first(std::min(rest.size(), kChunkBytes))));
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
    ChunkScheduler::Slot slot(*scheduler_, /*is_rate_limited=*/true);
    const std::span<char> chunk = slot.get_buffer().first(compute_chunk_bytes(output.size(), slot.get_buffer().size()));
    const auto start_time = std::chrono::steady_clock::now();
    HLFS_TRY_ASSIGN(const size_t count, read_blocks(offset, chunk));
    slot.record_chunk(chunk.size(), std::chrono::steady_clock::now() - start_time);
    std::memcpy(output.data(), chunk.data(), count);
    return count;
  }

  Result<size_t> read_blocks(uint64_t offset, std::span<char> blocks) {
    const ssize_t count = pread(descriptor_.get_value(), blocks.data(), blocks.size(), offset);
    HLFS_TRY(check_call(count, "read", path_));
    return count;
  }

  Status write_paced(uint64_t offset, std::span<const std::string_view> parts, size_t size) {
    // One allocation instead of one for each chunk. The writes report a lack of space, so the result is ignored.
    fallocate(descriptor_.get_value(), 0, offset, round_up_to_block(size));
    for (size_t position = 0; position < size;) {
      ChunkScheduler::Slot slot(*scheduler_, /*is_rate_limited=*/mode_ == OpenMode::kCreateForMove);
      const size_t chunk_bytes = compute_chunk_bytes(size - position, slot.get_buffer().size());
      const std::string_view blocks = fill_chunk(slot.get_buffer().first(chunk_bytes), parts, position);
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

class PosixFileSystem final : public FileSystem {
 public:
  PosixFileSystem(std::filesystem::path root, FileDescriptor locked_root, std::shared_ptr<ChunkScheduler> scheduler)
      : root_(std::move(root)), locked_root_(std::move(locked_root)), scheduler_(std::move(scheduler)) {}

  Result<std::unique_ptr<File>> open_file(const std::string& path, OpenMode mode) override {
    std::filesystem::path absolute_path = root_ / path;
    HLFS_TRY_ASSIGN(auto file, open_descriptor(absolute_path, get_open_flags(mode)));
    // A file system that refuses O_DIRECT is only slower, so the result is ignored.
    if (mode != OpenMode::kRead) fcntl(file.get_value(), F_SETFL, O_DIRECT);
    return std::make_unique<PosixFile>(std::move(file), std::move(absolute_path), mode, scheduler_);
  }

  Status rename_file(const std::string& source, const std::string& destination) override {
    const int root = locked_root_.get_value();
    return check_call(renameat(root, source.c_str(), root, destination.c_str()), "rename", source);
  }

  Status remove_path(const std::string& path) override {
    std::error_code code;
    std::filesystem::remove_all(root_ / path, code);
    return check_code(code, "remove", root_ / path);
  }

  Status remove_file_paced(const std::string& path) override {
    std::error_code code;
    const uint64_t size = std::filesystem::file_size(root_ / path, code);
    if (code || size < kMinimumPacedBytes) return remove_path(path);
    ChunkScheduler::Slot slot(*scheduler_);
    const auto start_time = std::chrono::steady_clock::now();
    HLFS_TRY(remove_path(path));
    slot.record_chunk(size, std::chrono::steady_clock::now() - start_time);
    return {};
  }

  Status create_directory(const std::string& path) override {
    std::error_code code;
    std::filesystem::create_directory(root_ / path, code);
    return check_code(code, "create", root_ / path);
  }

  Status sync_directory(const std::string& path) override { return sync_directory_at(root_ / path); }

  Result<std::vector<std::string>> list_directory(const std::string& path) override {
    std::vector<std::string> names;
    std::error_code code;
    for (std::filesystem::directory_iterator entry(root_ / path, code), end; entry != end; entry.increment(code)) {
      names.push_back(entry->path().filename());
    }
    HLFS_TRY(check_code(code, "list", root_ / path));
    std::ranges::sort(names);
    return names;
  }

  Result<std::unique_ptr<Database>> open_database(const std::string& path) override {
    // RocksDB would create a missing directory.
    HLFS_TRY(open_descriptor(root_ / path, O_RDONLY | O_DIRECTORY));
    return open_rocksdb_database(root_ / path);
  }

  // Reports no free space if the file system does not answer.
  DiskSpace get_space() override {
    struct statvfs usage{};
    fstatvfs(locked_root_.get_value(), &usage);
    return {usage.f_blocks * usage.f_frsize, usage.f_bavail * usage.f_frsize};
  }

 private:
  const std::filesystem::path root_;
  const FileDescriptor locked_root_;
  const std::shared_ptr<ChunkScheduler> scheduler_;
};

// Creates the missing directories of the absolute `path` durably, accessible to their owner only.
Status create_private_directories(const std::filesystem::path& path) {
  std::error_code ignored;
  if (std::filesystem::exists(path, ignored)) return {};
  HLFS_TRY(create_private_directories(path.parent_path()));
  const int result = mkdir(path.c_str(), 0700);
  if (errno != EEXIST) HLFS_TRY(check_call(result, "create", path));
  return sync_directory_at(path.parent_path());
}

}  // namespace

Result<std::unique_ptr<FileSystem>> open_posix_file_system(const std::filesystem::path& directory,
                                                           std::shared_ptr<ChunkScheduler> scheduler) {
  std::error_code code;
  std::filesystem::path root = std::filesystem::absolute(directory, code);
  HLFS_TRY(check_code(code, "resolve", directory));
  HLFS_TRY(create_private_directories(root));
  HLFS_TRY_ASSIGN(auto locked_root, open_descriptor(root, O_RDONLY | O_DIRECTORY));
  const int result = flock(locked_root.get_value(), LOCK_EX | LOCK_NB);
  if (result < 0 && errno == EWOULDBLOCK) {
    return make_error(ErrorCode::kBusy, "data directory {} is in use by another server", root.string());
  }
  HLFS_TRY(check_call(result, "lock", root));
  return std::make_unique<PosixFileSystem>(std::move(root), std::move(locked_root), std::move(scheduler));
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
