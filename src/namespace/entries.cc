#include "namespace/entries.h"

#include "common/event_counter.h"
#include "namespace/inode.h"
#include "namespace/widening_triggers.h"

namespace hlfs {
namespace {

// A second lookup that the home would have to answer takes the grant, so that polling for a name stays local.
bool needs_grant(Shard& shard, FileId directory_id, EntryAccess access) {
  if (access != EntryAccess::kRead) return access != EntryAccess::kUpdate;
  if (shard.ungranted_lookups.find(directory_id) != nullptr) return true;
  shard.ungranted_lookups.insert(directory_id, true);
  return false;
}

// Copies this shard's grant from the directory's home. The copy is discarded if a handoff or an rmdir has examined
// the range meanwhile, since that transaction may commit without knowing of it.
Task<Status> acquire_range(Shard& shard, const EntryAddress& address, EntryAccess access, Timestamp priority) {
  const FileId directory_id = address.directory_id;
  const ChangeWatch watch(shard.range_watchers, directory_id);
  ShardCall call = shard.router.make_call(kPeerTimeout, Delivery::kAtMostOnce);
  call.request.set_priority(priority);
  proto::AcquireRange& request = *call.request.mutable_acquire_range();
  request.set_directory_id(directory_id);
  request.set_shard(shard.id);
  request.set_bucket(get_bucket(address.hash));
  request.set_is_granting(needs_grant(shard, directory_id, access));
  if (address.directory_home_hint < static_cast<uint32_t>(shard.router.get_maps().get_map()->shards_size())) {
    shard.router.remember_home(directory_id, address.directory_home_hint);
  }
  HLFS_CO_TRY_ASSIGN(const proto::ShardReply reply, co_await shard.router.call_home(directory_id, call));
  if (watch.has_changed()) {
    count_event<"range.outdated_grant_discarded">();
    co_return Status{};
  }
  Batch rows(shard.store);
  auto range = rows.get_or_default<proto::Range>(make_range_key(directory_id));
  *range.mutable_buckets() = (BucketSet(range.buckets()) | BucketSet(reply.buckets())).to_proto();
  range.set_directory_home(reply.shard());
  range.set_is_narrow(reply.is_narrow());
  save_range(rows, directory_id, range);
  rows.commit_determined();
  co_return Status{};
}

}  // namespace

Result<EntryAddress> EntryAddress::create(const proto::NameReference& name) {
  HLFS_TRY(validate_name(name.name()));
  const FileId directory_id{name.directory_id()};
  std::string key = make_entry_key(directory_id, name.name());
  return EntryAddress{directory_id, ShardId{name.directory_home_hint()}, parse_entry_hash(key), std::move(key)};
}

// A range's buckets change only to follow the home's committed grants, so this read needs no dependency.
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

Task<Status> wait_for_entry(Shard& shard, Batch& rows, const EntryAddress& address, EntryAccess access) {
  const bool is_read = access == EntryAccess::kRead || access == EntryAccess::kReadBeforeCreate;
  while (true) {
    if (is_read) {
      HLFS_CO_TRY(co_await shard.locks.wait_until_readable(address.get_lock()));
    } else {
      HLFS_CO_TRY(co_await shard.locks.wait_until_writable(address.get_lock()));
    }
    if (holds_bucket(rows, address)) break;
    HLFS_CO_TRY(co_await acquire_range(shard, address, access, kOldestPriority));
  }
  co_return access == EntryAccess::kCreate ? check_narrow_entry_limit(shard, rows, address.directory_id) : Status{};
}

Task<Result<LockGuard>> lock_entry(Shard& shard, Batch& rows, const EntryAddress& address, EntryAccess access,
                                   LockOwner owner) {
  while (true) {
    while (!holds_bucket(rows, address)) HLFS_CO_TRY(co_await acquire_range(shard, address, access, owner.priority));
    if (access == EntryAccess::kCreate) HLFS_CO_TRY(check_narrow_entry_limit(shard, rows, address.directory_id));
    Result<LockGuard> guard = co_await shard.locks.acquire({address.get_lock()}, owner);
    if (!guard || holds_bucket(rows, address)) co_return guard;
  }
}

Status check_bucket_capacity(const Shard& shard, Batch& rows, const EntryAddress& address) {
  const std::string_view name = parse_entry_name(address.key);
  const size_t limit = shard.options.maximum_bucket_entry_count;
  if (!has_random_suffix(name) || rows.peek<proto::Range>(make_range_key(address.directory_id))->entry_count() < limit)
    return {};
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

void change_entry(Shard& shard, Batch& rows, const EntryAddress& address, const proto::Entry* new_entry,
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
  range->set_modified_time(std::max(range->modified_time(), time));
  if (!range->is_time_unpublished()) rows.enqueue(Queue::kUnpublishedTime, {0, address.directory_id});
  range->set_is_time_unpublished(true);
  record_changed_entries(shard, rows, address.directory_id, *range);
  save_range(rows, address.directory_id, *range);
}

void record_changed_entries(Shard& shard, Batch& rows, FileId directory_id, proto::Range& range) {
  // A reader can see a resolution before it commits, and a later leader may then use its index for another entry.
  range.set_entries_version(shard.leadership.get_term() << kFileCounterBits | rows.get_next_index());
  shard.entry_watchers.report_change(directory_id);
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
