#pragma once

#include <boost/unordered_map.hpp>
#include <memory>
#include <optional>

#include "shard/shard_store.h"

namespace hlfs {

// The snapshots of one shard's open listings, within a memory budget.
//
// A snapshot of the store keeps every replaced row of the shard on disk. So the listings of a directory share one
// object that reads the live entries, and that takes such a snapshot only just before they change.
class EntrySnapshots {
 public:
  // Must not outlive its EntrySnapshots.
  class Snapshot {
   public:
    Snapshot(EntrySnapshots& owner, FileId directory_id, size_t memory_bytes);
    Snapshot(const Snapshot&) = delete;
    ~Snapshot();

    void scan_from(std::string_view begin, const RowVisitor& visitor) const;

   private:
    void preserve_entries();

    EntrySnapshots& owner_;
    FileId directory_id_;
    size_t memory_bytes_;  // What rows_ needs. It only decreases while the entries do not change.
    std::optional<RangeSnapshot> rows_;
    ScopeGuard observation_;  // Until rows_ is set.
  };

  EntrySnapshots(ShardStore& store, size_t budget_bytes) : store_(store), budget_bytes_(budget_bytes) {}

  // Gives `rows` the dependency on all entries of the directory. Fails with kOverloaded.
  Result<std::shared_ptr<const Snapshot>> take_snapshot(Batch& rows, FileId directory_id);

 private:
  ShardStore& store_;
  size_t budget_bytes_;
  size_t memory_bytes_ = 0;
  boost::unordered_map<FileId, std::weak_ptr<const Snapshot>> unchanged_snapshots_;
};

}  // namespace hlfs
