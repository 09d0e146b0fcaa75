#include "storage/blob_store.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <charconv>
#include <mutex>
#include <optional>
#include <set>

#include "common/check.h"
#include "common/event_counter.h"
#include "storage/fixed_layout.h"
#include "storage/shared_sync.h"

namespace hlfs {
namespace {

constexpr uint32_t kBlobFormatVersion = 1;
constexpr size_t kChecksumBlockBytes = 16 << 10;
// Consecutive uploads share a directory, so that concurrent puts share its block and its sync.
constexpr uint64_t kSequencesPerRun = 64;

struct BlobName {
  uint64_t term = 0;
  uint64_t sequence = 0;

  auto operator<=>(const BlobName&) const = default;
  size_t get_partition() const { return (term + sequence / kSequencesPerRun) % BlobStore::kPartitionCount; }
  // Fixed width, so that file names sort like ids.
  std::string format_file_name() const { return fmt::format("{:016x}-{:016x}", term, sequence); }
};

// The first block of a blob's file. The content follows.
struct BlobHeader {
  uint32_t version = kBlobFormatVersion;
  uint32_t content_bytes = 0;
  BlobName name;
  std::array<uint32_t, BlobStore::kMaximumBytes / kChecksumBlockBytes> block_checksums{};
  uint32_t is_written_in_place = 0;  // If not 0, the file got its name before its content was durable.
  std::array<char, 3040> padding{};
  uint32_t header_checksum = 0;
};
static_assert(sizeof(BlobHeader) == kDiskBlockBytes);

BlobName get_blob_name(const proto::BlobId& id) { return {id.term(), id.sequence()}; }

std::optional<BlobName> parse_file_name(std::string_view file_name) {
  const size_t separator = file_name.find('-');
  if (separator == std::string_view::npos) return std::nullopt;
  BlobName name;
  std::from_chars(file_name.begin(), file_name.begin() + separator, name.term, 16);
  std::from_chars(file_name.begin() + separator + 1, file_name.end(), name.sequence, 16);
  return name.format_file_name() == file_name ? std::optional(name) : std::nullopt;
}

BlobHeader make_header(BlobName name, std::string_view content, bool is_written_in_place) {
  BlobHeader header{
      .content_bytes = static_cast<uint32_t>(content.size()), .name = name, .is_written_in_place = is_written_in_place};
  for (size_t offset = 0; offset < content.size(); offset += kChecksumBlockBytes) {
    header.block_checksums[offset / kChecksumBlockBytes] = compute_crc32c(content.substr(offset, kChecksumBlockBytes));
  }
  header.header_checksum = compute_header_checksum(header);
  return header;
}

Failure make_corruption_error(const std::string& path, std::string_view problem) {
  count_event<"blob.corruption_detected">();
  return make_error(ErrorCode::kCorruption, "blob {}: {}", path, problem);
}

Result<BlobHeader> read_header(File& file, const std::string& path, BlobName name) {
  HLFS_TRY_ASSIGN(const Buffer bytes, file.read(0, sizeof(BlobHeader)));
  const auto header = parse_fixed<BlobHeader>(bytes.get_view());
  if (!header || header->header_checksum != compute_header_checksum(*header)) {
    return make_corruption_error(path, "header checksum mismatch");
  }
  if (header->version != kBlobFormatVersion) {
    return make_error(ErrorCode::kUnknownVersion, "blob {}: format version {}, expected {}", path, header->version,
                      kBlobFormatVersion);
  }
  if (header->name != name || header->content_bytes > BlobStore::kMaximumBytes) {
    return make_corruption_error(path, "the header does not describe this blob");
  }
  return *header;
}

Status write_content(File& file, const BlobHeader& header, std::string_view content) {
  HLFS_TRY(file.write(0, std::array{view_bytes(header), content}));
  return file.sync();
}

Status write_file(FileSystem& files, const std::string& path, const BlobHeader& header, std::string_view content) {
  HLFS_TRY_ASSIGN(const auto file, files.open_file(path, OpenMode::kCreateOrTruncate));
  return write_content(*file, header, content);
}

Status check_space(FileSystem& files, size_t content_bytes, bool may_use_reserve) {
  const DiskSpace space = files.get_space();
  const uint64_t reserved_bytes = space.get_reserved_bytes() / (may_use_reserve ? 2 : 1);
  if (space.free_bytes >= reserved_bytes + sizeof(BlobHeader) + content_bytes) return {};
  count_event<"blob.no_space">();
  return make_error(ErrorCode::kNoSpace, "no space for a blob of {} bytes: free_bytes={}, reserved_bytes={}",
                    content_bytes, space.free_bytes, reserved_bytes);
}

}  // namespace

// The blocking operations. Shared with the jobs; thread-safe.
struct BlobStore::Directory {
  std::string path;
  std::array<std::atomic<bool>, kPartitionCount> has_durable_partition{};
  // Makes temporary paths unique, so that the removal of an abandoned file cannot hit a later put of the same blob.
  std::atomic<uint64_t> next_temporary_index = 0;
  std::array<SharedSync, kPartitionCount> partition_syncs;
  std::mutex mutex;
  std::vector<std::string> abandoned_paths;  // Of failed puts; guarded by `mutex`.
  // Files whose write or sync has failed. A later sync could succeed without making them durable. Guarded by `mutex`.
  std::set<BlobName> failed_names;

