// When a holder asks the home of a narrow directory to widen it. No caller waits for the widening, since its
// transaction may hold a lock that the widening needs. After a failure, the next trigger repeats the request.
//
// In a wide directory, most renames copy their file to another shard. So the limits below are higher for a directory in
// which large files are renamed.
#pragma once

#include <set>

#include "common/hint_cache.h"
#include "layout/name_hash.h"
#include "shard/shard.h"

namespace hlfs {

class WideningTriggers {
 public:
  explicit WideningTriggers(Shard& shard) : shard_(shard) {}

  // Precedes a new entry in a range of this shard. Starts the widening at ShardOptions::widening_entry_count entries,
  // or once 8 times as many have ever been added. Fails with kConflict at twice that many entries, which bounds the
  // directory's narrow_buckets.
  Status check_entry_limit(Batch& rows, FileId directory_id);
  // Precedes a new file, and starts the widening at ShardOptions::widening_bytes. A write does not start it, because
  // the rename that follows the write would then move the file.
  void check_byte_limit(Batch& rows, FileId directory_id);
  // Counts a request for a name that this shard holds. After ShardOptions::hot_request_count requests for a directory's
  // narrow buckets within 10 s, those buckets follow the table too, and their files move.
  void count_request(FileId directory_id, NameHash hash);
  bool has_pending_requests() const { return !requested_ids_.empty(); }

 private:
  // The requests for one directory's narrow buckets in the period that ends at end_time.
  struct NarrowLoad {
    Instant end_time;
    size_t request_count = 0;
  };

  // Returns false if a request for the directory is in progress.
  bool start_widening(FileId directory_id, bool moves_entries = false);
  Task<> request_widening(FileId directory_id, bool moves_entries);

  Shard& shard_;
  HintCache<FileId, NarrowLoad> loads_{4096};
  std::set<FileId> requested_ids_;
  TaskScope requests_;
};

// These add a file's initial content or its growth to the written_bytes of its directory, if that is narrow.
void count_created_bytes(const Shard& shard, Batch& rows, FileId directory_id, uint64_t byte_count);
void count_written_bytes(const Shard& shard, Batch& rows, FileId file_id, uint64_t old_bytes, uint64_t new_bytes);
// Adds a file of `byte_count` bytes to the renamed_bytes of its directory, if that is narrow.
void count_renamed_bytes(Batch& rows, const proto::NameReference& source, const proto::NameReference& target,
                         uint64_t byte_count);

}  // namespace hlfs
