#include "disk/rocksdb_environment.h"

#include <fcntl.h>
#include <rocksdb/file_system.h>

#include <algorithm>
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

class TableFile final : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  TableFile(std::unique_ptr<FSWritableFile> file, std::string path)
      : FSWritableFileOwnerWrapper(std::move(file)), path_(std::move(path)) {}

  using FSWritableFileOwnerWrapper::Append;
  rocksdb::IOStatus Append(const rocksdb::Slice& data, const rocksdb::IOOptions& options,
                           rocksdb::IODebugContext* context) override {
    const bool is_compaction = GetIOPriority() == rocksdb::Env::IO_LOW;
    if (!is_compaction && read_disk_space(path_).get_available_bytes() == 0) allocate_space(data.size());
    size_ += data.size();
    return FSWritableFileOwnerWrapper::Append(data, options, context);
  }

 private:
  // Unlike a partial write, an allocation can be repeated. The write reports any remaining error.
  void allocate_space(size_t byte_count) const {
    const FileDescriptor file(open(path_.c_str(), O_WRONLY | O_CLOEXEC));
    for (int attempt = 0; attempt < kAttemptCount; ++attempt) {
      if (fallocate(file.get_value(), FALLOC_FL_KEEP_SIZE, size_, byte_count) == 0 || errno != ENOSPC) return;
      std::this_thread::sleep_for(kRetryDelay);
    }
  }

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
