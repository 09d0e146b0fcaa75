#include "namespace/entries.h"

#include "common/event_counter.h"
#include "namespace/inode.h"
#include "namespace/recovery_offset.h"
#include "namespace/widening_triggers.h"

namespace hlfs {
namespace {

// A handoff never splits a bucket, and refuses more entries than fit into one log entry.
constexpr size_t kHandoffScanRowLimit = 1 << 16;

size_t get_bucket_limit(const ShardOptions& options, bool is_temporary_name) {
  const size_t limit = options.maximum_bucket_entry_count;
  // The final name of a full bucket's temporary names must still fit.
  return is_temporary_name ? limit : limit + std::min(limit / 8, SIZE_MAX - limit);
}

BucketSizes* find_bucket_sizes(NamespaceShard& shard, FileId directory_id, const proto::Range& range) {
  BucketSizes* const sizes = shard.bucket_sizes.find(directory_id);
  return sizes != nullptr && sizes->entries_version == range.entries_version() ? sizes : nullptr;
}

// Stops counting at the higher limit of a bucket.
size_t count_bucket_entries(NamespaceShard& shard, Batch& rows, FileId directory_id, Bucket bucket) {
  const proto::Range range = Batch(shard.store).peek<proto::Range>(make_range_key(directory_id)).value();
  BucketSizes* sizes = find_bucket_sizes(shard, directory_id, range);
  if (sizes != nullptr && sizes->entry_counts.contains(bucket)) {
    rows.contains(make_range_key(directory_id));  // Adds the dependency of a scan.
    return sizes->entry_counts[bucket];
  }
  const size_t limit = get_bucket_limit(shard.options, /*is_temporary_name=*/false);
  size_t entry_count = 0;
  rows.scan(
      make_bucket_key(directory_id, bucket), make_bucket_key(directory_id, bucket + 1),
      [&](std::string_view /*key*/, std::string_view /*value*/) { return ++entry_count < limit; }, limit);
  if (entry_count < limit / 128) return entry_count;
  count_event<"entry.large_bucket_scanned">();
  if (sizes == nullptr) sizes = &shard.bucket_sizes.insert(directory_id, {range.entries_version()});
  return sizes->entry_counts[bucket] = entry_count;
}

void update_bucket_size(const ShardOptions& options, Bucket bucket, int delta, BucketSizes& sizes) {
  const auto found = sizes.entry_counts.find(bucket);
  if (found == sizes.entry_counts.end() || delta == 0) return;
  // A count at the limit may be too low.
  const bool is_exact = found->second < get_bucket_limit(options, /*is_temporary_name=*/false);
  found->second += delta;
  if (!is_exact || found->second == 0) sizes.entry_counts.erase(found);
}

}  // namespace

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

Status check_bucket_capacity(NamespaceShard& shard, Batch& rows, const EntryAddress& address) {
  const size_t limit = get_bucket_limit(shard.options, has_random_suffix(parse_entry_name(address.key)));
  if (rows.peek<proto::Range>(make_range_key(address.directory_id))->entry_count() < limit) return {};
  if (count_bucket_entries(shard, rows, address.directory_id, get_bucket(address.hash)) < limit) return {};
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
  const int entry_count_delta = int{new_entry != nullptr} - int{old_entry.has_value()};
  range->set_entry_count(range->entry_count() + entry_count_delta);
  if (range->is_narrow() && new_entry != nullptr) range->set_added_entry_count(range->added_entry_count() + 1);
  range->set_modified_time(std::max(range->modified_time(), time));
  range->set_change_index(add_recovery_offset(shard, rows.get_next_index()));
  BucketSizes* const sizes = find_bucket_sizes(shard, address.directory_id, *range);
  record_changed_entries(shard, rows, address.directory_id, *range);
  if (sizes != nullptr) {
    sizes->entries_version = range->entries_version();
    update_bucket_size(shard.options, get_bucket(address.hash), entry_count_delta, *sizes);
  }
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
    rows.scan(
        make_bucket_key(directory_id, run.begin), make_bucket_key(directory_id, run.end),
        [&](std::string_view key, std::string_view value) { return is_running = visitor(key, value); },
        kHandoffScanRowLimit);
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