  std::string get_incoming_path() const { return path + "/incoming"; }
  std::string get_partition_path(size_t partition) const { return fmt::format("{}/{:02x}", path, partition); }
  std::string get_blob_path(BlobName name) const {
    return fmt::format("{}/{}", get_partition_path(name.get_partition()), name.format_file_name());
  }

  Status create_partition(FileSystem& files, size_t partition) {
    if (has_durable_partition[partition]) return {};
    HLFS_TRY(files.create_directory(get_partition_path(partition)));
    HLFS_TRY(files.sync_directory(path));
    has_durable_partition[partition] = true;
    return {};
  }

  Status remove_abandoned_files(FileSystem& files) {
    const std::lock_guard lock(mutex);
    for (; !abandoned_paths.empty(); abandoned_paths.pop_back()) HLFS_TRY(files.remove_path(abandoned_paths.back()));
    return {};
  }

  void abandon_file(FileSystem& files, std::string file_path) {
    if (files.remove_path(file_path)) return;
    const std::lock_guard lock(mutex);
    abandoned_paths.push_back(std::move(file_path));
  }

  Status prepare_put(FileSystem& files, const proto::BlobReference& blob, std::string_view content,
                     bool may_use_reserve) {
    const BlobName name = get_blob_name(blob.id());
    if (content.size() > kMaximumBytes) {
      return make_error(ErrorCode::kTooLarge, "content.size()={}, the maximum is {}", content.size(), kMaximumBytes);
    }
    if (content.size() != blob.size() || compute_crc32c(content) != blob.checksum()) {
      return make_corruption_error(get_blob_path(name), "the content does not match its reference");
    }
    HLFS_TRY(check_space(files, content.size(), may_use_reserve));
    return create_partition(files, name.get_partition());
  }

  Status write_and_rename(FileSystem& files, BlobName name, std::string_view content) {
    const std::string temporary_path =
        fmt::format("{}/{}.{}", get_incoming_path(), name.format_file_name(), next_temporary_index++);
    Status status =
        write_file(files, temporary_path, make_header(name, content, /*is_written_in_place=*/false), content);
    if (status) status = files.rename_file(temporary_path, get_blob_path(name));
    if (!status) {
      abandon_file(files, temporary_path);
      return status;
    }
    set_failed(name, false);
    return files.sync_directory(get_partition_path(name.get_partition()));
  }

  // The jobs of one blob run one at a time, so no file can appear between the two opens.
  Status write_in_place(FileSystem& files, BlobName name, std::string_view content, OpenMode mode) {
    const std::string blob_path = get_blob_path(name);
    if (!has_error(files.open_file(blob_path, OpenMode::kRead), ErrorCode::kNotFound)) {
      return write_and_rename(files, name, content);
    }
    HLFS_TRY_ASSIGN(const auto file, files.open_file(blob_path, mode));
    SharedSync& partition_sync = partition_syncs[name.get_partition()];
    const uint64_t ticket = partition_sync.get_ticket();
    Status status = write_content(*file, make_header(name, content, /*is_written_in_place=*/true), content);
    if (!status) {
      set_failed(name, !files.remove_path(blob_path));
      return status;
    }
    return partition_sync.sync_if_required(
        ticket, [&] { return files.sync_directory(get_partition_path(name.get_partition())); });
  }

  void set_failed(BlobName name, bool is_failed) {
    const std::lock_guard lock(mutex);
    if (is_failed) {
      failed_names.insert(name);
    } else {
      failed_names.erase(name);
    }
  }

