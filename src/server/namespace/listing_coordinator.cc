#include "namespace/listing_coordinator.h"

#include "common/event_counter.h"
#include "namespace/listing.h"

namespace hlfs {
namespace {

constexpr Duration kInitialBarrierDuration = 250ms;
// A barrier spans the answers of all holders to one request, and the transit of another.
constexpr Duration kSlowAnswerDuration = kInitialBarrierDuration / 3;

}  // namespace

Task<Status> ListingCoordinator::handle_take_snapshot(Request& request) {
  const FileId directory_id{request.message.take_snapshot().directory_id()};
  const auto [round, is_idle] = next_rounds_.try_emplace(directory_id);
  const uint32_t reader_index = round->second.reader_count++;
  const Future<Result<proto::SharedSnapshot>> result = round->second.result;
  if (is_idle) tasks_.spawn(run_rounds(directory_id));
  HLFS_CO_TRY_ASSIGN(proto::SharedSnapshot snapshot, co_await result.get_value());
  snapshot.set_reader_index(reader_index);
  *request.reply.mutable_snapshot() = std::move(snapshot);
  co_return Status{};
}

Task<> ListingCoordinator::run_rounds(FileId directory_id) {
  Duration barrier_duration = kInitialBarrierDuration;
  std::set<uint32_t> slow_shards;
  while (next_rounds_[directory_id].reader_count > 0) {
    const Round round = std::exchange(next_rounds_[directory_id], {});
    while (!round.result.is_ready()) {
      const Instant start_time = shard_.runtime.get_time();
      Attempt attempt{.slow_shards = slow_shards};
      attempt.message.set_directory_id(directory_id);
      attempt.message.set_barrier_ms(barrier_duration / 1ms);
      attempt.message.set_reader_count(round.reader_count);
      const Status status = co_await take_snapshot(attempt);
      if (status) slow_shards.clear();
      slow_shards.merge(attempt.late_shards);
      if (status) {
        round.result.set_value(std::move(attempt.snapshot));
      } else {
        count_event<"listing.shared_snapshot_failed">();
        for (const proto::SharedSnapshot::Part& part : attempt.snapshot.parts()) tasks_.spawn(close_part(part));
        if (!has_error(status, ErrorCode::kSnapshotExpired) || barrier_duration >= kMaximumBarrierDuration)
          round.result.set_value(Failure(status.error()));
      }
      const Duration elapsed_time = shard_.runtime.get_time() - start_time;
      // The gaps after the barriers end meanwhile, so that no holder begins the next one late.
      co_await sleep_for(shard_.runtime, std::min(elapsed_time, 2 * barrier_duration));
      // A barrier that is shorter than the latest attempt would delay writers without producing a snapshot.
      const Duration needed_duration = status ? elapsed_time : std::max(elapsed_time, barrier_duration);
      barrier_duration = std::clamp(2 * needed_duration, kInitialBarrierDuration, kMaximumBarrierDuration);
    }
  }
  next_rounds_.erase(directory_id);
}

Task<Status> ListingCoordinator::begin_parts(Attempt& attempt, const proto::GetLayoutReply& layout,
                                             bool selects_slow_shards) {
  proto::ShardRequest request;
  *request.mutable_begin_listing() = attempt.message;
  if (!selects_slow_shards) request.mutable_begin_listing()->set_barrier_ms(kInitialBarrierDuration / 1ms);
  std::vector<Task<ShardResult>> begins;
  for (const proto::Grant& grant : layout.grants()) {
    if (attempt.slow_shards.contains(grant.shard()) == selects_slow_shards)
      begins.push_back(call_timed_holder(attempt, grant.shard(), request));
  }
  const std::vector<ShardResult> replies = co_await wait_for_all(std::move(begins));
  for (const ShardResult& reply : replies) {
    if (!reply) continue;
    proto::SharedSnapshot::Part& part = *attempt.snapshot.add_parts();
    part.set_shard(reply->shard());
    *part.mutable_page() = reply->page();
  }
  for (const ShardResult& reply : replies) HLFS_CO_TRY(reply);
  co_return Status{};
}

Task<Status> ListingCoordinator::take_snapshot(Attempt& attempt) {
  const FileId directory_id{attempt.message.directory_id()};
  proto::SharedSnapshot& snapshot = attempt.snapshot;
  HLFS_CO_TRY_ASSIGN(const proto::ShardReply layout, co_await fetch_layout(directory_id));
  HLFS_CO_TRY(co_await begin_parts(attempt, layout.get_layout(), /*selects_slow_shards=*/true));
  HLFS_CO_TRY(co_await begin_parts(attempt, layout.get_layout(), /*selects_slow_shards=*/false));

  proto::ShardRequest request;
  std::vector<Task<ShardResult>> confirmations;
  confirmations.push_back(fetch_layout(directory_id));
  for (const proto::SharedSnapshot::Part& part : snapshot.parts()) {
    request.mutable_confirm_listing()->set_listing_id(part.page().listing_id());
    confirmations.push_back(call_timed_holder(attempt, part.shard(), request));
  }
  HLFS_CO_TRY_ASSIGN(const std::vector<proto::ShardReply> results,
                     co_await wait_for_all_values(std::move(confirmations)));
  if (results.front().get_layout().grant_version() != layout.get_layout().grant_version())
    co_return make_error(ErrorCode::kSnapshotExpired, "the grants of directory_id={} have changed", directory_id);
  *snapshot.mutable_attributes() = results.front().attributes();
  co_return Status{};
}

Task<ShardResult> ListingCoordinator::fetch_layout(FileId directory_id) {
  ShardCall call = shard_.router.make_call(kPeerTimeout);
  call.request.mutable_get_layout()->set_directory_id(directory_id);
  co_return co_await shard_.router.call_home(directory_id, call);
}

Task<ShardResult> ListingCoordinator::call_holder(uint32_t shard, proto::ShardRequest request) {
  ShardCall call = shard_.router.make_call(kPeerTimeout);
  call.request = std::move(request);
  co_return co_await shard_.router.call_shard(ShardId{shard}, call);
}

Task<ShardResult> ListingCoordinator::call_timed_holder(Attempt& attempt, uint32_t shard, proto::ShardRequest request) {
  const Instant start_time = shard_.runtime.get_time();
  ShardResult reply = co_await call_holder(shard, std::move(request));
  if (shard_.runtime.get_time() - start_time > kSlowAnswerDuration) attempt.late_shards.insert(shard);
  co_return reply;
}

Task<> ListingCoordinator::close_part(proto::SharedSnapshot::Part part) {
  proto::ShardRequest request;
  request.mutable_continue_listing()->set_listing_id(part.page().listing_id());
  request.mutable_continue_listing()->set_is_closing(true);
  std::ignore = co_await call_holder(part.shard(), std::move(request));
}

}  // namespace hlfs
