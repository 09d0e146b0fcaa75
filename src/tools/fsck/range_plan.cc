#include <algorithm>

#include "fsck/rebuild_plans.h"
#include "layout/narrow_layout.h"

namespace hlfs::fsck {

Task<Status> plan_ranges(ViewTransaction& transaction, const FileRebuild& directory,
                         std::vector<proto::NamedEntry>& erased_entries) {
  HLFS_CO_TRY_ASSIGN(const LocatedView home, co_await transaction.read_home_view(make_query(directory.file_id)));
  for (const uint32_t shard : directory.suspect.range_shards) {
    proto::ViewQuery query = make_query(directory.file_id);
    proto::BucketRuns& granted_buckets = *query.mutable_granted_buckets();
    const auto& grants = home.view->copy().grants();
    if (const auto grant = std::ranges::find(grants, shard, &proto::Grant::shard);
        home.has_name() && grant != grants.end()) {
      granted_buckets = grant->buckets();
    }
    HLFS_CO_TRY_ASSIGN(const LocatedView holder, co_await transaction.read_view(ShardId{shard}, std::move(query)));
    if (!holder.view->has_is_range_narrow()) continue;
    holder.view->set_is_range_narrow(is_narrow(home.get_inode().attributes()));
    std::ranges::copy(holder.view->excess().entries(), std::back_inserter(erased_entries));
    holder.view->clear_excess();
    if (!transaction.has_changes()) continue;
    // The entries of one bucket can fill a request.
    transaction.describe_change("renew file={:#x} range shard={}", directory.file_id, shard);
    break;
  }
  co_return Status{};
}

}  // namespace hlfs::fsck
