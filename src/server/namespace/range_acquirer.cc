#include "namespace/range_acquirer.h"

#include "common/event_counter.h"
#include "namespace/entries.h"

namespace hlfs {

// A second lookup that the home would have to answer takes the grant, so that polling for a name stays local.
bool RangeAcquirer::needs_grant(FileId directory_id, EntryAccess access) {
  if (access != EntryAccess::kRead) return access != EntryAccess::kUpdate;
  if (ungranted_lookups_.find(directory_id) != nullptr) return true;
  ungranted_lookups_.insert(directory_id, true);
  return false;
}

Task<Status> RangeAcquirer::acquire_range(const EntryAddress& address, EntryAccess access, Timestamp priority) {
  const FileId directory_id = address.directory_id;
  const ChangeWatch watch(watchers_, directory_id);
  ShardCall call = shard_.router.make_call(kPeerTimeout, Delivery::kAtMostOnce);
  call.request.set_priority(priority);
  proto::AcquireRange& request = *call.request.mutable_acquire_range();
  request.set_directory_id(directory_id);
  request.set_shard(shard_.id);
  request.set_bucket(get_bucket(address.hash));
  request.set_is_granting(needs_grant(directory_id, access));
  if (address.directory_home_hint < static_cast<uint32_t>(shard_.router.get_maps().get_map()->shards_size())) {
    shard_.router.cache_home(directory_id, address.directory_home_hint);
  }
  HLFS_CO_TRY_ASSIGN(const proto::ShardReply reply, co_await shard_.router.call_home(directory_id, call));
  if (watch.has_changed()) {
    count_event<"range.outdated_grant_discarded">();
    co_return Status{};
  }
  shard_.accesses.record_takeover(make_subject(SubjectKind::kListing, directory_id));
  Batch rows(shard_.store);
  auto range = rows.get_or_default<proto::Range>(make_range_key(directory_id));
  *range.mutable_buckets() = (BucketSet(range.buckets()) | BucketSet(reply.acquire_range().buckets())).to_proto();
  range.set_directory_home(reply.shard());
  range.set_is_narrow(reply.acquire_range().is_narrow());
  if (reply.acquire_range().has_inheritable_anchor())
    *range.mutable_inheritable_anchor() = reply.acquire_range().inheritable_anchor();
  save_range(rows, directory_id, range);
  latest_index_ = rows.get_next_index();
  rows.propose_determined_writes();
  co_return Status{};
}

}  // namespace hlfs
