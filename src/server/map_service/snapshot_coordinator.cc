#include "map_service/snapshot_coordinator.h"

#include <fmt/chrono.h>
#include <spdlog/spdlog.h>

#include <cctype>

#include "cluster_map/snapshot_queries.h"
#include "common/event_counter.h"

namespace hlfs {
namespace {

using Record = proto::SnapshotRecord;

constexpr size_t kMaximumNameBytes = 64;
constexpr std::string_view kScheduledNamePrefix = "auto-";
constexpr Duration kMinimumInterval = 1s;
constexpr Duration kMaximumInterval = std::chrono::years(10);
// Covers an election.
constexpr Duration kRoundTimeout = 1500ms;
constexpr Duration kSchedulePollInterval = 250ms;
constexpr Duration kMaximumScheduleRetryDelay = 1min;

Status validate_snapshot_name(std::string_view name) {
  const auto is_allowed = [](unsigned char character) {
    return (character < 128 && std::isalnum(character) != 0) ||
           std::string_view("._-:").find(character) != std::string_view::npos;
  };
  if (name.empty() || name.size() > kMaximumNameBytes || name.starts_with('-') || name.starts_with('.') ||
      !std::ranges::all_of(name, is_allowed)) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "a snapshot's name has 1 to {} ASCII letters, digits and characters of \"._-:\", and no leading \"-\" or \".\"",
        kMaximumNameBytes);
  }
  if (!name.starts_with(kScheduledNamePrefix)) return {};
  return make_error(ErrorCode::kInvalidArgument, "names that start with \"{}\" belong to the schedule",
                    kScheduledNamePrefix);
}

Status validate_schedule(const proto::SnapshotSchedule& schedule) {
  if (schedule.interval_ms() == 0) return {};
  if (std::cmp_less(schedule.interval_ms(), kMinimumInterval / 1ms) ||
      std::cmp_greater(schedule.interval_ms(), kMaximumInterval / 1ms)) {
    return make_error(ErrorCode::kInvalidArgument, "the interval is {} ms, expected 1 second to 10 years",
                      schedule.interval_ms());
  }
  // The oldest one is deleted only after the next one is complete.
  if (schedule.keep_count() > 0 && schedule.keep_count() < kMaximumSnapshotCount) return {};
  return make_error(ErrorCode::kInvalidArgument, "the schedule would keep {} snapshots, expected 1 to {}",
                    schedule.keep_count(), kMaximumSnapshotCount - 1);
}

template <class Predicate>
void delete_snapshots(proto::ClusterMap& map, Predicate predicate) {
  if (!map.has_snapshot_catalog()) return;
  proto::SnapshotCatalog& catalog = *map.mutable_snapshot_catalog();
  auto& snapshots = *catalog.mutable_snapshots();
  for (auto snapshot = snapshots.begin(); snapshot != snapshots.end();) {
    const bool is_deleted = predicate(*snapshot);
    if (is_deleted) catalog.set_deletion_count(catalog.deletion_count() + 1);
    snapshot = is_deleted ? snapshots.erase(snapshot) : snapshot + 1;
  }
}

Status delete_incomplete_snapshots(proto::ClusterMap& map) {
  delete_snapshots(map, [](const Record& record) { return !record.is_complete(); });
  return {};
}

void set_shards(const proto::ClusterMap& map, Record& record) {
  record.set_shard_count(map.shards_size());
  record.clear_uncreated_shards();
  for (const proto::ShardRecord& shard : map.shards()) {
    if (shard.needs_bootstrap()) record.add_uncreated_shards(shard.id());
  }
}

Status check_new_snapshot(const proto::ClusterMap& map, std::string_view name) {
  const proto::SnapshotCatalog& catalog = map.snapshot_catalog();
  if (find_snapshot_id(catalog, name)) return make_error(ErrorCode::kExists, "the snapshot {} exists", name);
  if (std::ranges::count_if(catalog.snapshots(), &Record::is_complete) >= kMaximumSnapshotCount) {
    return make_error(ErrorCode::kTooLarge, "the cluster has the maximum of {} snapshots; delete one",
                      kMaximumSnapshotCount);
  }
  if (!map.tables().empty() && std::ranges::none_of(map.shards(), &proto::ShardRecord::awaits_rebuild)) return {};
  return make_error(ErrorCode::kBusy, "the cluster is being created or repaired; see `hlfs status`");
}

