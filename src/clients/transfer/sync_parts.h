// The parts of a sync are complete only if all have listed the same source: a file that is renamed or replaced between
// two of them can pass to a part that has finished. They compare their listings through empty files in the target.
#pragma once

#include "transfer/sync_link_groups.h"

namespace hlfs {

// For a name in the root of either tree.
bool is_part_record(std::string_view name);

// Finds the candidates of `groups` to which names of another part's source file lead too, and rejects each one unless
// its group has most of those names. Lists both trees, but only if a candidate has names outside its group.
void resolve_contests_with_other_parts(SyncRun& run, std::vector<LinkGroup>& groups);

class PartRecords {
 public:
  PartRecords(SyncRun& run, SyncVisitPointer root) : run_(run), root_(std::move(root)) {}

  // Removes the record of this part's previous run, or without parts all records.
  Status remove_superseded_records();
  // For a part that has succeeded. Returns whether it is the last one, and then removes the records. Fails with kBusy
  // if another part has had another `listings_hash`.
  Result<bool> record_success(uint64_t listings_hash);

 private:
  Result<std::vector<std::string>> list_records();
  std::string make_name_prefix(uint32_t part_index) const;
  Status create_record(const std::string& name);
  Status remove_record(const std::string& name);

  SyncRun& run_;
  SyncVisitPointer root_;
};

}  // namespace hlfs
