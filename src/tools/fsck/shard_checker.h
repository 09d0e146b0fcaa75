#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string_view>

#include "fsck/external_sorter.h"
#include "fsck/facts.h"
#include "fsck/fsck_report.h"
#include "proto/rows.pb.h"
#include "proto/snapshot.pb.h"

namespace hlfs::fsck {

// The first pass: checks what the rows of one shard must satisfy by themselves, and emits facts for the second pass.
class ShardChecker {
 public:
  ShardChecker(uint32_t shard, const proto::SnapshotCatalog& catalog, FsckReport& report, ExternalSorter& file_facts,
               ExternalSorter& blob_facts)
      : shard_(shard), catalog_(catalog), report_(report), file_facts_(file_facts), blob_facts_(blob_facts) {}

  // Rows must arrive in key order.
  void add_row(std::string_view key, std::string_view value);
  // Makes the rows that follow report their references to `id` in FsckReport::lost_blobs.
  void record_lost_blob(const proto::BlobId& id) { lost_blob_ids_.emplace(id.term(), id.sequence()); }
  // Call once, after the last row.
  void finish();

 private:
  struct BlockUsage {
    uint64_t index = 0;
    uint32_t allocated_bytes = 0;
    uint32_t end_offset = 0;
  };
  // A summary of the 'F' rows of one file.
  struct FileRows {
    uint64_t file_id = 0;
    std::optional<proto::Attributes> attributes;
    std::string inode_row;
    uint64_t name_count = 0;
    uint64_t xattr_count = 0;
    uint64_t allocated_bytes = 0;
    uint64_t end_offset = 0;
    std::vector<BlockUsage> blocks;  // Until the inode row, which follows them.
    std::vector<std::pair<uint32_t, std::string>> grants;
  };

  // The add functions return false for a malformed row.
  bool add_typed_row(std::string_view key, std::string_view value);
  bool add_blob_row(std::string_view key, std::string_view value);
  bool add_precopied_blob(std::string_view key, std::string_view value);
  bool add_saved_row(std::string_view key, std::string_view value);
  bool add_retained_blob(std::string_view key, std::string_view value);
  bool add_entry(std::string_view key, std::string_view value);
  bool add_file_row(std::string_view key, std::string_view value);
  bool add_inode(std::string_view value);
  bool add_block(uint64_t block_index, std::string_view value);
  bool add_queue_item(std::string_view key);
  template <class Message>
  bool add_keyed_row(FactKind kind, std::string_view key, std::string_view value);
  void finish_directory();
  void finish_file();
  void check_snapshot_layers();
  void mark_lost_blobs_in_snapshots(uint64_t file_id);
  void emit_fact(uint64_t file_id, FactKind kind, std::string_view detail, uint32_t shard, std::string_view value);
  void emit_blob_fact(const proto::BlobReference& blob, BlobSource source, uint64_t file_id);
  // Returns the new element of FsckReport::lost_blobs, or null if `blob` is not lost.
  LostBlob* report_if_lost(const proto::BlobReference& blob, uint64_t file_id);

  uint32_t shard_;
  const proto::SnapshotCatalog& catalog_;
  std::set<std::pair<uint64_t, uint64_t>> lost_blob_ids_;
  std::multimap<uint64_t, size_t> lost_blob_indexes_;  // Into FsckReport::lost_blobs, by file id.
  FsckReport& report_;
  ExternalSorter& file_facts_;
  ExternalSorter& blob_facts_;
  uint64_t directory_id_ = 0;
  proto::Range entry_summary_;
  std::optional<FileRows> file_;
  proto::SnapshotLayers snapshot_layers_;
  proto::ShardState stored_state_;
  proto::ShardState counted_state_;
};

// Whether the bounds are ascending, of even count, and within the bucket count.
bool is_well_formed(const proto::BucketRuns& runs);

}  // namespace hlfs::fsck