  bool has_failed(BlobName name) {
    const std::lock_guard lock(mutex);
    return failed_names.contains(name);
  }

  Status remove_blob(FileSystem& files, BlobName name, bool is_paced) {
    HLFS_TRY(is_paced ? files.remove_file_paced(get_blob_path(name)) : files.remove_path(get_blob_path(name)));
    set_failed(name, false);
    return {};
  }

  Result<Buffer> read_range(FileSystem& files, BlobName name, size_t offset, size_t length, OpenMode mode) const {
    const std::string blob_path = get_blob_path(name);
    HLFS_TRY_ASSIGN(const auto file, files.open_file(blob_path, mode));
    HLFS_TRY_ASSIGN(const BlobHeader header, read_header(*file, blob_path, name));
    if (offset >= header.content_bytes) return Buffer();
    const size_t begin = offset - offset % kChecksumBlockBytes;
    const size_t block_count = (offset + length - begin + kChecksumBlockBytes - 1) / kChecksumBlockBytes;
    const size_t size = std::min(block_count * kChecksumBlockBytes, header.content_bytes - begin);
    HLFS_TRY_ASSIGN(const Buffer bytes, file->read(sizeof(BlobHeader) + begin, size));
    if (bytes.size() != size) return make_corruption_error(blob_path, "the file is truncated");
    for (size_t position = 0; position < size; position += kChecksumBlockBytes) {
      const uint32_t checksum = compute_crc32c(bytes.get_view().substr(position, kChecksumBlockBytes));
      if (checksum != header.block_checksums[(begin + position) / kChecksumBlockBytes]) {
        return make_corruption_error(blob_path, fmt::format("checksum mismatch at offset {}", begin + position));
      }
    }
    return bytes.get_slice(offset - begin, length);
  }

  // Verifies and syncs a file that was written in place, because its put may have been interrupted.
  Status confirm_content(FileSystem& files, File& file, BlobName name) {
    HLFS_TRY_ASSIGN(const BlobHeader header, read_header(file, get_blob_path(name), name));
    if (header.is_written_in_place == 0) return {};
    HLFS_TRY(read_range(files, name, 0, kMaximumBytes, OpenMode::kReadUncached));
    Status status = file.sync();
    set_failed(name, !status);
    return status;
  }

  Result<bool> contains_blob(FileSystem& files, BlobName name, bool was_durable) {
    const auto file = files.open_file(get_blob_path(name), OpenMode::kRead);
    if (has_error(file, ErrorCode::kNotFound) || has_failed(name)) return false;
    if (!file) return Failure(file.error());
    // An unreadable file counts as missing too, so that the caller replaces it.
    if (!was_durable && !confirm_content(files, **file, name)) return false;
    // A put that crashed or failed has left a name that is not durable.
    HLFS_TRY(files.sync_directory(get_partition_path(name.get_partition())));
    return true;
  }

