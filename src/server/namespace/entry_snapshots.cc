#include "namespace/entry_snapshots.h"

#include "common/event_counter.h"

namespace hlfs {
namespace {

RangeSnapshot copy_entries(Batch& rows, FileId directory_id) {
  return {rows, make_bucket_key(directory_id, 0), make_bucket_key(directory_id, kBucketCount)};
}

}  // namespace

EntrySnapshots::Snapshot::Snapshot(EntrySnapshots& owner, FileId directory_id, size_t memory_bytes)
    : owner_(owner), directory_id_(directory_id), memory_bytes_(memory_bytes) {
  owner.memory_bytes_ += memory_bytes;
  observation_ = owner.store_.observe_file_writes(directory_id, [this](const std::string& key, const auto& /*value*/) {
    if (!is_file_key(key)) preserve_entries();
  });
}

EntrySnapshots::Snapshot::~Snapshot() {
  owner_.memory_bytes_ -= memory_bytes_;
  if (!rows_) owner_.unchanged_snapshots_.erase(directory_id_);
}

void EntrySnapshots::Snapshot::preserve_entries() {
  count_event<"listing.entries_preserved">();
  Batch rows(owner_.store_);
  rows_ = copy_entries(rows, directory_id_);
  owner_.memory_bytes_ -= std::exchange(memory_bytes_, rows_->get_memory_bytes());
  owner_.memory_bytes_ += memory_bytes_;
  owner_.unchanged_snapshots_.erase(directory_id_);
  observation_ = {};
}

void EntrySnapshots::Snapshot::scan_from(std::string_view begin, const RowVisitor& visitor) const {
  if (rows_) return rows_->scan_from(begin, visitor);
  Batch(owner_.store_).scan(begin, make_bucket_key(directory_id_, kBucketCount), visitor);
}

Result<std::shared_ptr<const EntrySnapshots::Snapshot>> EntrySnapshots::take_snapshot(Batch& rows,
                                                                                      FileId directory_id) {
  // No write may be refused, so the memory that it will need is reserved now.
  const size_t byte_count = copy_entries(rows, directory_id).get_memory_bytes();
  if (const auto found = unchanged_snapshots_.find(directory_id); found != unchanged_snapshots_.end())
    return found->second.lock();
  // A refusal makes the store write its buffer, so the retry needs a small copy or none. Half of the budget is kept for
  // small ones, and slow clients then block no other listing.
  if (memory_bytes_ + byte_count > budget_bytes_ / (byte_count > kSmallRangeSnapshotBytes ? 2 : 1)) {
    count_event<"listing.memory_budget_exceeded">();
    store_.request_write_out();
    return make_error(ErrorCode::kOverloaded, "the open listings of a shard hold {} bytes", memory_bytes_);
  }
  auto snapshot = std::make_shared<Snapshot>(*this, directory_id, byte_count);
  unchanged_snapshots_.emplace(directory_id, snapshot);
  return snapshot;
}

}  // namespace hlfs
