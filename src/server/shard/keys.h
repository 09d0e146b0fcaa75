// The keys of a shard's rows; part of the disk format. Integers are big-endian, so keys sort by their fields.
//
//   key                                   value (proto/rows.proto, transaction.proto, shard.proto)
//   'E' directory_id:8 hash:8 name        Entry
//   'R' directory_id:8                    Range
//   'F' file_id:8 'I'                     Inode
//   'F' file_id:8 'N' directory_id:8 name empty: one member of the name set
//   'F' file_id:8 'G' shard:4             BucketRuns: a directory's grant
//   'F' file_id:8 'B' block_index:8       Block
//   'F' file_id:8 'C' segment_index:8     ChangeSegment
//   'F' file_id:8 'X' name                the bytes of an extended attribute
//   'F' file_id:8 'L'                     FileLocks: the main row
//   'F' file_id:8 'L' client_id:8         FileLocks: the shared locks of that client
//   'P' file_id:8                         Placement
//   'W' file_id:8                         Forward
//   'S' file_id:8                         Residue
//   'B' source_shard:4 term:8 sequence:8  BlobReference: the precopy of that shard's blob
//   'D'                                   PrecopyProgress
//   'Q' queue:1 order:8 file_id:8         empty: one item of a work queue
//   'I' coordinator:4 term:8 sequence:8 step:4   Intent
//   'A' coordinator:4 term:8 sequence:8   TransactionId: a participant's commit marker
//   'T' coordinator:4                     TermFence
//   'H' coordinator:4 term:8 sequence:8   ProvisionalRecord
//   'C' coordinator:4 term:8 sequence:8   CommitRecord
//   'X' client_id:8 slot:4                ClientRecord
//   'L' directory_id:8                    StableDirectory
//   'J'                                   empty: the shard has served as a renewal shard
//   'M'                                   ShardState
//   'V'                                   HistoryPosition: the latest one
//   'V' term_id:8                         HistoryPosition: the last one of an earlier term
//   'N'                                   SnapshotLayers (proto/snapshot.proto)
//   'U' snapshot_id:8 key                 a saved row: empty if `key` was absent, else one byte and its value
//   'Y' file_id:8 term:8 sequence:8       RetainedBlob
//
// The 'F' rows of a file move together.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "common/ids.h"
#include "layout/name_hash.h"
#include "proto/transaction.pb.h"

