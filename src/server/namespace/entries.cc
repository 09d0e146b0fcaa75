#include "namespace/entries.h"

#include "common/event_counter.h"
#include "namespace/inode.h"
#include "namespace/recovery_offset.h"
#include "namespace/widening_triggers.h"

namespace hlfs {

Result<EntryAddress> EntryAddress::create(const proto::NameReference& name) {
  HLFS_TRY(validate_name(name.name()));
  const FileId directory_id{name.directory_id()};
  std::string key = make_entry_key(directory_id, name.name());
  return EntryAddress{directory_id, ShardId{name.directory_home_hint()}, parse_entry_hash(key), std::move(key)};
}

// Adds no dependency: the home answers for a missing bucket, and wait_for_entry() covers a missing entry of a new one.
bool holds_bucket(Batch& rows, const EntryAddress& address) {
  const auto range = rows.peek<proto::Range>(make_range_key(address.directory_id));
  return range && contains_bucket(range->buckets(), get_bucket(address.hash));
}

LockSet make_bucket_locks(FileId directory_id, const BucketSet& buckets) {
  LockSet locks;
  for (const BucketRun& run : buckets.get_runs()) {
    locks.push_back({LockDomain::kEntries, directory_id, NameHash{run.begin} << kBucketShift,
                     (NameHash{run.end} << kBucketShift) - 1});
  }
  return locks;
}

Task<Status> wait_for_entry(NamespaceShard& shard, Batch& rows, const EntryAddress& address, EntryAccess access) {
  const bool is_read = access == EntryAccess::kRead || access == EntryAccess::kReadBeforeCreate;
  while (true) {
    if (is_read) {
      HLFS_CO_TRY(co_await shard.locks.wait_until_readable(address.get_lock()));
    } else {
      HLFS_CO_TRY(co_await shard.locks.wait_until_writable(address.get_lock()));
    }
    if (holds_bucket(rows, address)) break;
    HLFS_CO_TRY(co_await shard.ranges.acquire_range(address, access, kOldestPriority));
  }
  // A deposed leader may have acquired or adopted buckets whose entries were handed off to its successor.
  if (is_read && shard.ranges.get_latest_index() > shard.leadership.get_applied_index() &&
      !rows.contains(address.key)) {
    rows.set_dependency(std::max(rows.get_dependency(), shard.ranges.get_latest_index()));
  }
  if (access != EntryAccess::kCreate) co_return Status{};
  shard.widening.check_byte_limit(rows, address.directory_id);
  co_return shard.widening.check_entry_limit(rows, address.directory_id);
}

Task<Result<LockGuard>> lock_entry(NamespaceShard& shard, Batch& rows, const EntryAddress& address, EntryAccess access,
                                   LockOwner owner) {
  while (true) {
    while (!holds_bucket(rows, address))
      HLFS_CO_TRY(co_await shard.ranges.acquire_range(address, access, owner.priority));
    if (access == EntryAccess::kCreate) HLFS_CO_TRY(shard.widening.check_entry_limit(rows, address.directory_id));
    Result<LockGuard> guard = co_await shard.locks.acquire({address.get_lock()}, owner);
    if (!guard || holds_bucket(rows, address)) co_return guard;
  }
}

Status check_bucket_capacity(const Shard& shard, Batch& rows, const EntryAddress& address) {
  const std::string_view name = parse_entry_name(address.key);
  size_t limit = shard.options.maximum_bucket_entry_count;
  // The final name of a full bucket's temporary names must still fit.
  if (!has_random_suffix(name)) limit += std::min(limit / 8, SIZE_MAX - limit);
  if (rows.peek<proto::Range>(make_range_key(address.directory_id))->entry_count() < limit) return {};
  const Bucket bucket = get_bucket(address.hash);
  size_t entry_count = 0;
  rows.scan(make_bucket_key(address.directory_id, bucket), make_bucket_key(address.directory_id, bucket + 1),
            [&](std::string_view /*key*/, std::string_view /*value*/) { return ++entry_count < limit; });
  if (entry_count < limit) return {};
  count_event<"entry.bucket_full">();
  return make_error(ErrorCode::kNoSpace,
                    "directory_id={} has the maximum of {} names in the hash bucket of this name; all names "
                    ".NAME.XXXXXX of one NAME share a bucket",
                    address.directory_id, limit);
}

void change_entry(NamespaceShard& shard, Batch& rows, const EntryAddress& address, const proto::Entry* new_entry,
                  Timestamp time) {
  const auto old_entry = rows.get<proto::Entry>(address.key);
  auto range = rows.get<proto::Range>(make_range_key(address.directory_id));
  HLFS_CHECK(range && contains_bucket(range->buckets(), get_bucket(address.hash)), "directory_id={}",
             address.directory_id);
  if (new_entry != nullptr) {
    rows.put(address.key, *new_entry);
    update_placement(shard, rows, FileId{new_entry->file_id()}, 1);
  } else {
    rows.erase(address.key);
  }
  if (old_entry) update_placement(shard, rows, FileId{old_entry->file_id()}, -1);
  range->set_entry_count(range->entry_count() + int{new_entry != nullptr} - int{old_entry.has_value()});
  if (range->is_narrow() && new_entry != nullptr) range->set_added_entry_count(range->added_entry_count() + 1);
  range->set_modified_time(std::max(range->modified_time(), time));
  range->set_change_index(add_recovery_offset(shard, rows.get_next_index()));
  record_changed_entries(shard, rows, address.directory_id, *range);
  save_range(rows, address.directory_id, *range);
}

void record_changed_entries(NamespaceShard& shard, Batch& rows, FileId directory_id, proto::Range& range) {
  // A reader can see a resolution before it commits, and a later leader may then use its index for another entry.
  range.set_entries_version(shard.leadership.get_term() << kFileCounterBits | rows.get_next_index());
  shard.entry_watchers.report_change(directory_id);
}

void scan_buckets(Batch& rows, FileId directory_id, const BucketSet& buckets, const RowVisitor& visitor) {
  if (rows.get_or_default<proto::Range>(make_range_key(directory_id)).entry_count() == 0) return;
  bool is_running = true;
  for (const BucketRun& run : buckets.get_runs()) {
    rows.scan(make_bucket_key(directory_id, run.begin), make_bucket_key(directory_id, run.end),
              [&](std::string_view key, std::string_view value) { return is_running = visitor(key, value); });
    if (!is_running) return;
  }
}

BucketSet select_bucket_batch(Batch& rows, FileId directory_id, const BucketSet& buckets, size_t& entry_limit) {
  if (entry_limit == 0) return {};
  Bucket end = kBucketCount;
  scan_buckets(rows, directory_id, buckets, [&](std::string_view key, std::string_view /*value*/) {
    if (--entry_limit == 0) end = get_bucket(parse_entry_hash(key)) + 1;
    return entry_limit > 0;
  });
  return buckets & BucketSet(0, end);
}

proto::NamedEntry parse_entry_row(std::string_view key, std::string_view value) {
  proto::NamedEntry entry;
  entry.set_name(std::string(parse_entry_name(key)));
  parse_row(value, *entry.mutable_entry());
  return entry;
}

void save_range(Batch& rows, FileId directory_id, const proto::Range& range) {
  if (!range.buckets().bounds().empty()) return rows.put(make_range_key(directory_id), range);
  HLFS_CHECK(range.entry_count() == 0, "directory_id={}: entry_count={}", directory_id, range.entry_count());
  rows.erase(make_range_key(directory_id));
  if (range.is_time_unpublished()) rows.dequeue(Queue::kUnpublishedTime, {0, directory_id});
}

}  // namespace hlfs
