#include "namespace/grants.h"

#include "common/event_counter.h"
#include "layout/layout_table.h"
#include "layout/narrow_layout.h"
#include "namespace/initial_layout.h"
#include "namespace/inode.h"

namespace hlfs {
namespace {

// Switches a directory whose table the map has dropped to the newest one. Its grants remain until its handoff, which
// a paused rebalance or the rebuild after a restore postpones.
void replace_dropped_table(const MapCache& maps, Inode& directory) {
  const LayoutEpoch epoch{directory.row.attributes().layout_epoch()};
  if (epoch >= maps.get_newest_epoch() || maps.find_table(epoch) != nullptr) return;
  count_event<"range.dropped_table_replaced">();
  directory.get_attributes().set_layout_epoch(maps.get_newest_epoch());
}

Status grant_buckets(Shard& shard, Request& request, Inode& directory) {
  const proto::AcquireRange& message = request.message.acquire_range();
  const ShardId caller{message.shard()};
  replace_dropped_table(shard.router.get_maps(), directory);
  const proto::Attributes& attributes = directory.get_attributes();
  const LayoutEpoch epoch{attributes.layout_epoch()};
  BucketSet buckets(request.rows.get_or_default<proto::BucketRuns>(make_grant_key(directory.get_id(), caller)));
  if (!buckets.contains(message.bucket())) {
    HLFS_TRY_ASSIGN(const proto::LayoutTable* cluster_table, get_table(shard, epoch));
    const proto::LayoutTable table = make_directory_table(*cluster_table, attributes);
    BucketSet free_buckets = get_owned_buckets(table, caller);
    if (directory.row.settled_epoch() != epoch) {
      for (const auto& [holder, held_buckets] : read_grants(request.rows, directory.get_id())) {
        if (held_buckets.contains(message.bucket())) return refuse_stale_layout(holder, attributes);
        free_buckets = free_buckets - held_buckets;
      }
    }
    if (!free_buckets.contains(message.bucket()))
      return refuse_stale_layout(find_owner(table, message.bucket()), attributes);
    if (!message.is_granting() && buckets.empty()) return make_error(ErrorCode::kNotFound);
    count_event<"range.granted">();
    buckets = buckets | free_buckets;
    save_grant(request.rows, directory.get_id(), caller, buckets);
    // A directory that has spread to a second shard probably reaches all of them.
    if (directory.row.grant_version() == 1) grant_to_all_shards(shard, request.rows, directory, table);
    directory.row.set_grant_version(directory.row.grant_version() + 1);
    directory.save(request.rows);
    request.propose_outcome();
  }
  *request.reply.mutable_acquire_range()->mutable_buckets() = buckets.to_proto();
  request.reply.mutable_acquire_range()->set_is_narrow(is_narrow(attributes));
  if (is_narrow(attributes))
    *request.reply.mutable_acquire_range()->mutable_inheritable_anchor() = get_inheritable_anchor(directory);
  return {};
}

}  // namespace

Failure refuse_stale_layout(ShardId holder, const proto::Attributes& directory) {
  count_event<"race.stale_layout_refused">();
  const auto narrow_bucket_count = static_cast<uint32_t>(BucketSet(directory.narrow_buckets()).get_bucket_count());
  return make_redirect(ErrorCode::kStaleLayout,
                       {holder, directory.layout_epoch(), narrow_bucket_count, get_anchor_bucket(directory)});
}

Grants read_grants(Batch& rows, FileId directory_id) {
  Grants grants;
  rows.scan_prefix(
      make_file_key(directory_id, FileRow::kGrant),
      [&](std::string_view key, std::string_view value) {
        grants.emplace(parse_grant_key(key), parse_row<proto::BucketRuns>(value));
        return true;
      },
      kBucketCount);
  return grants;
}

void encode_grants(const Grants& grants, google::protobuf::RepeatedPtrField<proto::Grant>& encoded) {
  for (const auto& [holder, buckets] : grants) {
    proto::Grant& grant = *encoded.Add();
    grant.set_shard(holder);
    *grant.mutable_buckets() = buckets.to_proto();
  }
}

void save_grant(Batch& rows, FileId directory_id, ShardId holder, const BucketSet& buckets) {
  if (buckets.empty()) return rows.erase(make_grant_key(directory_id, holder));
  rows.put(make_grant_key(directory_id, holder), buckets.to_proto());
}

Result<const proto::LayoutTable*> get_table(Shard& shard, LayoutEpoch epoch) {
  MapCache& maps = shard.router.get_maps();
  if (const proto::LayoutTable* table = maps.find_table(epoch)) return table;
  maps.start_refresh(std::nullopt);
  return make_error(ErrorCode::kConflict, "shard {} does not have the table of epoch {} yet", shard.id, epoch);
}

void grant_to_all_shards(Shard& shard, Batch& rows, const Inode& directory, const proto::LayoutTable& table) {
  if (directory.row.settled_epoch() != table.epoch()) return;
  std::set<uint32_t> owners;
  for (const uint32_t owner : table.run_owners()) {
    if (owners.insert(owner).second && owners.size() > shard.options.grant_all_shard_count) return;
  }
  count_event<"range.granted_to_all_shards">();
  for (const uint32_t owner : owners) {
    save_grant(rows, directory.get_id(), ShardId{owner}, get_owned_buckets(table, ShardId{owner}));
  }
}

Task<Status> handle_acquire_range(Shard& shard, Request& request) {
  const FileId directory_id{request.message.acquire_range().directory_id()};
  // The caller may hold locks of its transaction, so it takes part in wait-die.
  do {
    HLFS_CO_TRY(co_await shard.locks.wait_until_writable(make_grants_lock(directory_id), request.message.priority()));
    HLFS_CO_TRY(co_await shard.locks.wait_until_writable(make_inode_lock(directory_id), request.message.priority()));
  } while (!shard.locks.is_writable(make_grants_lock(directory_id)));
  Result<Inode> directory = locate_inode(shard, request.rows, directory_id);
  if (has_error(directory, ErrorCode::kMoved)) co_return Failure(directory.error());
  if (directory && !directory->is_directory()) co_return make_error(ErrorCode::kNotDirectory);
  if (!directory || !directory->has_name()) co_return make_error(ErrorCode::kNotFound);
  co_return grant_buckets(shard, request, *directory);
}

Task<Status> handle_get_layout(Shard& shard, Request& request) {
  const proto::GetLayout& message = request.message.get_layout();
  const FileId directory_id{message.directory_id()};
  HLFS_CO_TRY_ASSIGN(Inode directory, co_await wait_for_readable_inode(shard, request.rows, directory_id));
  if (!directory.is_directory()) co_return make_error(ErrorCode::kNotDirectory);
  encode_grants(read_grants(request.rows, directory_id), *request.reply.mutable_get_layout()->mutable_grants());
  request.reply.mutable_get_layout()->set_grant_version(directory.row.grant_version());
  *request.reply.mutable_attributes() = std::move(directory.get_attributes());
  co_return Status{};
}

}  // namespace hlfs