namespace hlfs {

inline constexpr uint64_t kBlockBytes = 4 << 20;

enum class FileRow : char {
  kBlock = 'B',
  kChanges = 'C',
  kGrant = 'G',
  kInode = 'I',
  kLocks = 'L',
  kName = 'N',
  kXattr = 'X'
};

// The order of an item is the log index that queued it, except where noted.
enum class Queue : uint8_t {
  kLayoutMisplaced = 1,  // Inodes whose home lost their last local name in a handoff.
  kRenameMisplaced = 2,  // Inodes whose home lost it otherwise.
  kDirectory = 3,        // Every directory with a name; the order is its settled epoch.
  kRepair = 4,           // Inodes that arrived and whose pointer entries may be outdated.
  kOrphan = 5,           // Inodes without names.
  kResidue = 6,          // Files with a Residue row that is no retained copy, by its queue_order.
  kTombstone = 7,        // Deleted inodes whose birth shard may still have a forward row. The order is 0.
  kUnpublishedTime = 8,  // Ranges of disk format 1 with is_time_unpublished. The order is 0.
  kTruncated = 9,        // Inodes with has_truncated_blocks. The order is 0.
  kRetained = 10,        // Files with a retained copy.
  kRetainedBlobs = 15,   // Files whose retained blobs may move. The order is a RelocationReason.
};

struct QueueItem {
  uint64_t order;
  FileId file_id;
};

struct NameInDirectory {
  FileId directory_id;
  std::string name;
};

inline constexpr std::string_view kShardStateKey = "M";
inline constexpr std::string_view kHistoryKey = "V";
inline constexpr std::string_view kRenewalMarkerKey = "J";
inline constexpr std::string_view kFilePrefix = "F";
inline constexpr std::string_view kPrecopiedBlobPrefix = "B";
inline constexpr std::string_view kPrecopyProgressKey = "D";
inline constexpr std::string_view kIntentPrefix = "I";
inline constexpr std::string_view kMarkerPrefix = "A";
inline constexpr std::string_view kProvisionalPrefix = "H";
inline constexpr std::string_view kCommitPrefix = "C";
inline constexpr std::string_view kClientRecordPrefix = "X";
inline constexpr std::string_view kSnapshotLayersKey = "N";
inline constexpr std::string_view kRetainedBlobPrefix = "Y";

std::string make_entry_key(FileId directory_id, std::string_view name);
// Returns a key at or before every entry of `bucket`, which may be kBucketCount, and after those of earlier buckets.
std::string make_bucket_key(FileId directory_id, Bucket bucket);
std::string make_range_key(FileId directory_id);
std::string make_file_prefix(FileId file_id);
// Returns the key of the inode or locks row, or the prefix of the other kinds.
std::string make_file_key(FileId file_id, FileRow kind);
std::string make_name_key(FileId file_id, FileId directory_id, std::string_view name);
std::string make_grant_key(FileId directory_id, ShardId shard);
std::string make_block_key(FileId file_id, uint64_t block_index);
std::string make_change_segment_key(FileId file_id, uint64_t segment_index);
std::string make_xattr_key(FileId file_id, std::string_view name);
std::string make_shared_locks_key(FileId file_id, uint64_t client_id);
std::string make_placement_key(FileId file_id);
std::string make_forward_key(FileId file_id);
std::string make_residue_key(FileId file_id);
std::string make_stable_directory_key(FileId directory_id);
std::string make_precopied_blob_key(ShardId source_shard, const proto::BlobId& original_id);
// With an empty `key`, returns the prefix of the layer.
std::string make_saved_row_key(uint64_t snapshot_id, std::string_view key);
std::string make_retained_blob_prefix(FileId file_id);
std::string make_retained_blob_key(FileId file_id, const proto::BlobId& blob_id);
std::string make_queue_prefix(Queue queue);
std::string make_queue_key(Queue queue, QueueItem item);
std::string make_intent_key(const proto::TransactionId& transaction_id, uint32_t step);
std::string make_marker_key(const proto::TransactionId& transaction_id);
std::string make_history_key(uint64_t term_id);
std::string make_fence_key(ShardId coordinator);
std::string make_provisional_key(const proto::TransactionId& transaction_id);
std::string make_commit_key(const proto::TransactionId& transaction_id);
std::string make_client_record_key(uint64_t client_id, uint32_t slot);

// Whether the table holds records of transactions. Each is written twice, and read only by a query or a recovery.
inline bool is_transaction_table(uint8_t table_id) {
  return table_id == kIntentPrefix[0] || table_id == kMarkerPrefix[0] || table_id == kProvisionalPrefix[0] ||
         table_id == kCommitPrefix[0];
}

// Returns the first key after all keys that start with `prefix`.
std::string make_prefix_end(std::string_view prefix);
// Returns the first key after `key`.
std::string make_next_key(std::string_view key);

NameHash parse_entry_hash(std::string_view key);
std::string_view parse_entry_name(std::string_view key);
bool is_file_key(std::string_view key);
FileId parse_file_id(std::string_view file_key);
FileRow parse_file_row_kind(std::string_view file_key);
NameInDirectory parse_name_key(std::string_view key);
ShardId parse_grant_key(std::string_view key);
uint64_t parse_block_key(std::string_view key);
std::string_view parse_xattr_key(std::string_view key);
uint64_t parse_shared_locks_key(std::string_view key);
std::string_view parse_saved_row_key(std::string_view key);
QueueItem parse_queue_key(std::string_view key);

}  // namespace hlfs
