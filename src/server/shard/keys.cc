#include "shard/keys.h"

#include <boost/endian/conversion.hpp>

#include "common/check.h"

namespace hlfs {
namespace {

constexpr size_t kFileKindOffset = 9;
constexpr size_t kFileSuffixOffset = 10;
constexpr size_t kEntryNameOffset = 17;

std::string_view get_bytes(std::string_view field) { return field; }
template <class Integer>
  requires std::is_integral_v<Integer>
std::string_view get_bytes(Integer& field) {
  boost::endian::native_to_big_inplace(field);
  return {reinterpret_cast<const char*>(&field), sizeof field};
}

template <class... Fields>
std::string join_fields(Fields... fields) {
  const std::string_view parts[] = {get_bytes(fields)...};
  size_t size = 0;
  for (const std::string_view part : parts) size += part.size();
  std::string key;
  key.reserve(size);
  for (const std::string_view part : parts) key += part;
  return key;
}

template <class Integer>
Integer parse_field(std::string_view key, size_t offset) {
  HLFS_CHECK(offset + sizeof(Integer) <= key.size(), "key has {} bytes, field offset is {}", key.size(), offset);
  return boost::endian::endian_load<Integer, sizeof(Integer), boost::endian::order::big>(
      reinterpret_cast<const unsigned char*>(key.data()) + offset);
}

template <class... Fields>
std::string join_file_fields(FileId file_id, FileRow kind, Fields... fields) {
  return join_fields('F', file_id.value, static_cast<char>(kind), fields...);
}

}  // namespace

std::string make_entry_key(FileId directory_id, std::string_view name) {
  return join_fields('E', directory_id.value, hash_name(directory_id, name), name);
}

std::string make_bucket_key(FileId directory_id, Bucket bucket) {
  if (bucket >= kBucketCount) return make_prefix_end(join_fields('E', directory_id.value));
  return join_fields('E', directory_id.value, static_cast<uint16_t>(bucket));
}

std::string make_range_key(FileId directory_id) { return join_fields('R', directory_id.value); }
std::string make_file_prefix(FileId file_id) { return join_fields('F', file_id.value); }
std::string make_file_key(FileId file_id, FileRow kind) { return join_file_fields(file_id, kind); }

std::string make_name_key(FileId file_id, FileId directory_id, std::string_view name) {
  return join_file_fields(file_id, FileRow::kName, directory_id.value, name);
}

std::string make_grant_key(FileId directory_id, ShardId shard) {
  return join_file_fields(directory_id, FileRow::kGrant, shard.value);
}

std::string make_block_key(FileId file_id, uint64_t block_index) {
  return join_file_fields(file_id, FileRow::kBlock, block_index);
}

std::string make_change_segment_key(FileId file_id, uint64_t segment_index) {
  return join_file_fields(file_id, FileRow::kChanges, segment_index);
}

std::string make_xattr_key(FileId file_id, std::string_view name) {
  return join_file_fields(file_id, FileRow::kXattr, name);
}

std::string make_shared_locks_key(FileId file_id, uint64_t client_id) {
  return join_file_fields(file_id, FileRow::kLocks, client_id);
}

std::string make_placement_key(FileId file_id) { return join_fields('P', file_id.value); }
std::string make_forward_key(FileId file_id) { return join_fields('W', file_id.value); }
std::string make_residue_key(FileId file_id) { return join_fields('S', file_id.value); }

std::string make_precopied_blob_key(ShardId source_shard, const proto::BlobId& original_id) {
  return join_fields(kPrecopiedBlobPrefix, source_shard.value, original_id.term(), original_id.sequence());
}

std::string make_saved_row_key(uint64_t snapshot_id, std::string_view key) {
  return join_fields('U', snapshot_id, key);
}
std::string make_retained_blob_prefix(FileId file_id) { return join_fields(kRetainedBlobPrefix, file_id.value); }
std::string make_retained_blob_key(FileId file_id, const proto::BlobId& blob_id) {
  return join_fields(kRetainedBlobPrefix, file_id.value, blob_id.term(), blob_id.sequence());
}
std::string make_queue_prefix(Queue queue) { return join_fields('Q', static_cast<uint8_t>(queue)); }

std::string make_queue_key(Queue queue, QueueItem item) {
  return join_fields('Q', static_cast<uint8_t>(queue), item.order, item.file_id.value);
}

std::string make_intent_key(const proto::TransactionId& transaction_id, uint32_t step) {
  return join_fields(kIntentPrefix, transaction_id.coordinator(), transaction_id.term(), transaction_id.sequence(),
                     step);
}

std::string make_marker_key(const proto::TransactionId& transaction_id) {
  return join_fields(kMarkerPrefix, transaction_id.coordinator(), transaction_id.term(), transaction_id.sequence());
}

std::string make_stable_directory_key(FileId directory_id) { return join_fields('L', directory_id.value); }
std::string make_history_key(uint64_t term_id) { return join_fields(kHistoryKey, term_id); }
std::string make_fence_key(ShardId coordinator) { return join_fields('T', coordinator.value); }

std::string make_provisional_key(const proto::TransactionId& transaction_id) {
  return join_fields(kProvisionalPrefix, transaction_id.coordinator(), transaction_id.term(),
                     transaction_id.sequence());
}

std::string make_commit_key(const proto::TransactionId& transaction_id) {
  return join_fields(kCommitPrefix, transaction_id.coordinator(), transaction_id.term(), transaction_id.sequence());
}

std::string make_client_record_key(uint64_t client_id, uint32_t slot) {
  return join_fields(kClientRecordPrefix, client_id, slot);
}

std::string make_prefix_end(std::string_view prefix) {
  std::string end(prefix.substr(0, prefix.find_last_not_of('\xff') + 1));
  HLFS_CHECK(!end.empty(), "no key follows the prefix");
  ++end.back();
  return end;
}

std::string make_next_key(std::string_view key) { return join_fields(key, '\0'); }

NameHash parse_entry_hash(std::string_view key) { return parse_field<uint64_t>(key, kEntryNameOffset - 8); }
std::string_view parse_entry_name(std::string_view key) { return key.substr(kEntryNameOffset); }
bool is_file_key(std::string_view key) { return key.size() >= kFileSuffixOffset && key.front() == 'F'; }
FileId parse_file_id(std::string_view file_key) { return FileId{parse_field<uint64_t>(file_key, 1)}; }
FileRow parse_file_row_kind(std::string_view file_key) { return static_cast<FileRow>(file_key.at(kFileKindOffset)); }

NameInDirectory parse_name_key(std::string_view key) {
  return {FileId{parse_field<uint64_t>(key, kFileSuffixOffset)}, std::string(key.substr(kFileSuffixOffset + 8))};
}

ShardId parse_grant_key(std::string_view key) { return ShardId{parse_field<uint32_t>(key, kFileSuffixOffset)}; }
uint64_t parse_block_key(std::string_view key) { return parse_field<uint64_t>(key, kFileSuffixOffset); }
std::string_view parse_xattr_key(std::string_view key) { return key.substr(kFileSuffixOffset); }
uint64_t parse_shared_locks_key(std::string_view key) { return parse_field<uint64_t>(key, kFileSuffixOffset); }

std::string_view parse_saved_row_key(std::string_view key) { return key.substr(1 + sizeof(uint64_t)); }
QueueItem parse_queue_key(std::string_view key) {
  return {parse_field<uint64_t>(key, 2), FileId{parse_field<uint64_t>(key, 10)}};
}

}  // namespace hlfs
