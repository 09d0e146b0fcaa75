// The records that the first pass of fsck derives from the rows, and that the second pass reads in sorted order.
// fsck decodes keys itself, so that a mistake in src/server/shard/keys.cc cannot hide itself.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

namespace hlfs::fsck {

// A fact's key is file_id:8 kind:1 detail shard:4. The comments give the detail and the value.
enum class FactKind : uint8_t {
  kInode,         // No detail; Inode.
  kForward,       // No detail; Forward.
  kPlacement,     // No detail; Placement.
  kResidue,       // No detail; Residue.
  kRowsNoInode,   // No detail; no value. The shard has 'F' rows of the file, but no inode.
  kQueueItem,     // queue:1 order:8; no value.
  kGrant,         // The inode's shard:4, and the key's shard is the holder; BucketRuns.
  kRange,         // No detail; Range.
  kEntrySummary,  // No detail; a Range with the number and the buckets of the directory's entries on the shard.
  kName,          // directory_id:8 name NameSource:2; nothing for kNameSet, Entry for kEntry.
};

// Begins with a zero byte, so that the facts of one name are adjacent.
enum class NameSource : uint16_t { kNameSet, kEntry };

// The values of the queue byte of a 'Q' row.
enum QueueNumber : uint8_t {
  kLayoutMisplacedQueue = 1,
  kRenameMisplacedQueue,
  kDirectoryQueue,
  kRepairQueue,
  kOrphanQueue,
  kResidueQueue,
  kTombstoneQueue,
  kUnpublishedTimeQueue,
  kTruncatedQueue,
  kRetainedQueue,
  kRetainedBlobQueue = 15,
};

// The key of a blob fact is shard:4 term:8 sequence:8 BlobSource:1 file_id:8, and its value is size:4 checksum:4.
// The last two kinds have the value shard:4 RetainedBlob. The key of a kForward names the row's target.
enum class BlobSource : uint8_t { kBlobRow, kExtent, kRetainedRow, kForward };

// Returns the low `width` bytes of `value`, big-endian.
inline std::string encode_integer(uint64_t value, size_t width) {
  std::string bytes(width, '\0');
  for (size_t index = width; index-- > 0; value >>= 8) bytes[index] = static_cast<char>(value);
  return bytes;
}

inline uint64_t decode_integer(std::string_view bytes, size_t offset, size_t width) {
  uint64_t value = 0;
  for (const char byte : bytes.substr(offset, width)) value = value << 8 | static_cast<unsigned char>(byte);
  return value;
}

template <class Message>
bool parse_message(std::string_view bytes, Message& message) {
  return message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
}

// Returns `bytes` in quotes, with \xNN for everything but printable ASCII.
std::string quote_bytes(std::string_view bytes);

}  // namespace hlfs::fsck
