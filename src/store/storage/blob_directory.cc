#include "storage/blob_directory.h"

#include <algorithm>
#include <charconv>
#include <optional>

#include "common/event_counter.h"
#include "storage/fixed_layout.h"

namespace hlfs {
namespace {

constexpr uint32_t kBlobFormatVersion = 1;
constexpr size_t kChecksumBlockBytes = 16 << 10;
// Up to this offset, reading the content together with the header costs a disk less than a second request.
constexpr size_t kMaximumSkippedBytes = 64 << 10;

// The first block of a blob's file. The content follows.
struct BlobHeader {
  uint32_t version = kBlobFormatVersion;
  uint32_t content_bytes = 0;
  BlobName name;
  std::array<uint32_t, kMaximumBlobFileContentBytes / kChecksumBlockBytes> block_checksums{};
  uint32_t is_written_in_place = 0;   // If not 0, the file got its name before its content was durable.
  uint32_t has_content_checksum = 1;  // 0 in the files of data format 1.
  uint32_t content_checksum = 0;
  std::array<char, 3032> padding{};
  uint32_t header_checksum = 0;
};
static_assert(sizeof(BlobHeader) == kDiskBlockBytes);

// Fixed width, so that file names sort like ids.
std::string format_file_name(BlobName name) { return fmt::format("{:016x}-{:016x}", name.term, name.sequence); }

std::optional<BlobName> parse_file_name(std::string_view file_name) {
  const size_t separator = file_name.find('-');
  if (separator == std::string_view::npos) return std::nullopt;
  BlobName name;
  std::from_chars(file_name.begin(), file_name.begin() + separator, name.term, 16);
  std::from_chars(file_name.begin() + separator + 1, file_name.end(), name.sequence, 16);
  return format_file_name(name) == file_name ? std::optional(name) : std::nullopt;
}

BlobHeader make_header(const proto::BlobReference& blob, std::string_view content, bool is_written_in_place) {
  BlobHeader header{.content_bytes = blob.size(),
                    .name = get_blob_name(blob.id()),
                    .is_written_in_place = is_written_in_place,
                    .content_checksum = blob.checksum()};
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

Result<BlobHeader> parse_header(const Buffer& bytes, const std::string& path, const proto::BlobReference& blob) {
  const auto header = parse_fixed<BlobHeader>(bytes.get_view());
  if (!header || header->header_checksum != compute_header_checksum(*header)) {
    return make_corruption_error(path, "header checksum mismatch");
  }
  if (header->version != kBlobFormatVersion) {
    return make_error(ErrorCode::kUnknownVersion, "blob {}: format version {}, expected {}", path, header->version,
                      kBlobFormatVersion);
  }
  // A disk from an earlier cluster with the same credentials can have another blob with this id.
  if (header->name != get_blob_name(blob.id()) || header->content_bytes != blob.size() ||
      header->content_bytes > kMaximumBlobFileContentBytes ||
      (header->has_content_checksum != 0 && header->content_checksum != blob.checksum())) {
    return make_corruption_error(path, "the header does not describe this blob");
  }
  return *header;
}

Status write_content(File& file, const BlobHeader& header, std::string_view content) {
  HLFS_TRY(file.write(0, std::array{view_bytes(header), content}));
  return file.sync();
}

Status write_file(FileSystem& files, const std::string& path, const BlobHeader& header, std::string_view content) {
  HLFS_TRY_ASSIGN(const auto file, files.open_file(path, OpenMode::kCreateInBackground));
  return write_content(*file, header, content);
}

Status check_space(FileSystem& files, size_t content_bytes, ReserveUse reserve_use) {
  const DiskSpace space = files.get_space();
  const uint64_t reserved_bytes = subtract_reserve_use(space.get_reserved_bytes(), reserve_use);
  const uint64_t reserved_inode_count = subtract_reserve_use(space.get_reserved_inode_count(), reserve_use);
  const bool has_inode = space.has_free_inodes(reserved_inode_count + 1);
  if (has_inode && space.free_bytes >= reserved_bytes + sizeof(BlobHeader) + content_bytes) return {};
  count_event<"blob.no_space">();
  if (!has_inode) {
    return make_error(ErrorCode::kNoSpace, "no inode for a blob: free_inode_count={}, reserved_inode_count={}",
                      space.free_inode_count, reserved_inode_count);
  }
  return make_error(ErrorCode::kNoSpace, "no space for a blob of {} bytes: free_bytes={}, reserved_bytes={}",
                    content_bytes, space.free_bytes, reserved_bytes);
}

}  // namespace

BlobName BlobName::find_next_in_partition(size_t partition) const {
  const uint64_t run_count = (partition + kBlobPartitionCount - get_partition()) % kBlobPartitionCount;
  return run_count == 0 ? *this : BlobName{term, (sequence / kSequencesPerRun + run_count) * kSequencesPerRun};
}

proto::BlobId BlobName::to_id() const {
  proto::BlobId id;
  id.set_term(term);
  id.set_sequence(sequence);
  return id;
}

std::string BlobDirectory::get_partition_path(size_t partition) const {
  return fmt::format("{}/{:02x}", path_, partition);
}

std::string BlobDirectory::get_blob_path(BlobName name) const {
  return fmt::format("{}/{}", get_partition_path(name.get_partition()), format_file_name(name));
}

Status BlobDirectory::create_partition(FileSystem& files, size_t partition) {
  if (partitions_[partition].is_durable) return {};
  if (is_closed_) return make_error(ErrorCode::kCanceled, "the blob store {} is closed", path_);
  if (!has_incoming_directory_) {
    HLFS_TRY(remove_abandoned_files(files));
    HLFS_TRY(create_directories(files, get_incoming_path()));
    has_incoming_directory_ = true;
  }
  HLFS_TRY(files.create_directory(get_partition_path(partition)));
  HLFS_TRY(files.sync_directory(path_));
  partitions_[partition].is_durable = true;
  return {};
}

void BlobDirectory::forget_directories(FileSystem& files, size_t partition) {
  if (has_error(files.list_directory(get_incoming_path()), ErrorCode::kNotFound)) has_incoming_directory_ = false;
  partitions_[partition].is_durable = false;
}

Status BlobDirectory::sync_name(FileSystem& files, BlobName name, uint64_t ticket) {
  const size_t partition = name.get_partition();
  Status status = partitions_[partition].sync.sync_if_required(
      ticket, [&] { return files.sync_directory(get_partition_path(partition)); });
  set_failed(name, !status);
  return status;
}

Status BlobDirectory::remove_abandoned_files(FileSystem& files) {
  const std::lock_guard lock(mutex_);
  for (; !abandoned_paths_.empty(); abandoned_paths_.pop_back()) HLFS_TRY(files.remove_path(abandoned_paths_.back()));
  return {};
}

Status BlobDirectory::prepare_put(FileSystem& files, const proto::BlobReference& blob, std::string_view content,
                                  ReserveUse reserve_use) {
  const BlobName name = get_blob_name(blob.id());
  if (content.size() > kMaximumBlobFileContentBytes) {
    return make_error(ErrorCode::kTooLarge, "content.size()={}, the maximum is {}", content.size(),
                      kMaximumBlobFileContentBytes);
  }
  HLFS_TRY(check_space(files, content.size(), reserve_use));
  if (content.size() != blob.size() || compute_crc32c(content) != blob.checksum()) {
    return make_corruption_error(get_blob_path(name), "the content does not match its reference");
  }
  return create_partition(files, name.get_partition());
}

Status BlobDirectory::write_and_rename(FileSystem& files, const proto::BlobReference& blob, std::string_view content) {
  const BlobName name = get_blob_name(blob.id());
  const std::string temporary_path =
      fmt::format("{}/{}.{}", get_incoming_path(), format_file_name(name), next_temporary_index_++);
  Status status = write_file(files, temporary_path, make_header(blob, content, /*is_written_in_place=*/false), content);
  if (status) status = files.rename_file(temporary_path, get_blob_path(name));
  if (status) return sync_name(files, name, partitions_[name.get_partition()].sync.get_ticket());
  if (has_error(status, ErrorCode::kNotFound)) forget_directories(files, name.get_partition());
  if (!files.remove_path(temporary_path)) {
    const std::lock_guard lock(mutex_);
    abandoned_paths_.push_back(temporary_path);
  }
  return status;
}

Status BlobDirectory::put_blob(FileSystem& files, const proto::BlobReference& blob, std::string_view content,
                               ReserveUse reserve_use) {
  HLFS_TRY(prepare_put(files, blob, content, reserve_use));
  return write_and_rename(files, blob, content);
}

// The jobs of one blob run one at a time, so no file can appear between the two opens.
Status BlobDirectory::put_upload(FileSystem& files, const proto::BlobReference& blob, std::string_view content,
                                 OpenMode mode) {
  HLFS_TRY(prepare_put(files, blob, content, ReserveUse::kNone));
  const BlobName name = get_blob_name(blob.id());
  const std::string blob_path = get_blob_path(name);
  if (!has_error(files.open_file(blob_path, OpenMode::kRead), ErrorCode::kNotFound)) {
    return write_and_rename(files, blob, content);
  }
  Result<std::unique_ptr<File>> opened = files.open_file(blob_path, mode);
  if (has_error(opened, ErrorCode::kNotFound)) forget_directories(files, name.get_partition());
  HLFS_TRY_ASSIGN(const auto file, std::move(opened));
  const uint64_t ticket = partitions_[name.get_partition()].sync.get_ticket();
  Status status = write_content(*file, make_header(blob, content, /*is_written_in_place=*/true), content);
  if (status) return sync_name(files, name, ticket);
  set_failed(name, !files.remove_path(blob_path));
  return status;
}

void BlobDirectory::set_failed(BlobName name, bool is_failed) {
  const std::lock_guard lock(mutex_);
  if (is_failed) {
    failed_names_.insert(name);
  } else {
    failed_names_.erase(name);
  }
}

bool BlobDirectory::has_failed(BlobName name) {
  const std::lock_guard lock(mutex_);
  return failed_names_.contains(name);
}

Result<bool> BlobDirectory::remove_blob(FileSystem& files, BlobName name, bool is_paced) {
  const std::string blob_path = get_blob_path(name);
  if (has_error(files.open_file(blob_path, OpenMode::kRead), ErrorCode::kNotFound)) return false;
  HLFS_TRY(is_paced ? files.remove_file_paced(blob_path) : files.remove_path(blob_path));
  set_failed(name, false);
  return true;
}

Result<Buffer> BlobDirectory::read_range(FileSystem& files, const proto::BlobReference& blob, size_t offset,
                                         size_t length, OpenMode mode) const {
  const std::string blob_path = get_blob_path(get_blob_name(blob.id()));
  const size_t content_bytes = std::min<size_t>(blob.size(), kMaximumBlobFileContentBytes);
  offset = std::min(offset, content_bytes);
  const size_t begin = offset - offset % kChecksumBlockBytes;
  const size_t block_count = (offset - begin + length + kChecksumBlockBytes - 1) / kChecksumBlockBytes;
  const size_t size = std::min(block_count * kChecksumBlockBytes, content_bytes - begin);
  const size_t file_offset = sizeof(BlobHeader) + begin;
  const bool is_one_read = begin <= kMaximumSkippedBytes;
  HLFS_TRY_ASSIGN(const auto file, files.open_file(blob_path, mode));
  HLFS_TRY_ASSIGN(Buffer bytes, file->read(0, is_one_read ? file_offset + size : sizeof(BlobHeader)));
  HLFS_TRY_ASSIGN(const BlobHeader header, parse_header(bytes, blob_path, blob));
  if (is_one_read) {
    bytes = bytes.get_slice(std::min(file_offset, bytes.size()), size);
  } else {
    HLFS_TRY_ASSIGN(bytes, file->read(file_offset, size));
  }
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
Status BlobDirectory::confirm_content(FileSystem& files, File& file, const proto::BlobReference& blob) {
  const BlobName name = get_blob_name(blob.id());
  HLFS_TRY_ASSIGN(const Buffer bytes, file.read(0, sizeof(BlobHeader)));
  HLFS_TRY_ASSIGN(const BlobHeader header, parse_header(bytes, get_blob_path(name), blob));
  if (header.is_written_in_place == 0) return {};
  HLFS_TRY(read_range(files, blob, 0, blob.size(), OpenMode::kReadUncached));
  Status status = file.sync();
  set_failed(name, !status);
  return status;
}

Result<bool> BlobDirectory::contains_blob(FileSystem& files, const proto::BlobReference& blob, bool was_durable) {
  const BlobName name = get_blob_name(blob.id());
  const auto file = files.open_file(get_blob_path(name), OpenMode::kRead);
  if (has_error(file, ErrorCode::kNotFound) || has_failed(name)) return false;
  if (!file) return Failure(file.error());
  // An unreadable file counts as missing too, so that the caller replaces it.
  if (!was_durable && !confirm_content(files, **file, blob)) return false;
  // A put that crashed has left a name that is not durable. Any sync by this process covers it, and each put of this
  // process has either synced its name or recorded its failure.
  HLFS_TRY(sync_name(files, name, SharedSync::kFirstTicket));
  return true;
}

Status BlobDirectory::remove_incomplete_blob(FileSystem& files, const proto::BlobReference& blob) {
  const BlobName name = get_blob_name(blob.id());
  const auto file = files.open_file(get_blob_path(name), OpenMode::kRead);
  if (has_error(file, ErrorCode::kNotFound)) return {};
  if (!file) return Failure(file.error());
  if (!has_failed(name)) {
    Status status = confirm_content(files, **file, blob);
    if (!has_error(status, ErrorCode::kCorruption) && !has_failed(name)) return status;
  }
  HLFS_TRY(remove_blob(files, name, /*is_paced=*/false));
  return files.sync_directory(get_partition_path(name.get_partition()));
}

Result<BlobPartitionSet> BlobDirectory::list_partitions(FileSystem& files) const {
  HLFS_TRY_ASSIGN(const std::vector<std::string> file_names, list_directory_if_exists(files, path_));
  BlobPartitionSet partitions;
  for (const std::string& file_name : file_names) {
    uint8_t partition = 0;
    std::from_chars(file_name.data(), file_name.data() + file_name.size(), partition, 16);
    if (file_name == fmt::format("{:02x}", partition)) partitions.set(partition);
  }
  return partitions;
}

Result<std::vector<BlobName>> BlobDirectory::list_partition(FileSystem& files, size_t partition) const {
  HLFS_TRY_ASSIGN(const auto file_names, list_directory_if_exists(files, get_partition_path(partition)));
  std::vector<BlobName> names;
  for (const std::string& file_name : file_names) {
    const std::optional<BlobName> name = parse_file_name(file_name);
    if (name && name->get_partition() == partition) names.push_back(*name);
  }
  return names;
}

}  // namespace hlfs
