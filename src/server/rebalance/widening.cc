#include "rebalance/widening.h"

#include "common/event_counter.h"
#include "layout/narrow_layout.h"
#include "namespace/directory_times.h"
#include "namespace/grants.h"
#include "namespace/inode.h"
#include "transaction/transaction.h"

namespace hlfs {
namespace {

std::vector<AddressedAction> plan_releases(FileId directory_id, const Grants& grants) {
  std::vector<AddressedAction> releases;
  for (const auto& [holder, buckets] : grants) {
    proto::Action::ReleaseBuckets& release =
        *releases.emplace_back(holder, proto::Action()).second.mutable_release_buckets();
    release.set_directory_id(directory_id);
    *release.mutable_buckets() = buckets.to_proto();
    release.set_keeps_entries(true);
  }
  return releases;
}

}  // namespace

Task<Status> handle_widen_layout(Coordinator& coordinator, Request& request) {
  Shard& shard = coordinator.get_shard();
  Batch& rows = request.rows;
  const FileId directory_id{request.message.widen_layout().directory_id()};
  Transaction transaction(coordinator, request);

  // 1. Lock the grants, which also keeps the directory from moving or being removed.
  HLFS_CO_TRY(co_await transaction.acquire_locks({make_grants_lock(directory_id)}));
  HLFS_CO_TRY_ASSIGN(Inode planned_directory, locate_inode(shard, rows, directory_id));
  if (!planned_directory.has_name()) co_return make_error(ErrorCode::kNotFound);
  if (!is_narrow(planned_directory.get_attributes())) co_return Status{};
  const Grants grants = read_grants(rows, directory_id);

  // 2. The holders lock their buckets, and return the empty ones.
  HLFS_CO_TRY_ASSIGN(const std::vector<PrepareResult> releases,
                     co_await transaction.prepare_all(plan_releases(directory_id, grants)));
  co_await shard.reach_step("widening.prepared", directory_id);

  // 3. Decide. Only buckets without a holder change their owner, so a settled directory stays settled.
  HLFS_CO_TRY(co_await transaction.acquire_locks({make_inode_lock(directory_id)}));
  Inode directory = Inode::find(rows, directory_id).value();
  BucketSet narrow_buckets;
  google::protobuf::RepeatedPtrField<proto::EntryChange> changes;
  for (const PrepareResult& release : releases) {
    const BucketSet kept_buckets = grants.at(release.shard) - BucketSet(release.result.buckets());
    save_grant(rows, directory_id, release.shard, kept_buckets);
    narrow_buckets = narrow_buckets | kept_buckets;
    *changes.Add() = release.result.entry_change();
  }
  merge_entry_changes(directory, changes);
  *directory.get_attributes().mutable_narrow_buckets() = narrow_buckets.to_proto();
  directory.row.set_grant_version(directory.row.grant_version() + 1);
  directory.save(rows);
  transaction.commit();
  count_event<"widening.committed">();
  co_await shard.reach_step("widening.committed", directory_id);
  co_return Status{};
}

}  // namespace hlfs
