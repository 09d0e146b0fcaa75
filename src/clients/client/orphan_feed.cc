#include "client/orphan_feed.h"

#include "routing/orphan_blocks.h"

namespace hlfs {
namespace {

constexpr Duration kMaximumPollTimeout = 1s;
constexpr int kMaximumAttemptCount = 3;

}  // namespace

ShardId OrphanFeed::select_relay() {
  const std::vector<ShardId> shards = list_orphan_relays(*router_.get_maps().get_map());
  return shards.empty() ? ShardId{} : shards[router_.get_runtime().generate_random() % shards.size()];
}

Task<std::vector<FileId>> OrphanFeed::fetch_orphans() {
  if (!relay_) relay_ = select_relay();
  std::vector<FileId> file_ids;
  for (int failure_count = 0;;) {
    ShardCall call = router_.make_call(std::min(poll_interval_, kMaximumPollTimeout));
    *call.request.mutable_poll_orphans() = position_;
    const ShardResult reply = co_await router_.call_shard(*relay_, call);
    if (!reply) {
      const proto::ClusterMap& map = *router_.get_maps().get_map();
      const ShardId next_relay = select_next_relay(map, *relay_, get_orphan_block_bit_count(map));
      relay_ = next_relay > *relay_ ? next_relay : select_relay();
      // The next relay starts to collect only at its first request.
      if (++failure_count < kMaximumAttemptCount) continue;
      co_return file_ids;
    }
    const proto::OrphanPage& page = reply->orphans();
    for (const uint64_t file_id : page.file_ids()) file_ids.push_back(FileId{file_id});
    position_.set_relay_id(page.relay_id());
    position_.set_first_sequence(page.next_position());
    poll_interval_ = page.poll_interval_ms() * 1ms;
    if (!page.has_more()) co_return file_ids;
  }
}

Task<Status> OrphanFeed::renew_orphan(FileId file_id) {
  ShardCall call = router_.make_call(poll_interval_);
  call.request.mutable_renew_handle()->set_file_id(file_id);
  HLFS_CO_TRY(co_await router_.call_home(file_id, call));
  co_return Status();
}

}  // namespace hlfs
