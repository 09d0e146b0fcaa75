#include "client/orphan_feed.h"

#include <map>

#include "routing/orphan_blocks.h"

namespace hlfs {
namespace {

constexpr Duration kMaximumPollTimeout = 1s;
constexpr int kMaximumAttemptCount = 3;
constexpr size_t kRenewalPageSize = 1024;
constexpr size_t kSkippedRenewalConcurrency = 32;  // For each shard.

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

Task<std::vector<FileId>> OrphanFeed::renew_orphans(const std::vector<FileId>& file_ids) {
  std::map<ShardId, std::vector<FileId>> ids_by_home;
  for (const FileId file_id : file_ids) ids_by_home[router_.guess_home(file_id)].push_back(file_id);
  std::vector<FileId> deleted_ids;
  TaskScope renewals;
  for (const auto& [home, ids] : ids_by_home) renewals.spawn(renew_at_shard(home, ids, deleted_ids));
  co_await renewals.wait_until_empty();
  co_return deleted_ids;
}

Task<> OrphanFeed::renew_at_shard(ShardId shard, std::span<const FileId> file_ids, std::vector<FileId>& deleted_ids) {
  std::vector<FileId> skipped_ids;
  while (!file_ids.empty()) {
    const std::span<const FileId> page = file_ids.first(std::min(file_ids.size(), kRenewalPageSize));
    file_ids = file_ids.subspan(page.size());
    ShardCall call = router_.make_call(poll_interval_);
    for (const FileId file_id : page) call.request.mutable_renew_orphans()->add_file_ids(file_id);
    const ShardResult reply = co_await router_.call_shard(shard, call);
    if (!reply) break;  // An unavailable shard must not delay the next renewals at the others.
    for (const uint64_t file_id : reply->renew_orphans().deleted_ids()) deleted_ids.emplace_back(file_id);
    for (const uint64_t file_id : reply->renew_orphans().skipped_ids()) skipped_ids.emplace_back(file_id);
  }
  if (skipped_ids.empty()) co_return;
  // Files that stay locked must not take all slots in each round.
  std::ranges::rotate(skipped_ids, skipped_ids.begin() + router_.get_runtime().generate_random() % skipped_ids.size());
  const Instant deadline = router_.get_runtime().get_time() + poll_interval_;
  Semaphore slots(kSkippedRenewalConcurrency);
  TaskScope renewals;
  for (const FileId file_id : skipped_ids) {
    ScopeGuard slot = co_await slots.acquire();
    if (router_.get_runtime().get_time() >= deadline) break;
    renewals.spawn(renew_skipped_orphan(file_id, std::move(slot), deleted_ids));
  }
  co_await renewals.wait_until_empty();
}

Task<> OrphanFeed::renew_skipped_orphan(FileId file_id, ScopeGuard /*slot*/, std::vector<FileId>& deleted_ids) {
  if (has_error(co_await renew_orphan(file_id), ErrorCode::kFileDeleted)) deleted_ids.push_back(file_id);
}

}  // namespace hlfs
