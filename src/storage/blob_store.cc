#include "storage/blob_store.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <charconv>
#include <condition_variable>
#include <map>
#include <mutex>
#include <optional>

#include "common/blob_experiment.h"
#include "common/check.h"
#include "common/event_counter.h"
#include "storage/fixed_layout.h"

namespace hlfs {
namespace {

// 0: a temporary file and a rename. 1: the final name at once, with shared directory syncs. 2: segment files.
const size_t kLayout = read_blob_switch("LAYOUT", 0);
constexpr uint64_t kSegmentBytes = 64 << 20;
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
  std::array<char, 3044> padding{};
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

BlobHeader make_header(BlobName name, std::string_view content) {
  BlobHeader header{.content_bytes = static_cast<uint32_t>(content.size()), .name = name};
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

Result<BlobHeader> read_header(File& file, const std::string& path, BlobName name, uint64_t base) {
  HLFS_TRY_ASSIGN(const Buffer bytes, file.read(base, sizeof(BlobHeader)));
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

Status write_file(FileSystem& files, const std::string& path, const BlobHeader& header, std::string_view content) {
  HLFS_TRY_ASSIGN(const auto file, files.open_file(path, OpenMode::kCreateOrTruncate));
  HLFS_TRY(file->write(0, std::array{view_bytes(header), content}));
  return file->sync();
}

}  // namespace

// The blocking operations. Shared with the jobs; thread-safe.
struct BlobStore::Directory {
  std::string path;
  std::array<std::atomic<bool>, kPartitionCount> has_durable_partition{};
  // Makes temporary paths unique, so that the removal of an abandoned file cannot hit a later put of the same blob.
  std::atomic<uint64_t> next_temporary_index = 0;
  std::mutex mutex;
  std::vector<std::string> abandoned_paths;  // Of failed puts; guarded by `mutex`.

  std::atomic<uint64_t> next_sync_number = 1;
  std::array<std::atomic<uint64_t>, kPartitionCount> finished_sync_number{};

  struct Segment {
    std::string path;
    std::mutex mutex;
    std::condition_variable synced;
    uint64_t written_count = 0;
    uint64_t durable_count = 0;
    bool is_syncing = false;
    size_t blob_count = 0;  // Guarded by the directory's mutex.
  };
  struct Location {
    std::shared_ptr<Segment> segment;
    uint64_t offset = 0;
    uint64_t size = 0;
  };
  std::map<BlobName, Location> locations;
  std::shared_ptr<Segment> active_segment;
  std::shared_ptr<File> active_file;
  uint64_t active_bytes = 0;
  uint64_t next_segment_number = 0;

  // Concurrent puts share one sync.
  static Status sync_segment(Segment& segment, File& file) {
    std::unique_lock lock(segment.mutex);
    const uint64_t number = ++segment.written_count;
    segment.synced.wait(lock, [&] { return !segment.is_syncing || segment.durable_count >= number; });
    if (segment.durable_count >= number) return {};
    segment.is_syncing = true;
    const uint64_t covered_count = segment.written_count;
    lock.unlock();
    const Status status = file.sync();
    lock.lock();
    segment.is_syncing = false;
    if (status) segment.durable_count = covered_count;
    segment.synced.notify_all();
    return status;
  }

  Status append_blob(FileSystem& files, BlobName name, std::string_view content) {
    const BlobHeader header = make_header(name, content);
    const uint64_t size = sizeof(BlobHeader) + round_up_to_block(content.size());
    std::unique_lock lock(mutex);
    if (!active_segment || active_bytes + size > kSegmentBytes) {
      const auto segment = std::make_shared<Segment>();
      segment->path = fmt::format("{}/segment-{}", path, next_segment_number++);
      HLFS_TRY_ASSIGN(active_file, files.open_file(segment->path, OpenMode::kCreateOrTruncate));
      active_file->allocate(kSegmentBytes);
      HLFS_TRY(files.sync_directory(path));
      active_segment = segment;
      active_bytes = 0;
    }
    const Location location{active_segment, std::exchange(active_bytes, active_bytes + size), size};
    const std::shared_ptr<File> file = active_file;
    ++location.segment->blob_count;
    lock.unlock();
    HLFS_TRY(file->write(location.offset, std::array{view_bytes(header), content}));
    HLFS_TRY(sync_segment(*location.segment, *file));
    lock.lock();
    locations[name] = location;
    return {};
  }

  // Frees the space at once: by a hole, or by removing the segment with its last blob.
  Status remove_from_segment(FileSystem& files, BlobName name) {
    std::unique_lock lock(mutex);
    const auto node = locations.extract(name);
    if (!node) return {};
    const Location& location = node.mapped();
    const bool is_empty = --location.segment->blob_count == 0 && location.segment != active_segment;
    lock.unlock();
    if (is_empty) return files.remove_path(location.segment->path);
    const auto file = files.open_file(location.segment->path, OpenMode::kWriteLog);
    return file ? (*file)->punch_hole(location.offset, location.size) : Status();
  }

  std::optional<Location> find_location(BlobName name) {
    const std::lock_guard lock(mutex);
    const auto found = locations.find(name);
    return found == locations.end() ? std::nullopt : std::optional(found->second);
  }

  // Rebuilds the index from the headers.
  Status scan_segments(FileSystem& files) {
    HLFS_TRY_ASSIGN(const auto names, files.list_directory(path));
    for (const std::string& name : names) {
      if (!name.starts_with("segment-")) continue;
      next_segment_number = std::max<uint64_t>(next_segment_number, std::stoull(name.substr(8)) + 1);
      const auto segment = std::make_shared<Segment>();
      segment->path = path + "/" + name;
      HLFS_TRY_ASSIGN(const auto file, files.open_file(segment->path, OpenMode::kReadUncached));
      for (uint64_t offset = 0; offset < kSegmentBytes; offset += sizeof(BlobHeader)) {
        HLFS_TRY_ASSIGN(const Buffer bytes, file->read(offset, sizeof(BlobHeader)));
        const auto header = parse_fixed<BlobHeader>(bytes.get_view());
        if (!header || header->version == 0 || header->header_checksum != compute_header_checksum(*header)) continue;
        locations[header->name] = {segment, offset, sizeof(BlobHeader) + round_up_to_block(header->content_bytes)};
        ++segment->blob_count;
        offset += round_up_to_block(header->content_bytes);
      }
    }
    return {};
  }

  Status write_in_place(FileSystem& files, BlobName name, std::string_view content) {
    HLFS_TRY_ASSIGN(const auto file, files.open_file(get_blob_path(name), OpenMode::kCreateOrTruncate));
    const uint64_t required_number = next_sync_number;
    const BlobHeader header = make_header(name, content);
    HLFS_TRY(file->write(0, std::array{view_bytes(header), content}));
    HLFS_TRY(file->sync());
    if (finished_sync_number[name.get_partition()] >= required_number) return {};
    const uint64_t number = next_sync_number++;
    HLFS_TRY(files.sync_directory(get_partition_path(name.get_partition())));
    finished_sync_number[name.get_partition()] = number;
    return {};
  }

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

  Status write_blob(FileSystem& files, BlobName name, std::string_view content, bool may_use_reserve) {
    const DiskSpace space = files.get_space();
    const uint64_t reserved_bytes = space.get_reserved_bytes() / (may_use_reserve ? 2 : 1);
    if (space.free_bytes < reserved_bytes + sizeof(BlobHeader) + content.size()) {
      count_event<"blob.no_space">();
      return make_error(ErrorCode::kNoSpace, "no space for a blob of {} bytes: free_bytes={}, reserved_bytes={}",
                        content.size(), space.free_bytes, reserved_bytes);
    }
    if (kLayout == 2) return append_blob(files, name, content);
    HLFS_TRY(create_partition(files, name.get_partition()));
    if (kLayout == 1) return write_in_place(files, name, content);
    const std::string temporary_path =
        fmt::format("{}/{}.{}", get_incoming_path(), name.format_file_name(), next_temporary_index++);
    Status status = write_file(files, temporary_path, make_header(name, content), content);
    if (status) status = files.rename_file(temporary_path, get_blob_path(name));
    if (!status) {
      abandon_file(files, temporary_path);
      return status;
    }
    return files.sync_directory(get_partition_path(name.get_partition()));
  }

  Result<Buffer> read_range(FileSystem& files, BlobName name, size_t offset, size_t length, OpenMode mode) {
    const std::optional<Location> location = find_location(name);
    const uint64_t base = location ? location->offset : 0;
    const std::string blob_path = location ? location->segment->path : get_blob_path(name);
    HLFS_TRY_ASSIGN(const auto file, files.open_file(blob_path, mode));
    HLFS_TRY_ASSIGN(const BlobHeader header, read_header(*file, blob_path, name, base));
    if (offset >= header.content_bytes) return Buffer();
    const size_t begin = offset - offset % kChecksumBlockBytes;
    const size_t block_count = (offset + length - begin + kChecksumBlockBytes - 1) / kChecksumBlockBytes;
    const size_t size = std::min(block_count * kChecksumBlockBytes, header.content_bytes - begin);
    HLFS_TRY_ASSIGN(const Buffer bytes, file->read(base + sizeof(BlobHeader) + begin, size));
    if (bytes.size() != size) return make_corruption_error(blob_path, "the file is truncated");
    for (size_t position = 0; position < size; position += kChecksumBlockBytes) {
      const uint32_t checksum = compute_crc32c(bytes.get_view().substr(position, kChecksumBlockBytes));
      if (checksum != header.block_checksums[(begin + position) / kChecksumBlockBytes]) {
        return make_corruption_error(blob_path, fmt::format("checksum mismatch at offset {}", begin + position));
      }
    }
    return bytes.get_slice(offset - begin, length);
  }

  Result<bool> contains_blob(FileSystem& files, BlobName name) {
    if (kLayout == 2) return find_location(name).has_value();
    const auto file = files.open_file(get_blob_path(name), OpenMode::kRead);
    if (has_error(file, ErrorCode::kNotFound)) return false;
    if (!file) return Failure(file.error());
    // A put that crashed or failed after its rename has left a name that is not durable.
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
  if (kLayout == 2) {
    const auto scan = [state = store->directory_](FileSystem& files) { return state->scan_segments(files); };
    HLFS_CO_TRY(co_await disk.run_job(DiskQueue::kMetadata, directory, scan));
  }
  co_return store;
}

Task<Status> BlobStore::put_blob(const proto::BlobReference& blob, Buffer content, bool may_use_reserve) {
  const BlobName name = get_blob_name(blob.id());
  auto verify_and_write = [directory = directory_, name, size = blob.size(), checksum = blob.checksum(),
                           may_use_reserve, content = std::move(content)](FileSystem& files) -> Status {
    if (content.size() > kMaximumBytes) {
      return make_error(ErrorCode::kTooLarge, "content.size()={}, the maximum is {}", content.size(), kMaximumBytes);
    }
    if (content.size() != size || compute_crc32c(content.get_view()) != checksum) {
      return make_corruption_error(directory->get_blob_path(name), "the content does not match its reference");
    }
    return directory->write_blob(files, name, content.get_view(), may_use_reserve);
  };
  return disk_.run_job(DiskQueue::kBlobWrite, directory_->get_blob_path(name), std::move(verify_and_write));
}

Task<Result<Buffer>> BlobStore::read_blob(const proto::BlobId& id, uint32_t offset, uint32_t length) {
  const BlobName name = get_blob_name(id);
  return disk_.run_job(DiskQueue::kBlobRead, directory_->get_blob_path(name),
                       [directory = directory_, name, offset, length](FileSystem& files) {
                         return directory->read_range(files, name, offset, length, OpenMode::kRead);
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

Task<Result<bool>> BlobStore::contains_blob(const proto::BlobId& id) {
  const BlobName name = get_blob_name(id);
  return disk_.run_job(
      DiskQueue::kBlobRead, directory_->get_blob_path(name),
      [directory = directory_, name](FileSystem& files) { return directory->contains_blob(files, name); });
}

Task<Status> BlobStore::remove_blob(const proto::BlobId& id) {
  const std::string path = directory_->get_blob_path(get_blob_name(id));
  return disk_.run_job(DiskQueue::kBlobWrite, path,
                       [path, directory = directory_, name = get_blob_name(id)](FileSystem& files) {
                         return kLayout == 2 ? directory->remove_from_segment(files, name) : files.remove_path(path);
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