  Result<std::vector<proto::BlobId>> list_partition(FileSystem& files, size_t partition) const {
    std::vector<proto::BlobId> ids;
    const auto file_names = files.list_directory(get_partition_path(partition));
    if (has_error(file_names, ErrorCode::kNotFound)) return ids;
    if (!file_names) return Failure(file_names.error());
    for (const std::string& file_name : *file_names) {
      const std::optional<BlobName> name = parse_file_name(file_name);
      if (!name) continue;
      ids.emplace_back().set_term(name->term);
      ids.back().set_sequence(name->sequence);
    }
    return ids;
  }
};

BlobStore::BlobStore(Disk& disk, std::string directory) : disk_(disk), directory_(std::make_shared<Directory>()) {
  directory_->path = std::move(directory);
}

Task<Result<std::unique_ptr<BlobStore>>> BlobStore::open(Disk& disk, std::string directory) {
  std::unique_ptr<BlobStore> store(new BlobStore(disk, directory));
  const auto reset_incoming_directory = [path = store->directory_->get_incoming_path()](FileSystem& files) -> Status {
    HLFS_TRY(files.remove_path(path));
    return create_directories(files, path);
  };
  HLFS_CO_TRY(co_await disk.run_job(DiskQueue::kMetadata, directory, reset_incoming_directory));
  co_return store;
}

Task<Status> BlobStore::put_blob(const proto::BlobReference& blob, Buffer content, bool may_use_reserve) {
  const BlobName name = get_blob_name(blob.id());
  auto write_blob = [directory = directory_, name, blob, may_use_reserve,
                     content = std::move(content)](FileSystem& files) -> Status {
    HLFS_TRY(directory->prepare_put(files, blob, content.get_view(), may_use_reserve));
    return directory->write_and_rename(files, name, content.get_view());
  };
  disk_.count_blob_transfer();
  return disk_.run_job(DiskQueue::kBlobWrite, directory_->get_blob_path(name), std::move(write_blob));
}

Task<Status> BlobStore::put_upload(const proto::BlobReference& blob, Buffer content, bool is_move) {
  const BlobName name = get_blob_name(blob.id());
  const OpenMode mode = is_move ? OpenMode::kCreateForMove : OpenMode::kCreateOrTruncate;
  auto write_blob = [directory = directory_, name, blob, mode,
                     content = std::move(content)](FileSystem& files) -> Status {
    HLFS_TRY(directory->prepare_put(files, blob, content.get_view(), /*may_use_reserve=*/false));
    return directory->write_in_place(files, name, content.get_view(), mode);
  };
  disk_.count_blob_transfer();
  return disk_.run_job(DiskQueue::kBlobWrite, directory_->get_blob_path(name), std::move(write_blob));
}

Task<Result<Buffer>> BlobStore::read_blob(const proto::BlobId& id, uint32_t offset, uint32_t length) {
  const BlobName name = get_blob_name(id);
  return disk_.run_job(DiskQueue::kBlobRead, directory_->get_blob_path(name),
                       [directory = directory_, name, offset, length](FileSystem& files) {
                         return directory->read_range(files, name, offset, length, OpenMode::kRead);
                       });
}

Task<Result<Buffer>> BlobStore::export_blob(const proto::BlobId& id) {
  const BlobName name = get_blob_name(id);
  disk_.count_blob_transfer();
  return disk_.run_job(DiskQueue::kBlobWrite, directory_->get_blob_path(name),
                       [directory = directory_, name](FileSystem& files) {
                         return directory->read_range(files, name, 0, kMaximumBytes, OpenMode::kReadForCopy);
                       });
}

Task<Result<uint32_t>> BlobStore::verify_blob(const proto::BlobId& id) {
  const BlobName name = get_blob_name(id);
  return disk_.run_job(DiskQueue::kBlobRead, directory_->get_blob_path(name),
                       [directory = directory_, name](FileSystem& files) -> Result<uint32_t> {
                         HLFS_TRY_ASSIGN(const Buffer content,
                                         directory->read_range(files, name, 0, kMaximumBytes, OpenMode::kReadUncached));
                         return content.size();
                       });
}

Task<Result<bool>> BlobStore::contains_blob(const proto::BlobId& id, bool was_durable) {
  const BlobName name = get_blob_name(id);
  return disk_.run_job(DiskQueue::kBlobRead, directory_->get_blob_path(name),
                       [directory = directory_, name, was_durable](FileSystem& files) {
                         return directory->contains_blob(files, name, was_durable);
                       });
}

Task<Status> BlobStore::remove_blob(const proto::BlobId& id) {
  const BlobName name = get_blob_name(id);
  return disk_.run_job(DiskQueue::kBlobWrite, directory_->get_blob_path(name),
                       [directory = directory_, name](FileSystem& files) {
                         return directory->remove_blob(files, name, /*is_paced=*/false);
                       });
}

Task<Status> BlobStore::remove_blob_paced(const proto::BlobId& id) {
  const BlobName name = get_blob_name(id);
  return disk_.run_job(DiskQueue::kBlobWrite, directory_->get_blob_path(name),
                       [directory = directory_, name](FileSystem& files) {
                         return directory->remove_blob(files, name, /*is_paced=*/true);
                       });
}

Task<Result<std::vector<proto::BlobId>>> BlobStore::list_partition(size_t partition) {
  HLFS_CHECK(partition < kPartitionCount, "partition={}", partition);
  return disk_.run_job(
      DiskQueue::kBlobRead, directory_->get_partition_path(partition),
      [directory = directory_, partition](FileSystem& files) { return directory->list_partition(files, partition); });
}

Task<Status> BlobStore::remove_abandoned_files() {
  return disk_.run_job(DiskQueue::kBlobWrite, {}, [directory = directory_](FileSystem& files) {
    return directory->remove_abandoned_files(files);
  });
}

Task<uint32_t> compute_blob_checksum(Disk& disk, Buffer content) {
  return disk.run_job(DiskQueue::kBlobRead, {},
                      [content = std::move(content)](FileSystem&) { return compute_crc32c(content.get_view()); });
}

}  // namespace hlfs