Status complete_snapshot(proto::ClusterMap& map, Record record) {
  // A shard without a marker may have received files.
  for (const proto::ShardRecord& shard : map.shards()) {
    if (!shard.needs_bootstrap() && !includes_shard(record, ShardId{shard.id()}))
      return make_error(ErrorCode::kBusy, "shard {} was created meanwhile", shard.id());
  }
  proto::SnapshotCatalog& catalog = *map.mutable_snapshot_catalog();
  const auto stored = std::ranges::find(*catalog.mutable_snapshots(), record.id(), &Record::id);
  if (stored == catalog.mutable_snapshots()->end())
    return make_error(ErrorCode::kBusy, "the snapshot was deleted meanwhile");
  record.set_is_complete(true);
  *stored = record;
  if (!record.is_scheduled()) return {};
  catalog.set_last_scheduled_time(record.create_time());
  catalog.clear_schedule_error();
  if (catalog.schedule().interval_ms() == 0) return {};
  int64_t surplus_count =
      std::ranges::count_if(catalog.snapshots(), &Record::is_scheduled) - catalog.schedule().keep_count();
  delete_snapshots(map, [&](const Record& other) { return other.is_scheduled() && surplus_count-- > 0; });
  return {};
}

// Snapshots are due at the multiples of the interval, so that they do not drift. After a backward step of the clock,
// the next one is due at once.
bool is_snapshot_due(const proto::SnapshotCatalog& catalog, Timestamp wall_time) {
  const int64_t interval_ns = Duration(catalog.schedule().interval_ms() * 1ms).count();
  if (interval_ns == 0) return false;
  const int64_t elapsed_count = wall_time / interval_ns - catalog.last_scheduled_time() / interval_ns;
  return elapsed_count > 0 || elapsed_count < -1;
}

Task<Status> call_shard(Router& router, ShardId shard, ShardCall call) {
  const ShardResult reply = co_await router.call_shard(shard, call);
  if (reply) co_return Status{};
  co_return make_error(ErrorCode::kBusy, "{}", describe_error(reply.error()));
}

}  // namespace

SnapshotCoordinator::SnapshotCoordinator(Runtime& runtime, RpcEndpoint& rpc, MapCache& maps,
                                         const ClusterOptions& options, MapUpdater update_map)
    : runtime_(runtime),
      maps_(maps),
      options_(options),
      update_map_(std::move(update_map)),
      router_(runtime, rpc, maps) {
  tasks_.spawn(follow_schedule());
}

Task<Status> SnapshotCoordinator::apply_change(proto::SnapshotChange change) {
  if (change.has_creation()) {
    HLFS_CO_TRY(validate_snapshot_name(change.creation().name()));
    // Repeated requests must not queue, because their attempts could begin after the sender has given up.
    if (attempt_mutex_.get_used_count() > 0) co_return make_error(ErrorCode::kConflict, "a snapshot is being created");
    co_return co_await attempt_snapshot(change.creation(), /*is_scheduled=*/false);
  }
  HLFS_CO_TRY(validate_schedule(change.schedule()));
  co_return co_await update_map_([&](proto::ClusterMap& map) {
    if (change.has_schedule()) {
      // A repeated request must not take a further snapshot, which would delete the oldest one.
      if (change.schedule().interval_ms() != map.snapshot_catalog().schedule().interval_ms())
        map.mutable_snapshot_catalog()->clear_last_scheduled_time();
      *map.mutable_snapshot_catalog()->mutable_schedule() = change.schedule();
      map.mutable_snapshot_catalog()->clear_schedule_error();
    }
    delete_snapshots(map, [&](const Record& record) { return record.id() == change.deleted_id(); });
    return Status();
  });
}

Task<Status> SnapshotCoordinator::attempt_snapshot(proto::SnapshotChange::Creation creation, bool is_scheduled) {
  const ScopeGuard lock = co_await attempt_mutex_.acquire();
  for (const Record& record : get_catalog().snapshots()) {
    if (record.is_complete() && record.request_token() == creation.request_token()) co_return Status{};
  }
  HLFS_CO_TRY(check_new_snapshot(*maps_.get_map(), creation.name()));
  Record record;
  record.set_name(creation.name());
  record.set_request_token(creation.request_token());
  record.set_is_scheduled(is_scheduled);
  set_shards(*maps_.get_map(), record);

  // 1. Find every leader, so that an unavailable shard pauses no other one.
  proto::ShardRequest ping;
  ping.mutable_ping()->set_confirms_term(true);
  HLFS_CO_TRY(co_await call_shards(record, ping, kRoundTimeout));

  // 2. Reserve the id. The shards delete its layers unless the record becomes complete.
  HLFS_CO_TRY(co_await update_map_([&](proto::ClusterMap& map) {
    proto::SnapshotCatalog& catalog = *map.mutable_snapshot_catalog();
    // With the wall clock, no id repeats after the map has returned to an earlier version.
    record.set_id(
        std::max<int64_t>(static_cast<int64_t>(catalog.last_id()) + 1, Duration(runtime_.get_wall_time()) / 1ms));
    catalog.set_last_id(record.id());
    const Status status = delete_incomplete_snapshots(map);
    *catalog.add_snapshots() = record;
    return status;
  }));

  // 3. Cut, and record the outcome.
  const Result<Timestamp> time = co_await cut_shards(record, get_snapshot_pause_timeout(creation.attempt_index()));
  Status status = time.map([&](Timestamp create_time) { record.set_create_time(create_time); });
  if (status) status = co_await update_map_([&](proto::ClusterMap& map) { return complete_snapshot(map, record); });
  if (status) {
    count_event<"snapshot.created">();
    spdlog::info("snapshot {} is created", record.name());
  } else {
    count_event<"snapshot.attempt_failed">();
    HLFS_CO_TRY(co_await update_map_(delete_incomplete_snapshots));
  }
  co_return status;
}

