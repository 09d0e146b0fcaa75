#include "client/request_fence.h"

#include "common/event_counter.h"

namespace hlfs {
namespace {

constexpr Duration kAttemptTimeout = 5s;

}  // namespace

Task<ShardResult> RequestFence::call_home(FileId file_id, ShardCall& call) {
  if (abandoned_.contains(file_id)) HLFS_CO_TRY(co_await revoke_requests(file_id, call.deadline));
  bool is_outcome_known = false;
  const ScopeGuard record_abandonment([&] {
    const bool was_sent = call.request.request_id().sequence() != 0;
    if (is_outcome_known || !was_sent) return;
    std::shared_ptr<AbandonedRequests>& file = abandoned_[file_id];
    if (!file) file = std::make_shared<AbandonedRequests>();
    file->requests.push_back({ShardId{call.request.shard()}, call.request.request_id()});
  });
  ShardResult reply = co_await router_.call_home(file_id, call);
  is_outcome_known = reply || !is_outcome_unknown(reply.error().code);
  co_return reply;
}

Task<Status> RequestFence::revoke_requests(FileId file_id, Instant deadline) {
  const std::shared_ptr<AbandonedRequests> file = abandoned_.at(file_id);
  const ScopeGuard guard = co_await file->mutex.acquire();
  while (!file->requests.empty()) {
    HLFS_CO_TRY(co_await revoke_request(file->requests.front(), deadline));
    file->requests.pop_front();
    if (file->requests.empty()) abandoned_.erase(file_id);
  }
  co_return Status();
}

// Repeats the request id with an empty operation. The shard executes whichever copy arrives first, and logs that.
Task<Status> RequestFence::revoke_request(AbandonedRequest request, Instant deadline) {
  count_event<"client.abandoned_request_revoked">();
  Runtime& runtime = router_.get_runtime();
  Backoff backoff(runtime, 10ms, 1s);
  request.id.set_is_repeat(true);
  while (true) {
    const ClusterMapHandle map = router_.get_maps().get_map();
    // A removed shard has no files.
    if (request.shard < static_cast<uint32_t>(map->shards_size()) && map->shards(request.shard).members().empty())
      break;
    ShardCall call{.deadline = std::min(deadline, runtime.get_time() + kAttemptTimeout),
                   .delivery = Delivery::kAtMostOnce};
    call.request.mutable_ping();
    *call.request.mutable_request_id() = request.id;
    const ShardResult reply = co_await router_.call_shard(request.shard, call);
    // Every other error is the logged answer to the request, or says that a later request has its slot.
    const bool is_unanswered =
        has_error(reply, ErrorCode::kUnreachable) || has_error(reply, ErrorCode::kOutcomeUnknown);
    if (!is_unanswered) break;
    if (runtime.get_time() >= deadline) {
      co_return make_error(ErrorCode::kUnreachable, "an earlier change of the file may still take effect: {}",
                           describe_error(reply.error()));
    }
    co_await backoff.wait();
  }
  co_return Status();
}

}  // namespace hlfs
