// The parts of a sync are complete only if all have listed the same source: a file that is renamed or replaced between
// two of them can pass to a part that has finished. They compare their listings through empty files in the target.
#pragma once

#include "transfer/sync_run.h"

namespace hlfs {

// For a name in the root of either tree.
bool is_part_record(std::string_view name);

class PartRecords {
 public:
  PartRecords(SyncRun& run, SyncVisitPointer root) : run_(run), root_(std::move(root)) {}

  // Called before the first change that another part would also have seen as necessary. Thread-safe. While no part has
  // called it, the trees have the same names, and no part leaves a record.
  Status record_start();
  // For a part that has succeeded. Returns whether it is the last one, and then removes the records. Fails with kBusy
  // if another part has had another `listings_hash`.
  Result<bool> record_success(uint64_t listings_hash);
  // For a sync without parts, which supersedes them.
  Status remove_records();

 private:
  Result<std::vector<std::string>> list_records();
  std::string make_name_prefix(uint32_t part_index) const;
  Status replace_own_record(std::string_view state);
  Status remove_record(const std::string& name);

  SyncRun& run_;
  SyncVisitPointer root_;
  std::once_flag start_flag_;
  Status start_status_;
};

}  // namespace hlfs
