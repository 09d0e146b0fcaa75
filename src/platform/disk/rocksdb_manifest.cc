#include "disk/rocksdb_manifest.h"

#include <fcntl.h>
#include <unistd.h>

#include <bit>
#include <cerrno>
#include <string_view>
#include <system_error>

#include "common/checksum.h"
#include "disk/device_errors.h"
#include "event_loop/file_descriptor.h"
#include "storage/fixed_layout.h"

namespace hlfs {
namespace {

// RocksDB's log format: a record has a masked checksum (4 bytes), a payload size (2), a type (1) and the payload. It
// does not cross a block boundary, and the end of a block is padding if it is shorter than a header.
constexpr size_t kLogBlockBytes = 32 << 10;
constexpr size_t kHeaderBytes = 7;
constexpr size_t kSizeOffset = 4;
constexpr size_t kTypeOffset = 6;
constexpr int kChecksumRotation = 15;
constexpr uint32_t kChecksumDelta = 0xa282ead8;
constexpr size_t kMaximumCurrentBytes = 64;

Failure make_read_error(const std::filesystem::path& path, int error_number) {
  const bool is_damage = error_number == ENOENT || is_unreadable_data_error(error_number);
  return make_error(is_damage ? ErrorCode::kCorruption : ErrorCode::kIoError, "{}: {}", path.string(),
                    std::generic_category().message(error_number));
}

// Returns fewer than `byte_count` bytes only if the file is shorter.
Result<std::string> read_file_prefix(const std::filesystem::path& path, size_t byte_count) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (file.get_value() < 0) return make_read_error(path, errno);
  posix_fadvise(file.get_value(), 0, 0, POSIX_FADV_DONTNEED);  // The page cache would hide damage on the device.
  std::string bytes(byte_count, '\0');
  for (size_t offset = 0; offset < byte_count;) {
    const ssize_t count = read(file.get_value(), bytes.data() + offset, byte_count - offset);
    if (count < 0) return make_read_error(path, errno);
    if (count == 0) return bytes.substr(0, offset);
    offset += count;
  }
  return bytes;
}

bool is_block_intact(std::string_view block) {
  const bool is_full = block.size() == kLogBlockBytes;
  while (block.size() >= kHeaderBytes) {
    const size_t record_bytes = kHeaderBytes + parse_fixed<uint16_t>(block.substr(kSizeOffset)).value();
    if (record_bytes > block.size()) return false;
    const uint32_t checksum = compute_crc32c(block.substr(kTypeOffset, record_bytes - kTypeOffset));
    if (parse_fixed<uint32_t>(block) != std::rotr(checksum, kChecksumRotation) + kChecksumDelta) return false;
    block.remove_prefix(record_bytes);
  }
  return is_full || block.empty();
}

}  // namespace

Status verify_rocksdb_manifest(const std::filesystem::path& directory, const std::string& name, uint64_t byte_count) {
  HLFS_TRY_ASSIGN(const std::string current, read_file_prefix(directory / "CURRENT", kMaximumCurrentBytes));
  // During a replacement of the manifest, CURRENT already names the successor.
  std::error_code ignored;
  if (!current.starts_with("MANIFEST-") || !current.ends_with('\n') ||
      !std::filesystem::exists(directory / current.substr(0, current.size() - 1), ignored)) {
    return make_error(ErrorCode::kCorruption, "database {}: CURRENT names no manifest", directory.string());
  }
  HLFS_TRY_ASSIGN(const std::string bytes, read_file_prefix(directory / name, byte_count));
  if (bytes.size() < byte_count) {
    return make_error(ErrorCode::kCorruption, "database {}: {} has {} of {} bytes", directory.string(), name,
                      bytes.size(), byte_count);
  }
  for (size_t offset = 0; offset < bytes.size(); offset += kLogBlockBytes) {
    if (is_block_intact(std::string_view(bytes).substr(offset, kLogBlockBytes))) continue;
    return make_error(ErrorCode::kCorruption, "database {}: the block of {} at offset={} is damaged",
                      directory.string(), name, offset);
  }
  return {};
}

}  // namespace hlfs
