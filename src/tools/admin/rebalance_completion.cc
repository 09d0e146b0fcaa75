#include "admin/rebalance_completion.h"

namespace hlfs {
namespace {

// Each stage can only cause work of later stages, apart from a move that arrives on a shard that has just lost the
// name, and a directory that moves before it is settled. The repeated stages collect those.
enum class Stage : uint8_t { kAdoption, kDirectories, kIntents, kMoves, kRepairs };
constexpr Stage kStages[] = {Stage::kAdoption, Stage::kDirectories, Stage::kIntents, Stage::kMoves,
                             Stage::kIntents,  Stage::kDirectories, Stage::kIntents, Stage::kMoves,
                             Stage::kIntents,  Stage::kRepairs};

Task<Result<proto::ShardReport>> fetch_report(Router& router, ShardId shard, Instant deadline, bool expedites_moves) {
  ShardCall call{.deadline = deadline};
  call.request.mutable_get_report()->set_expedites_moves(expedites_moves);
  HLFS_CO_TRY_ASSIGN(proto::ShardReply reply, co_await router.call_shard(shard, call));
  co_return std::move(*reply.mutable_report());
}

// Returns what the shard has left of the work of `stage` that was queued before `start_index`, or an empty string.
std::string_view find_remaining_work(const proto::ShardReport& report, Stage stage, LayoutEpoch epoch,
                                     LogIndex start_index) {
  const auto is_earlier = [start_index](LogIndex index) { return index != 0 && index < start_index; };
  if (stage == Stage::kAdoption && report.state().adopted_epoch() < epoch) return "an older layout table";
  if (stage == Stage::kDirectories && report.has_outdated_directories()) return "directories with an older layout";
  if (stage == Stage::kIntents && is_earlier(report.oldest_intent_index())) return "unresolved intents";
  if (stage == Stage::kRepairs && report.has_misplaced_retained_blobs()) return "misplaced content of snapshots";
  if (stage == Stage::kMoves && is_earlier(report.oldest_misplaced_index())) return "misplaced files";
  if (stage == Stage::kRepairs && is_earlier(report.oldest_repair_index())) return "pointer entries to repair";
  return {};
}

Task<Status> wait_for_stage(Router& router, ShardId shard, Stage stage, LayoutEpoch epoch, Instant deadline) {
  Backoff backoff(router.get_runtime(), 2ms, 100ms);
  std::optional<LogIndex> start_index;
  while (true) {
    const auto report = co_await fetch_report(router, shard, deadline, stage == Stage::kMoves);
    if (!report) {
      co_return make_error(is_permanent(report.error().code) ? report.error().code : ErrorCode::kTimeout, "{}",
                           describe_error(report.error()));
    }
    if (!start_index) start_index = report->next_index();
    const std::string_view remaining_work = find_remaining_work(*report, stage, epoch, *start_index);
    if (remaining_work.empty()) co_return Status{};
    if (router.get_runtime().get_time() + 200ms >= deadline) {
      co_return make_error(ErrorCode::kTimeout, "shard {} still has {}{}{}", shard, remaining_work,
                           report->blocked_reason().empty() ? "" : ": ", report->blocked_reason());
    }
    co_await backoff.wait();
  }
}

}  // namespace

Task<Status> wait_for_rebalance(Router& router, Instant deadline) {
  const LayoutEpoch epoch = router.get_maps().get_newest_epoch();
  for (const Stage stage : kStages) {
    std::vector<Task<Status>> waits;
    for (const proto::ShardRecord& shard : router.get_maps().get_map()->shards()) {
      if (shard.needs_bootstrap()) continue;  // No table names it.
      waits.push_back(wait_for_stage(router, ShardId{shard.id()}, stage, epoch, deadline));
    }
    for (const Status& status : co_await wait_for_all(std::move(waits))) HLFS_CO_TRY(status);
  }
  co_return Status{};
}

}  // namespace hlfs
