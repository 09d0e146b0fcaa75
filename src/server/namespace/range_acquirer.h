#pragma once

#include "common/hint_cache.h"
#include "shard/change_watch.h"
#include "shard/shard.h"

namespace hlfs {

struct EntryAddress;
enum class EntryAccess : uint8_t;

// Copies this shard's grants from the homes of directories into its range rows.
class RangeAcquirer {
 public:
  explicit RangeAcquirer(Shard& shard) : shard_(shard) {}

  // Can succeed without an effect, so the caller checks the range again.
  Task<Status> acquire_range(const EntryAddress& address, EntryAccess access, Timestamp priority);
  // For a handoff or an rmdir that examines the range: it may commit without knowing of the copies in progress.
  void discard_pending_copies(FileId directory_id) { watchers_.report_change(directory_id); }
  void record_adoption(LogIndex index) { latest_index_ = index; }
  // Returns the latest log entry that has copied a grant or adopted buckets.
  LogIndex get_latest_index() const { return latest_index_; }

 private:
  bool needs_grant(FileId directory_id, EntryAccess access);

  Shard& shard_;
  ChangeWatchers watchers_;
  LogIndex latest_index_ = 0;
  HintCache<FileId, bool> ungranted_lookups_{4096};  // Directories whose home had to answer a lookup.
};

}  // namespace hlfs
