#include "disk/rocksdb_environment.h"

#include <fcntl.h>
#include <rocksdb/file_system.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <chrono>
#include <filesystem>
#include <thread>

#include "disk/disk_space.h"
#include "disk/table_properties.h"
#include "event_loop/file_descriptor.h"

namespace hlfs {
namespace {

constexpr std::chrono::milliseconds kRetryDelay{10};
constexpr int kAttemptCount = 3000;
constexpr std::chrono::seconds kCompactionBackoffDuration{10};
constexpr uint64_t kManifestPreallocationBytes = 16 << 10;

// Returns false only for a lack of space. The write reports any other error.
bool try_allocate_range(const std::filesystem::path& path, uint64_t offset, uint64_t byte_count) {
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CLOEXEC));
  return fallocate(file.get_value(), FALLOC_FL_KEEP_SIZE, offset, byte_count) == 0 || errno != ENOSPC;
}

class TableFile final : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  TableFile(std::unique_ptr<FSWritableFile> file, std::string path)
      : FSWritableFileOwnerWrapper(std::move(file)), path_(std::move(path)) {}

  using FSWritableFileOwnerWrapper::Append;
  rocksdb::IOStatus Append(const rocksdb::Slice& data, const rocksdb::IOOptions& options,
                           rocksdb::IODebugContext* context) override {
    if (GetIOPriority() == rocksdb::Env::IO_LOW) return append_for_compaction(data, options, context);
    if (read_disk_space(path_).get_available_bytes() < data.size()) allocate_space(data.size());
    size_ += data.size();
    return FSWritableFileOwnerWrapper::Append(data, options, context);
  }

 private:
  // RocksDB keeps the output of a failed compaction for a second, and then repeats it at once. Without the backoff,
  // a compaction that does not fit would occupy all free space all the time.
  rocksdb::IOStatus append_for_compaction(const rocksdb::Slice& data, const rocksdb::IOOptions& options,
                                          rocksdb::IODebugContext* context) {
    static std::atomic<std::chrono::steady_clock::time_point> backoff_end_time;
    if (std::chrono::steady_clock::now() < backoff_end_time.load()) {
      const DiskSpace space = read_disk_space(path_);
      if (space.free_bytes < space.get_reserved_bytes() / 4 + data.size()) {
        return rocksdb::IOStatus::NoSpace("a compaction has recently filled the disk");
      }
    }
    rocksdb::IOStatus status = FSWritableFileOwnerWrapper::Append(data, options, context);
    if (status.IsNoSpace()) backoff_end_time = std::chrono::steady_clock::now() + kCompactionBackoffDuration;
    return status;
  }

  // Unlike a partial write, an allocation can be repeated.
  void allocate_space(size_t byte_count) const {
    for (int attempt = 0; attempt < kAttemptCount && !try_allocate_range(path_, size_, byte_count); ++attempt) {
      std::this_thread::sleep_for(kRetryDelay);
    }
  }

  const std::filesystem::path path_;
  uint64_t size_ = 0;
};

// The record of a flush or a compaction must not fail, and cannot wait for the space that it would free itself.
class ManifestFile final : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  ManifestFile(std::unique_ptr<FSWritableFile> file, std::string path)
      : FSWritableFileOwnerWrapper(std::move(file)), path_(std::move(path)) {}

  using FSWritableFileOwnerWrapper::Append;
  rocksdb::IOStatus Append(const rocksdb::Slice& data, const rocksdb::IOOptions& options,
                           rocksdb::IODebugContext* context) override {
    // After a failure, the record uses the space of an earlier allocation.
    try_allocate_range(path_, size_, data.size() + kManifestPreallocationBytes);
    size_ += data.size();
    return FSWritableFileOwnerWrapper::Append(data, options, context);
  }

 private:
  const std::filesystem::path path_;
  uint64_t size_ = 0;
};

class ServerFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  ServerFileSystem() : FileSystemWrapper(rocksdb::FileSystem::Default()) {}

  const char* Name() const override { return "ServerFileSystem"; }

  // RocksDB calls access(), which ignores capabilities, and takes EACCES for a missing file.
  rocksdb::IOStatus FileExists(const std::string& path, const rocksdb::IOOptions& /*options*/,
                               rocksdb::IODebugContext* /*context*/) override {
    std::error_code error;
    if (std::filesystem::exists(path, error)) return rocksdb::IOStatus::OK();
    return error ? rocksdb::IOStatus::IOError(path, error.message()) : rocksdb::IOStatus::NotFound();
  }

  rocksdb::IOStatus NewRandomAccessFile(const std::string& path, const rocksdb::FileOptions& options,
                                        std::unique_ptr<rocksdb::FSRandomAccessFile>* file,
                                        rocksdb::IODebugContext* context) override {
    rocksdb::IOStatus status = FileSystemWrapper::NewRandomAccessFile(path, options, file, context);
    if (!status.ok() || !path.ends_with(".sst")) return status;
    uint64_t size = 0;
    status = GetFileSize(path, {}, &size, context);
    // A read of 0 bytes is an I/O error.
    if (status.ok() && size == 0) return rocksdb::IOStatus::Corruption("the table file is empty", path);
    std::string buffer(std::min<uint64_t>(size, kTableTailBytes), '\0');
    const uint64_t tail_offset = size - buffer.size();
    rocksdb::Slice tail;
    if (status.ok()) status = (*file)->Read(tail_offset, buffer.size(), {}, &tail, buffer.data(), context);
    if (!status.ok() || !has_damaged_properties(tail.ToStringView(), tail_offset)) return status;
    return rocksdb::IOStatus::Corruption("checksum mismatch in the properties block", path);
  }

  rocksdb::IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                                    std::unique_ptr<rocksdb::FSWritableFile>* file,
                                    rocksdb::IODebugContext* context) override {
    rocksdb::IOStatus status = FileSystemWrapper::NewWritableFile(path, options, file, context);
    if (status.ok() && path.ends_with(".sst")) *file = std::make_unique<TableFile>(std::move(*file), path);
    if (status.ok() && std::filesystem::path(path).filename().string().starts_with("MANIFEST-")) {
      *file = std::make_unique<ManifestFile>(std::move(*file), path);
    }
    return status;
  }
};

}  // namespace

rocksdb::Env* get_rocksdb_environment() {
  static const std::unique_ptr<rocksdb::Env> kEnvironment =
      rocksdb::NewCompositeEnv(std::make_shared<ServerFileSystem>());
  return kEnvironment.get();
}

}  // namespace hlfs
