#include "client/renewal_session.h"

namespace hlfs {
namespace {

// Another shard knows none of the leases, so an overload should not cause a change.
constexpr Duration kRenewalTimeout = 3s;

}  // namespace

Task<proto::RenewLeasesReply> RenewalSession::renew_leases(const std::vector<FileId>& directory_ids) {
  Runtime& runtime = router_.get_runtime();
  if (!shard_index_) shard_index_ = runtime.generate_random() % count_renewal_shards(*router_.get_maps().get_map());
  ShardCall call = router_.make_call(kRenewalTimeout);
  proto::RenewLeases& request = *call.request.mutable_renew_leases();
  for (const FileId directory_id : directory_ids) request.add_directory_ids(directory_id);
  *request.mutable_position() = position_;
  ShardResult reply = co_await router_.call_shard(get_shard(), call);
  if (!reply) {
    shard_index_.reset();
    position_.Clear();
    start_time_ = Instant::max();
    co_return proto::RenewLeasesReply();
  }
  position_ = reply->renew_leases().position();
  if (!reply->renew_leases().is_complete()) start_time_ = runtime.get_time();
  co_return std::move(*reply->mutable_renew_leases());
}

}  // namespace hlfs