Task<Result<Timestamp>> SnapshotCoordinator::cut_shards(const Record& record, Duration pause_timeout) {
  const auto run_step = [&](proto::CutSnapshot::Step step, Duration timeout) {
    proto::ShardRequest request;
    request.mutable_cut_snapshot()->set_snapshot_id(record.id());
    request.mutable_cut_snapshot()->set_step(step);
    request.mutable_cut_snapshot()->set_timeout_ms(pause_timeout / 1ms);
    return call_shards(record, std::move(request), timeout);
  };
  Status status = co_await run_step(proto::CutSnapshot::STEP_PAUSE, pause_timeout);
  if (status) status = co_await run_step(proto::CutSnapshot::STEP_MARK, pause_timeout);
  const Timestamp time = runtime_.get_wall_time();
  if (status && options_.snapshot_hook) options_.snapshot_hook(record.id());
  const Status release_status = co_await run_step(proto::CutSnapshot::STEP_RELEASE, pause_timeout + kRoundTimeout);
  HLFS_CO_TRY(status);
  HLFS_CO_TRY(release_status);
  co_return time;
}

Task<Status> SnapshotCoordinator::call_shards(const Record& record, proto::ShardRequest request, Duration timeout) {
  std::vector<Task<Status>> calls;
  for (ShardId shard; shard < record.shard_count(); ++shard.value) {
    if (includes_shard(record, shard))
      calls.push_back(call_shard(router_, shard, {.request = request, .deadline = runtime_.get_time() + timeout}));
  }
  for (const Status& status : co_await wait_for_all(std::move(calls))) HLFS_CO_TRY(status);
  co_return Status{};
}

Task<> SnapshotCoordinator::follow_schedule() {
  if (!std::ranges::all_of(get_catalog().snapshots(), &Record::is_complete)) {
    const ScopeGuard lock = co_await attempt_mutex_.acquire();
    co_await sleep_for(runtime_, 0s);  // The map's service is still being constructed.
    count_event<"snapshot.abandoned_attempt_deleted">();
    std::ignore = co_await update_map_(delete_incomplete_snapshots);
  }
  while (true) {
    while (get_catalog().schedule().interval_ms() == 0) co_await maps_.wait_for_change();
    co_await sleep_for(runtime_, kSchedulePollInterval);
    if (!is_snapshot_due(get_catalog(), runtime_.get_wall_time())) continue;
    const Status status = co_await create_scheduled_snapshot();
    if (status) continue;
    spdlog::warn("the scheduled snapshot has failed: {}", describe_error(status.error()));
    std::ignore = co_await update_map_([&](proto::ClusterMap& map) {
      if (map.snapshot_catalog().schedule().interval_ms() != 0)
        map.mutable_snapshot_catalog()->set_schedule_error(describe_error(status.error()));
      return Status();
    });
    co_await sleep_for(runtime_,
                       std::min<Duration>(get_catalog().schedule().interval_ms() * 1ms, kMaximumScheduleRetryDelay));
  }
}

Task<Status> SnapshotCoordinator::create_scheduled_snapshot() {
  proto::SnapshotChange::Creation creation;
  const std::time_t seconds = Duration(runtime_.get_wall_time()) / 1s;
  creation.set_name(fmt::format("{}{:%Y%m%dT%H%M%SZ}", kScheduledNamePrefix, fmt::gmtime(seconds)));
  // A new interval makes a snapshot due at once, which can be in the second of the previous one.
  if (std::ranges::count(get_catalog().snapshots(), creation.name(), &Record::name) > 0) co_return Status{};
  creation.set_request_token(runtime_.generate_random());
  while (true) {
    const Status status = co_await attempt_snapshot(creation, /*is_scheduled=*/true);
    creation.set_attempt_index(creation.attempt_index() + 1);
    if (!has_error(status, ErrorCode::kBusy) || creation.attempt_index() == kSnapshotAttemptCount) co_return status;
    co_await sleep_for(runtime_, get_snapshot_retry_delay(creation.attempt_index()));
  }
}

}  // namespace hlfs
